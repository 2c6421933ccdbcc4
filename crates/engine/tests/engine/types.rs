//! `BOOL`, `TIMESTAMP`, `DECIMAL` and required columns in commits and imports.

use crate::harness::Primary;

fn create_primary(definition: &str) -> Primary {
    let primary = Primary::create();
    primary.commit("TABLE.DROP - t");
    primary.commit(&format!("TABLE.CREATE t {definition}"));
    primary.take_checkpoint();
    primary.restart_after_power_loss()
}

#[track_caller]
fn assert_refused(primary: &Primary, command: &str, expected: &str) {
    let rows = primary.list_versioned_rows();
    let reply = primary.execute(command);
    assert!(reply.contains(expected), "{command}: {reply}");
    assert_eq!(primary.list_versioned_rows(), rows);
}

#[test]
fn conditions_compare_by_value_and_increments_are_exact() {
    let primary = create_primary("balance decimal(2) time TIMESTAMP paid BOOL");
    primary.commit("COMMIT - PUT t a 3 balance 9.5 time 2027-03-01T12:00:00.500Z paid FALSE");
    for (condition, is_satisfied) in [
        ("balance GE 10.00", false),
        ("balance EQ 9.500", true),
        ("balance GT -10", true),
        ("time GT 2027-03-01T12:00:00Z", true),
        ("time LT 2027-03-01T12:30:00+01:00", false),
        ("time EQ 2027-02-28T23:00:00.5-13:00", true),
        ("paid LT true", true),
        ("paid EQ 1", false),
    ] {
        let reply = primary.execute(&format!("COMMIT - REQUIRE t a {condition}"));
        assert_eq!(
            reply.parse::<u64>().is_ok(),
            is_satisfied,
            "{condition}: {reply}"
        );
        assert_eq!(reply.starts_with("CONFLICT"), !is_satisfied, "{reply}");
    }
    primary.commit("COMMIT - INCR t a balance 0.1 INCR t a balance 0.2 INCR t a balance -10 REQUIRE t a balance EQ -0.2");
    for (operation, expected) in [
        (
            "INCR t a balance 0.001",
            r#"column balance has type DECIMAL(2), and "0.001" has more than 2 digits"#,
        ),
        (
            "INCR t a balance -92233720368547758",
            "-0.20 + -92233720368547758.00 is outside the range of column balance",
        ),
        ("INCR t a time 1", "column time has type TIMESTAMP"),
        ("INCR t a paid 1", "column paid has type BOOL"),
        (
            "PUT t b 1 time 2027-03-01T12:00:00",
            r#"column time has type TIMESTAMP, and "2027-03-01T12:00:00" is not"#,
        ),
        (
            "UPDATE t a 1 paid yes",
            r#"column paid has type BOOL, and "yes" is not"#,
        ),
    ] {
        assert_refused(
            &primary,
            &format!("COMMIT - PUT t c 0 {operation}"),
            expected,
        );
    }
}

#[test]
fn required_column_is_never_null() {
    let primary = create_primary(
        "n INT customer TEXT note TEXT required INT REQUIRED 2 required customer KEYPREFIX 1",
    );
    primary.commit("COMMIT - PUT t a 2 customer c required 1 INCR t a n 1 MERGE t a 1 note x");
    primary.commit("COMMIT - MERGE t b 2 required 2 customer d");
    let expected = "column customer is required";
    let import_id = primary.commit("IMPORT.BEGIN");
    for operation in [
        "PUT t a 2 n 1 required 1",
        "PUTIFABSENT t a 1 required 1",
        "MERGE t c 1 required 1",
        "MERGE t a 1 required 1 NULL 1 customer",
    ] {
        assert_refused(&primary, &format!("COMMIT - {operation}"), expected);
        assert_refused(
            &primary,
            &format!("IMPORT.PART {import_id} 0 {operation}"),
            expected,
        );
    }
    for operations in [
        "INSERT t c 0",
        "INCR t c n 1",
        "UPDATE t a 0 NULL 1 customer",
        "DELETE t a INCR t a n 1",
        "DELETERANGE t a z MERGE t a 1 n 1",
    ] {
        assert_refused(&primary, &format!("COMMIT - {operations}"), expected);
    }
    let prefetched = primary.prepare("COMMIT - INCR t b n 1");
    primary.commit("COMMIT - DELETE t b");
    assert!(primary.finish(prefetched).contains(expected));
    assert_eq!(primary.list_rows(), ["a=1,c,x,1"]);
}

#[test]
fn definition_with_other_required_columns_is_refused() {
    let primary = create_primary("n INT KEYPREFIX 1 REQUIRED 1 n");
    primary.commit("TABLE.CREATE t n INT REQUIRED 1 n KEYPREFIX 1");
    for (definition, expected) in [
        ("t n INT KEYPREFIX 1", "different definition"),
        ("u n INT REQUIRED 1 m", r#"REQUIRED names "m""#),
        ("u n INT REQUIRED 2 n n", r#"REQUIRED names "n""#),
        ("u n INT REQUIRED 2 n", "missing argument"),
        (
            "u n DECIMAL(19)",
            "DECIMAL(0) to DECIMAL(18) as the type of column n",
        ),
    ] {
        assert_refused(&primary, &format!("TABLE.CREATE {definition}"), expected);
    }
}

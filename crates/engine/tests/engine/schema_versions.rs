//! `VERSION` keeps a delayed schema command from undoing a later one.

use crate::harness::Primary;

#[test]
fn command_with_version_conflicts_only_after_one_that_it_could_undo() {
    let (drop, create) = (
        "TABLE.DROP - VERSION {} t",
        "TABLE.GUARD - VERSION {} TABLE.CREATE u",
    );
    let add_column = "TABLE.GUARD - VERSION {} TABLE.ADDCOLUMN t m INT";
    let set_log = "TABLE.GUARD - VERSION {} TABLE.SETLOG t ROWS";
    let expire = "TABLE.EXPIRE - VERSION {} t BEFORE 1";
    let repeat_create = "TABLE.GUARD id TABLE.CREATE t n INT s TEXT";
    let recreate = ["TABLE.DROP - t", "TABLE.CREATE t n INT"];
    let cases: [(&str, &[&str], bool); 18] = [
        (
            add_column,
            &["TABLE.ADDCOLUMN t m INT", "TABLE.DROPCOLUMN - t m"],
            true,
        ),
        (
            add_column,
            &["TABLE.ADDCOLUMN t m INT", "TABLE.RENAMECOLUMN - t m k"],
            true,
        ),
        (
            "TABLE.RENAMECOLUMN - VERSION {} t n m",
            &["TABLE.RENAMECOLUMN - t n m", "TABLE.RENAMECOLUMN - t m n"],
            true,
        ),
        (
            "TABLE.DROPCOLUMN - VERSION {} t n",
            &["TABLE.GUARD id TABLE.ADDCOLUMN t n INT"],
            true,
        ),
        (drop, &["TABLE.ADDCOLUMN t m INT"], true),
        (drop, &[repeat_create], true),
        (drop, &recreate, true),
        (
            drop,
            &["TABLE.CREATE u", "TABLE.DROP - u", "COMMIT - DELETE t a"],
            false,
        ),
        (create, &["TABLE.CREATE u", "TABLE.DROP - u"], true),
        (create, &["TABLE.DROP - VERSION 1 u"], true),
        (create, &["TABLE.CREATE u"], false),
        (
            create,
            &["TABLE.DROP - t", "TABLE.DROP - VERSION 1 v"],
            false,
        ),
        (add_column, &recreate, true),
        (
            add_column,
            &[repeat_create, "TABLE.ADDCOLUMN t k INT"],
            false,
        ),
        (set_log, &["TABLE.SETLOG t CHANGES"], true),
        (set_log, &["TABLE.SETLOG t ROWS", repeat_create], false),
        (expire, &recreate, true),
        (expire, &[repeat_create], false),
    ];
    for (index, (delayed, later_commands, expects_conflict)) in cases.into_iter().enumerate() {
        let mut primary = Primary::create();
        let version = primary.database.get_applied_lsn();
        for command in later_commands {
            primary.execute(command);
        }
        primary.take_checkpoint();
        primary = primary.restart_after_power_loss();
        let mut reply = primary.execute(&delayed.replace("{}", &version.to_string()));
        assert_eq!(
            reply.starts_with("CONFLICT"),
            expects_conflict,
            "index={index}: {reply}"
        );
        if let Some((_, version)) = reply.split_once("schema_version=") {
            reply = primary.execute(&delayed.replace("{}", version));
        }
        assert!(reply.parse::<u64>().is_ok(), "index={index}: {reply}");
    }
}

#[test]
fn resend_of_a_guarded_command_applies_nothing() {
    let primary = Primary::create();
    let command = "TABLE.GUARD id TABLE.CREATE u n INT";
    let lsn = primary.commit(command);
    primary.commit("TABLE.DROP - u");
    assert_eq!(primary.commit(command), lsn);
    assert!(
        primary
            .database
            .get_view()
            .get_schema()
            .find_table(b"u")
            .is_err()
    );
    let reply = primary.execute("TABLE.GUARD id TABLE.ADDCOLUMN u n INT");
    assert!(reply.contains("with other operations"), "{reply}");
}

#[test]
fn table_can_be_named_like_an_option() {
    let primary = Primary::create();
    for name in ["version", "after"] {
        primary.commit(&format!("TABLE.CREATE {name}"));
        primary.commit(&format!("TABLE.EXPIRE - {name} BEFORE 1"));
        primary.commit(&format!("TABLE.DROP - {name}"));
    }
}

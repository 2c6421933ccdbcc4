//! From the bytes of a file to its operations, without a server.

use clap::Parser;
use waybill_client::ColumnType::{Bytes, Int, Text};
use waybill_client::{ColumnType, TableDefinition, Transaction};

use super::ImportOptions;
use super::reader::encode_rows;
use crate::job::plan_jobs;

const COLUMNS: [(&str, ColumnType); 2] = [("scan_count", Int), ("city", Text)];

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: ImportOptions,
}

fn encode(columns: &[(&str, ColumnType)], file: &[u8], flags: &str) -> Result<Transaction, String> {
    let arguments = format!("import t - {flags}");
    let options = Arguments::parse_from(arguments.split_whitespace()).options;
    let columns = columns.iter().map(|&(name, kind)| (name.to_owned(), kind));
    let table = TableDefinition {
        name: "t".to_owned(),
        columns: columns.collect(),
    };
    let mut operations = Transaction::new();
    let jobs = plan_jobs(&[table], ("t", &options.file), &[], &options.keys).unwrap();
    let result = encode_rows(file, &jobs[0], &options, &false.into(), |batch| {
        operations.append(&batch.operations);
        Ok(())
    });
    let row_count = result.map_err(|error| format!("{error:#}"))?;
    assert_eq!(row_count, operations.get_operation_count() as u64);
    Ok(operations)
}

#[test]
fn reads_the_same_rows_from_every_dialect() {
    let mut expected = Transaction::new();
    expected.put(
        "t",
        "a",
        &[("scan_count", 1.into()), ("city", "Köln".into())],
    );
    expected.put("t", "b", &[]);
    let plain = "key,scan_count,city\na,1,Köln\nb,,\n";
    let utf16 = "\u{feff}key\tscan_count\tcity\r\na\t1\tKöln\r\nb\t\t\r\n".encode_utf16();
    let utf16: Vec<_> = utf16.flat_map(u16::to_le_bytes).collect();
    let windows_1252 = b"key,scan_count,city\na,1,K\xf6ln\nb,,\n";
    let text_cases = [
        (plain, ""),
        (plain.trim_end(), "--allow-missing-final-newline"),
        (&plain.replace("\na", "\n\u{200b}a"), "--trim"),
        (&format!("\u{feff}{plain}"), ""),
        (&plain.replace('\n', "\r"), ""),
        (&plain.replace(',', ", "), ""),
        (&plain.replace(',', "|"), ""),
        (&plain.replace('\n', ",,\n"), ""),
        (
            "sep=;\r\nKEY ;Scan Count;City\r\n;;\r\n\r\na;1.0;Köln\r\n \r\nb;;\r\n",
            "",
        ),
        (
            "\n\"key\",\"scanCount\",\"city\"\n\"a\",\"1\",\"Köln\"\n\"b\",\"\",\"\"\n",
            "",
        ),
        (
            "id,x,scan_count,city\na,x,1,Köln\nb,x,,\n",
            "--key id --ignore-unknown-fields",
        ),
        (
            "key,scan_count,city\na ,1, Köln\nb,NULL,NULL\n",
            "--trim --null NULL",
        ),
        (
            "{\"key\":\"a\",\"scan_count\":1,\"city\":\"K\\u00f6ln\"}\r\n\n\
             {\"City\":null,\"scan_count\":null,\"key\":\"b\"}",
            "",
        ),
        (
            "{\"key\":\"a\",\"scan_count\":\"1\",\"city\":\"Köln\"}\n{\"key\":\"b\",\"x\":[]}",
            "--erase-missing-columns --ignore-unknown-fields",
        ),
    ];
    let cases = text_cases.map(|(file, flags)| (file.as_bytes(), flags));
    let other_encodings = [(&utf16[..], ""), (windows_1252, "--encoding windows-1252")];
    for (file, flags) in cases.into_iter().chain(other_encodings) {
        let result = encode(&COLUMNS, file, flags);
        assert_eq!(result.as_ref(), Ok(&expected), "{}", file.escape_ascii());
    }
}

#[test]
fn quoted_null_marker_is_text_only_in_verbatim_csv() {
    let csv = "key,scan_count,city\na,\"NULL\",\"NULL\"\nb,NULL,NULL\n";
    let json = "{\"key\":\"a\",\"scan_count\":null,\"city\":\"NULL\"}\n{\"key\":\"b\"}\n";
    for (file, flags, columns) in [
        (csv, "--verbatim", &[("city", "NULL".into())][..]),
        (csv, "", &[]),
        (json, "--verbatim --erase-missing-columns", &[]),
    ] {
        let mut expected = Transaction::new();
        expected.put("t", "a", columns);
        expected.put("t", "b", &[]);
        let result = encode(&COLUMNS, file.as_bytes(), &format!("--null NULL {flags}"));
        assert_eq!(result, Ok(expected), "{file} {flags}");
    }
}

#[test]
fn quoted_null_marker_is_null_in_a_bytes_column() {
    let mut expected = Transaction::new();
    expected.put("t", "a", &[]);
    let file = b"key,label\na,\"NULL\"\n";
    let result = encode(&[("label", Bytes)], file, "--verbatim --null NULL");
    assert_eq!(result, Ok(expected));
}

#[test]
fn keeps_text_that_only_resembles_a_notation() {
    for (cell, text) in [
        ("'s-Hertogenbosch", "'s-Hertogenbosch"),
        ("=1+1", "=1+1"),
        ("'=1+1", "=1+1"),
        ("'", ""),
        (" x ", " x "),
        ("NULL", "NULL"),
        ("'3.2E+17", "3.2E+17"),
        ("1E5", "1E5"),
        ("x'A';'-'", "x'A';'-'"),
        ("\"1 Main St\nM, FL, 33101\"", "1 Main St\nM, FL, 33101"),
        ("\\x00", "\\x00"),
        ("5\" box", "5\" box"),
        ("\"a,\"\"b\"\"\r\nc\"", "a,\"b\"\r\nc"),
    ] {
        let mut expected = Transaction::new();
        expected.put("t", "a", &[("city", text.into())]);
        let file = format!("key,scan_count,city\na,,{cell}\n");
        assert_eq!(
            encode(&COLUMNS, file.as_bytes(), ""),
            Ok(expected),
            "{cell}"
        );
    }
}

#[test]
fn key_field_also_fills_the_column_of_its_name() {
    let mut expected = Transaction::new();
    expected.put("t", "7", &[("id", 7.into())]);
    assert_eq!(encode(&[("id", Int)], b"ID\n7\n", "--key id"), Ok(expected));
}

#[track_caller]
fn assert_refused(columns: &[(&str, ColumnType)], file: &[u8], expected_start: &str) {
    let message = encode(columns, file, "").expect_err(expected_start);
    assert!(message.starts_with(expected_start), "{message}");
}

#[test]
fn bad_row_names_its_line_and_column() {
    let long_key = format!("{},1,x", "k".repeat(4097));
    let long_row = format!("b,1,{}", "x".repeat((4 << 20) + 1));
    let unclosed_quote = format!("b,1,\"{}", "x".repeat(33 << 20));
    let cases: [(&[u8], _); _] = [
        (b"b,1.000,x", ", column 2 (scan_count): expected an integer"),
        (
            b"b,9223372036854775808,x",
            ", column 2 (scan_count): \"9223372036854775808\" is outside",
        ),
        (
            b"Total,1,",
            ", column 1 (key): \"Total\" marks a row of sums",
        ),
        (
            b"b,N/A,x",
            ", column 2 (scan_count): expected an integer, got \"N/A\"; --null",
        ),
        (b",1,x", ", column 1 (key): the key is missing"),
        (
            b"b ,1,x",
            ", column 1 (key): the key \"b \" starts or ends with white space",
        ),
        (b"\\x0,1,x", ", column 1 (key): expected \\x and pairs"),
        (
            long_key.as_bytes(),
            ", column 1 (key): the key has 4097 bytes",
        ),
        (long_row.as_bytes(), ", column 3 (city): the row exceeds"),
        (
            b"b,1",
            ", column 3 (city): the row has 2 cells, but the header has 3",
        ),
        (b"b,1,x,y", ", column 4: the row has 4 cells"),
        (b"b,1,K\xf6ln", ", column 3 (city): invalid UTF-8"),
        (
            b"b,1,\"x\nc,2,y\n",
            ", column 3 (city): the closing quote is missing",
        ),
        (
            b"b,1,\"x\nc,2,\"y\"\n",
            ", column 3 (city): the closing quote is missing",
        ),
        (unclosed_quote.as_bytes(), ": the row exceeds"),
        (b"key,scan_count,city", ": the row repeats the header"),
        (
            "\u{feff}Key,Scan Count,City".as_bytes(),
            ": the row repeats the header",
        ),
        (
            b"total:,1,",
            ", column 1 (key): \"total:\" marks a row of sums",
        ),
        (
            "b\u{200e},1,x".as_bytes(),
            ", column 1 (key): the key \"b\\u{200e}\" starts or ends",
        ),
        (
            b"3.23457E+17,1,x",
            ", column 1 (key): the key \"3.23457E+17\" is a number that",
        ),
        (
            b"\"3,2e+17\",1,x",
            ", column 1 (key): the key \"3,2e+17\" is a number that",
        ),
        (
            b"b,1,3E+11",
            ", column 3 (city): \"3E+11\" is a number that",
        ),
        (b"a,2,y", ": the key equals that of line 3"),
    ];
    for line_break in ["\n", "\r\n", "\r"] {
        let start = "key,scan_count,city\n\na,1,\"x\ny\"\n".replace('\n', line_break);
        for (row, expected) in cases {
            let file = [start.as_bytes(), row, line_break.as_bytes()].concat();
            assert_refused(&COLUMNS, &file, &format!("line 5{expected}"));
        }
    }
}

#[test]
fn refuses_a_file_that_does_not_fit_the_table() {
    for (file, expected) in [
        ("", "the file is empty"),
        (
            "key,scan_count,city",
            "line 1: the input ends without a final newline",
        ),
        (
            r#"{"key":3.2e17,"scan_count":1,"city":""}"#,
            "line 1, column 1 (key): the key 3.2e17 is a floating-point number",
        ),
        ("PK\x03\x04", "the file is a workbook"),
        ("k\0e\0y\0", "the header has NUL bytes"),
        (
            "Manifest\nkey,scan_count,city",
            "line 1: expected a header with the key field",
        ),
        ("key;city", "line 1: no field for the columns scan_count;"),
        (
            "key,scan_count,city,zip",
            "line 1: table t has no column \"zip\"",
        ),
        (
            "key,scan_count,city,City",
            "line 1: the fields \"city\" and \"City\" both",
        ),
        (
            "key,key,scan_count,city",
            "line 1: several fields name the key",
        ),
        (
            "key,scan_count,city,\na,1,x,y\n",
            "line 2, column 4: the value \"y\" is in a field",
        ),
        (
            "key, scan_count, city\na, 1, \"x\"\n",
            "line 2, column 3 (city): a space precedes",
        ),
        (
            "[{}]",
            "line 1: expected one JSON object per line, got an array",
        ),
        (
            "\n{\"key\":1}}",
            "line 2: expected one JSON object per line: trailing",
        ),
        (
            "{\"key\":1,\"city\":null}",
            "line 1: no field for the columns scan_count;",
        ),
        (
            r#"{"key":1,"scan_count":1,"city":true}"#,
            "line 1, column 3 (city): expected a string",
        ),
        (
            r#"{"key":1,"scan_count":1e3,"city":""}"#,
            "line 1, column 2 (scan_count): expected an",
        ),
    ] {
        assert_refused(&COLUMNS, file.as_bytes(), expected);
    }
    let similar_columns = [("a_b", Int), ("ab", Int)];
    assert_refused(
        &similar_columns,
        b"key,A B",
        "line 1: the field \"A B\" matches the columns",
    );
    assert_refused(
        &[("b", Bytes)],
        b"key,b\na,00ff\n",
        "line 2, column 2 (b): expected \\x",
    );
}

#[test]
fn input_that_is_cut_inside_a_row_is_refused() {
    let csv = "key,city,scan_count\na,\"x\ny\",20869\nb,Köln,36707\n";
    let json = "{\"key\":\"a\",\"city\":\"x\",\"scan_count\":36707}\n".to_owned();
    for (file, complete_lengths) in [
        (csv, vec![20, 34, csv.len()]),
        (&json, vec![json.len() - 1, json.len()]),
    ] {
        let is_accepted =
            |&length: &usize| encode(&COLUMNS, &file.as_bytes()[..length], "").is_ok();
        let accepted_lengths: Vec<_> = (0..=file.len()).filter(is_accepted).collect();
        assert_eq!(accepted_lengths, complete_lengths);
    }
}

#[test]
fn empty_json_lines_input_needs_an_expected_row_count() {
    let message = encode(&COLUMNS, b"\n", "--format jsonl").unwrap_err();
    assert!(message.starts_with("the file is empty"), "{message}");
    let result = encode(&COLUMNS, b"", "--format jsonl --expect-rows 0");
    assert_eq!(result, Ok(Transaction::new()));
}

#[test]
fn quotes_that_may_be_data_are_never_dropped_silently() {
    let columns = [("city", Text)];
    for (file, flags, text) in [
        (
            "key\tcity\na\t\"Fragile\"\n",
            "--quoting none",
            "\"Fragile\"",
        ),
        ("key\tcity\na\t\"Fragile\"\n", "--quoting csv", "Fragile"),
        ("\"key\"\t\"city\"\na\t\"Fragile\"\n", "", "Fragile"),
        ("key\tcity\na\t\"\"\"Fragile\"\"\"\n", "", "\"Fragile\""),
        ("key\tcity\na\t\"x\ny\"\n", "", "x\ny"),
        ("key\tcity\na\t5\" box\n", "", "5\" box"),
        ("key,city\na,\"\"\n", "--verbatim", ""),
        ("key,city\na,'+31\n", "--verbatim", "'+31"),
    ] {
        let mut expected = Transaction::new();
        expected.put("t", "a", &[("city", text.into())]);
        assert_eq!(
            encode(&columns, file.as_bytes(), flags),
            Ok(expected),
            "{file}"
        );
    }
    for file in [
        "key\tcity\na\t\"Fragile\"\n",
        "key|city\na|\"Fragile, glass\"\n",
        "key\tcity\na\t\"\nb\t\"\n",
    ] {
        assert_refused(
            &columns,
            file.as_bytes(),
            "line 2, column 2 (city): the quotes around",
        );
    }
}

#[test]
fn composite_key_joins_its_fields_in_the_listed_order() {
    let columns = [("city", Text)];
    let mut expected = Transaction::new();
    expected.put("t", "SP1/Köln/03/01", &[("city", "Köln".into())]);
    for file in [
        "At,City,Shipment\n03/01,Köln,SP1\n",
        r#"{"shipment":"SP1","at":"03/01","city":"Köln"}"#,
    ] {
        let result = encode(&columns, file.as_bytes(), "--key shipment,city,at");
        assert_eq!(result.as_ref(), Ok(&expected));
    }
    for (rows, expected) in [
        (
            "acme/eu,1\n",
            "line 2, column 1 (id): \"acme/eu\" contains the separator",
        ),
        ("acme,\n", "line 2, column 2 (at): the key is missing"),
        ("a,1\na,2\na,1\n", "line 4: the key equals that of line 2"),
    ] {
        let file = format!("id,at\n{rows}");
        let message = encode(&[], file.as_bytes(), "--key id,at").unwrap_err();
        assert!(message.starts_with(expected), "{message}");
    }
    let message = encode(&[], b"id,at\na:,b\n", "--key id,at --key-separator ::").unwrap_err();
    assert!(message.contains("contains the separator"), "{message}");
}

#[test]
fn refuses_a_zeroed_sector_that_joins_two_rows() {
    let create_file = |length| format!("key,scan_count,city\na,1,x{}y\n", "\0".repeat(length));
    let file = create_file(512);
    assert_refused(
        &COLUMNS,
        file.as_bytes(),
        "line 2: the row has 512 consecutive NUL",
    );
    encode(&COLUMNS, file.as_bytes(), "--allow-nul-runs").unwrap();
    encode(&COLUMNS, create_file(511).as_bytes(), "").unwrap();
}

#[test]
fn rows_of_many_blocks_keep_their_order_and_the_first_error_is_reported() {
    const ROW_COUNT: i64 = 60_000;
    let columns = [("n", Int)];
    let mut expected = Transaction::new();
    let (mut csv, mut json) = ("key,n\n".to_owned(), "\n".to_owned());
    for index in 0..ROW_COUNT {
        expected.put("t", format!("k{index}"), &[("n", index.into())]);
        csv += &format!("k{index},\"{index}\"\n");
        json += &format!("{{\"key\":\"k{index}\",\"n\":\"{index}\"}}\n");
    }
    for file in [csv, json] {
        assert!(encode(&columns, file.as_bytes(), "").unwrap() == expected);
        let duplicate = file.replace("k59999", "k7");
        assert_refused(
            &columns,
            duplicate.as_bytes(),
            "line 60001: the key equals that of line 9;",
        );
        let (valid, rest) = file.split_at(file.find("k30000").unwrap());
        let invalid = valid.to_owned() + &rest.replace("0\"", "x\"");
        assert_refused(&columns, invalid.as_bytes(), "line 30002, column 2");
    }
}

fn encode_utf16(text: &str) -> Vec<u8> {
    let text = format!("\u{feff}{text}");
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[test]
fn byte_order_mark_overrides_the_encoding_option() {
    let text = "key,scan_count,city\n".to_owned() + &"a,1,Köln😀\n".repeat(20_000);
    let expected = encode(&COLUMNS, text.as_bytes(), "--allow-duplicate-keys").unwrap();
    for file in [format!("\u{feff}{text}").into(), encode_utf16(&text)] {
        let flags = "--allow-duplicate-keys --encoding windows-1252";
        assert!(encode(&COLUMNS, &file, flags).unwrap() == expected);
    }
}

#[test]
fn refuses_malformed_characters_of_any_encoding() {
    let lone_surrogate = [&encode_utf16("key,city\na,x")[..], b"\x3d\xd8\n\0"].concat();
    for (file, flags) in [
        (&lone_surrogate[..], ""),
        (b"key,city\na,\x93\n", "--encoding shift_jis"),
    ] {
        let message = encode(&[("city", Text)], file, flags).unwrap_err();
        assert!(
            message.starts_with("line 2, column 2 (city): invalid"),
            "{message}"
        );
    }
    encode(&[], &encode_utf16("key\n\u{fffd}\n"), "").unwrap();
}

#[test]
fn refuses_a_zeroed_sector_in_utf16() {
    let file = encode_utf16(&format!(
        "key,scan_count,city\na,1,x{}y\n",
        "\0".repeat(256)
    ));
    assert_refused(&COLUMNS, &file, "line 2: the row has 512 consecutive NUL");
}

#[test]
fn refuses_input_that_is_cut_after_the_blank_start_of_a_row() {
    let encode_with_end = |end: &str| {
        encode(
            &COLUMNS,
            format!("city,scan_count,key\nx,1,a\n{end}").as_bytes(),
            "",
        )
    };
    for end in ["\"", "\"\"", "\"\n", ",", ",,", " x,1,b\n "] {
        assert!(encode_with_end(end).is_err(), "{end:?}");
    }
    for end in ["  ", ",,\n", "\"\",\"\"\n"] {
        assert_eq!(encode_with_end(end), encode_with_end(""), "{end:?}");
    }
    encode(&[], b"key,\na,\n,", "--allow-missing-final-newline").unwrap();
}

#[test]
fn refuses_quotes_that_enclose_rows_in_every_dialect() {
    for rows in [
        "a,1,\"\nb,2,x\nc,3,\"\n",
        "a,1,\"\n\n,,\nc,3,\"\n",
        "a,1,\",\nb,2,x,\nc,3,\",\n",
        "a,1,\"Fragile\nb,2,x\nc,3,monitor 24\"\n",
        "a,1,\"Fragile\nb,2,x\nc,3,screen 100\"\n",
    ] {
        for delimiter in [",", ";", "\t", "|"] {
            for line_break in ["\n", "\r\n", "\r"] {
                let file = format!("key,scan_count,city\n{rows}").replace(',', delimiter);
                let file = file.replace('\n', line_break).into_bytes();
                assert_refused(
                    &COLUMNS,
                    &file,
                    "line 2, column 3 (city): the quotes around",
                );
                encode(&COLUMNS, &file, "--quoting csv").unwrap();
            }
        }
    }
    let address = b"key,scan_count,city\nSP1,1,\"Ada\nMain St 1, Springfield, IL 62704\"\n";
    encode(&COLUMNS, address, "").unwrap();
}

#[test]
fn refuses_a_repeated_header_in_another_order() {
    let file = b"key,status,depot\na,new,AMS\nDepot,Key,Status\nBER,b,new\n";
    assert_refused(
        &[("status", Text), ("depot", Text)],
        file,
        "line 3: the row repeats the header",
    );
}

#[test]
fn refuses_a_row_with_more_empty_cells_than_the_others() {
    for (rows, expected) in [
        ("a,Roth,\nb,Visser, Ada,\n", "line 3: the row has 4 cells"),
        ("b,Visser, Ada,\na,Roth,\n", "line 2: the row has 4 cells"),
    ] {
        let file = format!("key,name,note\n{rows}");
        assert_refused(&[("name", Text), ("note", Text)], file.as_bytes(), expected);
    }
}

#[test]
fn skipping_import_accepts_only_equal_duplicates() {
    let flags = "--if-exists skip --allow-duplicate-keys";
    encode(&COLUMNS, b"key,city\na,x\nb,y\na,x\n", flags).unwrap();
    let message = encode(&COLUMNS, b"key,city\na,x\nb,y\na,y\n", flags).unwrap_err();
    assert!(
        message.starts_with("line 4: the key equals that of line 2"),
        "{message}"
    );
}

#[test]
fn refuses_an_empty_run_id() {
    assert!(Arguments::try_parse_from(["import", "t", "-", "--run-id", ""]).is_err());
}

#[test]
fn mergeable_values_do_not_count_toward_the_row_limit() {
    let file = format!("key,scan_count,city\na,1,{}\n", "x".repeat(4 << 20));
    encode(&COLUMNS, file.as_bytes(), "").unwrap();
}

/// Each is, byte for byte, a right file with these rows. `docs/file-formats.md` and `docs/import-export.md` state the limits.
#[test]
fn malformed_input_that_is_also_valid_imports_as_written() {
    let cases: [(_, &[[&str; 3]]); _] = [
        // Cut between two rows.
        ("key,name,note\na,x,y\n", &[["a", "x", "y"]]),
        // An unquoted delimiter in every row, or below a header that ends with a delimiter.
        (
            "key,name,note\na,Roth, Eva,\nb,Visser, Ada,\n",
            &[["a", "Roth", " Eva"], ["b", "Visser", " Ada"]],
        ),
        (
            "key,name,note,\na,Roth,x,\nb,Visser, Ada,\n",
            &[["a", "Roth", "x"], ["b", "Visser", " Ada"]],
        ),
        // Stray quotes.
        (
            "key,name,note\na,1,\"Fragile\nb,2,x\nc,3,this side up\"\n",
            &[["a", "1", "Fragile\nb,2,x\nc,3,this side up"]],
        ),
        // Keys that a spreadsheet has changed or added.
        (
            "key,name,note\n1.23457E17,x,y\n123.0,x,y\n=\"00123\",x,y\nAMS Total,x,y\n",
            &["1.23457E17", "123.0", "=\"00123\"", "AMS Total"].map(|key| [key, "x", "y"]),
        ),
    ];
    for (file, rows) in cases {
        let mut expected = Transaction::new();
        for &[key, name, note] in rows {
            expected.put("t", key, &[("name", name.into()), ("note", note.into())]);
        }
        let result = encode(&[("name", Text), ("note", Text)], file.as_bytes(), "");
        assert_eq!(result, Ok(expected), "{file}");
    }
}

#[test]
fn reads_a_text_dump_of_postgresql_only_with_its_option() {
    let columns = [("s", Text), ("b", Bytes), ("n", Int)];
    let cases = [
        (r"Unit 4\nMain St\t1", "Unit 4\nMain St\t1"),
        (r"Dock 2\\B", r"Dock 2\B"),
        (r"\\N", r"\N"),
        (r#""a"\r"#, "\"a\"\r"),
        (r"\303\xa9\q\x", "éqx"),
        ("'=1", "'=1"),
        ("", ""),
    ];
    for (cell, text) in cases {
        let file = format!("key\ts\tb\tn\nSUM\t{cell}\t\\\\x00ff\t\\N\n\\.\n");
        let mut expected = Transaction::new();
        expected.put(
            "t",
            "SUM",
            &[("s", text.into()), ("b", b"\0\xff"[..].into())],
        );
        assert_eq!(
            encode(&columns, file.as_bytes(), "--escapes postgres"),
            Ok(expected)
        );
    }
    let message = encode(&columns, b"a\t\\N\t\\N\t1\n", "--escapes postgres").unwrap_err();
    assert!(message.contains("WITH (HEADER)"), "{message}");

    for (delimiter, cell, flags) in [
        ("\t", r"\N", ""),
        (",", r"\N", "--verbatim"),
        ("\t", r"a\nb", r"--null \N --quoting none --format tsv"),
        ("|", r"a\\b", ""),
    ] {
        let file = format!("key,scan_count,city\na,1,{cell}\n").replace(',', delimiter);
        let message = encode(&COLUMNS, file.as_bytes(), flags).unwrap_err();
        assert!(message.starts_with("line 2, column 3 (city)"), "{message}");
        assert!(message.contains("--escapes postgres"), "{message}");
        let mut expected = Transaction::new();
        expected.put("t", "a", &[("scan_count", 1.into()), ("city", cell.into())]);
        assert_eq!(
            encode(&COLUMNS, file.as_bytes(), "--escapes none"),
            Ok(expected)
        );
    }
}

#[test]
fn keeps_backslashes_that_no_text_dump_has() {
    for (delimiter, cell, text) in [
        ("\t", r"C:\Users\new", r"C:\Users\new"),
        ("\t", r#""C:\new""#, r"C:\new"),
        (",", r"C:\new", r"C:\new"),
        (",", r#""\N""#, r"\N"),
    ] {
        let file = format!("key,scan_count,city\na,1,{cell}\n").replace(',', delimiter);
        let mut expected = Transaction::new();
        expected.put("t", "a", &[("scan_count", 1.into()), ("city", text.into())]);
        assert_eq!(encode(&COLUMNS, file.as_bytes(), ""), Ok(expected));
    }
}

#[test]
fn invalid_json_is_quoted_from_its_cause() {
    for (file, expected) in [
        (r#"{"key":"a","scan_count":NaN}"#, r#"at column 25: "NaN}""#),
        ("{\"key\":\"a\"}\r{\"key\":\"b\"}\r", "got only CR"),
    ] {
        let message = encode(&COLUMNS, file.as_bytes(), "").unwrap_err();
        assert!(message.ends_with(expected), "{message}");
    }
}

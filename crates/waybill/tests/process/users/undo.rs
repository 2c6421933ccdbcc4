//! `waybill undo` and the guards of an import, as a user.

use super::{Fixture, assert_reply, connect_with};
use crate::harness::{PASSWORD_SUFFIX, Repository, assert_contains, run_command};

#[test]
fn undo_needs_the_rights_to_read_and_write_its_rows() {
    let (mut fixture, repository) = (Fixture::start(""), Repository::create());
    let writer = fixture.create_user("writer", "READ t PREFIX a/;WRITE t PREFIX a/");
    let reader = fixture.create_user("reader", "READ t;WRITE t PREFIX b/");
    let blind_writer = fixture.create_user("blind", "WRITE t");
    let address = fixture.primary.address.clone();
    let run_as = |password: &str, arguments: &str| {
        let mut command = repository.build_command(&format!("{arguments} --address {address}"));
        run_command(command.env("WAYBILL_PASSWORD", password))
    };
    let admin_password = format!("admin{PASSWORD_SUFFIX}");
    run_as(&admin_password, "backup").expect_status(0);
    let admin = &mut fixture.admin;
    admin.execute_for_number("INDEX.CREATE - t by_n 1 n UNIQUE");
    admin.execute_for_number("COMMIT - PUT t a/1 1 n 1 PUT t a/2 1 n 2");
    let bad_lsn = admin.execute_for_number("COMMIT - DELETERANGE t a/ a0");
    run_as(&admin_password, "backup").expect_status(0);

    let undo = format!("undo --lsn {bad_lsn}");
    for secret in [&reader, &blind_writer] {
        assert_contains(&run_as(secret, &undo).expect_status(1).stderr, "NOPERM");
    }
    assert_eq!(admin.count_rows("a/"), 0);
    run_as(&writer, &undo).expect_status(0);
    assert_eq!(admin.count_rows("a/"), 2);
    let feed = admin.execute(&format!("FEED.READ {bad_lsn} USERS"));
    assert_contains(&feed, &format!(" undo-{bad_lsn}-"));
    assert_contains(&feed, " writer]");

    for (secret, guard) in [
        (&blind_writer, "CHECK"),
        (&blind_writer, "KEEPNEWER"),
        (&reader, "KEEPNEWER"),
    ] {
        let mut connection = connect_with(&fixture.primary, secret);
        let import_id = connection.execute_for_number("IMPORT.BEGIN");
        let part = format!("IMPORT.PART {import_id} 0 {guard} t a/1 0");
        assert_reply(&mut connection, &part, "NOPERM");
    }
}

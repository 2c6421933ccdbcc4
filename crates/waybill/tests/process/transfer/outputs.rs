//! The files, pipes and descriptors to which an export writes.

use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;

use rustix::fs::{CWD, Mode, XattrFlags, getxattr, mkfifoat, setxattr};
use rustix::process::Signal;
use waybill_testkit::Process;

use super::{Fixture, generate_csv};
use crate::harness::{
    Node, Proxy, assert_contains, build_command, report_skip, run_command, send_signal, wait_until,
};

#[tokio::test]
async fn export_that_fails_at_its_second_file_keeps_the_first() {
    let fixture = Fixture::start().await;
    fixture.cluster.create_table("u").await;
    fs::write(fixture.get_path("t.csv"), "previous").unwrap();
    fixture.run("export t t.csv u archive/").expect_status(1);
    assert_eq!(fs::read(fixture.get_path("t.csv")).unwrap(), b"previous");
}

#[tokio::test]
async fn unwritable_report_does_not_fail_a_complete_transfer() {
    let fixture = Fixture::start().await;
    for arguments in ["export t t.csv", "import t t.csv"] {
        let output = File::options().write(true).open("/dev/full").unwrap();
        run_command(fixture.build_command(arguments).stdout(output)).expect_status(0);
    }
}

#[tokio::test]
async fn export_appends_to_a_redirected_descriptor() {
    let fixture = Fixture::start().await;
    let path = fixture.get_path("archive.csv");
    fs::write(&path, "previous\n").unwrap();
    for name in ["/dev/stdout", "/dev/fd/1"] {
        let output = File::options().append(true).open(&path).unwrap();
        run_command(
            fixture
                .build_command(&format!("export t {name}"))
                .stdout(output),
        )
        .expect_status(0);
    }
    assert_eq!(fs::read(path).unwrap(), b"previous\nkey,n\nkey,n\n");
}

#[tokio::test]
async fn several_tables_are_copied_through_named_pipes() {
    let fixture = Fixture::start().await;
    for name in ["u", "v", "w"] {
        fixture.cluster.create_table(name).await;
        mkfifoat(CWD, fixture.get_path(name), Mode::RWXU).unwrap();
    }
    fixture
        .run_with_input("import t -", generate_csv(1).as_bytes())
        .expect_status(0);
    for mut process in
        ["export t v u w", "import v v w w"].map(|arguments| fixture.spawn(arguments))
    {
        wait_until("the process exits", || {
            process.try_wait().unwrap().is_some()
        });
        assert!(process.wait().unwrap().success());
    }
    assert_eq!(fixture.run("export v").stdout, generate_csv(1));
}

#[test]
fn signal_after_the_file_is_replaced_does_not_fail_the_export() {
    let (primary, directory) = (Node::create_primary(""), tempfile::tempdir().unwrap());
    let proxy = Proxy::start(&primary.address);
    proxy.pause();
    let mut command = build_command(&format!(
        "export t t.csv --no-discovery --allow-stale --address {}",
        proxy.address
    ));
    let mut export = command
        .current_dir(&directory)
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    // Once there is a temporary file, each reply takes several polls.
    wait_until("the file is replaced", || {
        let has_file = fs::read_dir(&directory).unwrap().count() > 0;
        proxy.pause();
        proxy.allow_bytes(if has_file { 1 } else { 12 });
        directory.path().join("t.csv").exists()
    });
    send_signal(export.id() as i32, Signal::TERM);
    assert!(export.wait().unwrap().success());
}

#[tokio::test]
async fn replaced_file_keeps_its_acl() {
    const ATTRIBUTE: &str = "system.posix_acl_access";
    let fixture = Fixture::start().await;
    let path = fixture.get_path("t.csv");
    fs::write(&path, "previous").unwrap();
    // Version 2, and user::rw-, user:UID:r--, group::---, mask::r--, other::---.
    let uid = rustix::process::getuid().as_raw();
    let words = [
        2, 0x6_0001, !0, 0x4_0002, uid, 0x4, !0, 0x4_0010, !0, 0x20, !0,
    ];
    let acl = words.map(u32::to_le_bytes).concat();
    if let Err(error) = setxattr(&path, ATTRIBUTE, &acl, XattrFlags::empty()) {
        return report_skip(format_args!("cannot set an ACL: {error}"));
    }
    fixture.run("export t t.csv").expect_status(0);
    let mut stored = vec![0; acl.len()];
    getxattr(&path, ATTRIBUTE, &mut stored[..]).unwrap();
    assert_eq!(stored, acl);
}

#[tokio::test]
async fn import_accepts_a_writer_that_first_opens_all_named_pipes() {
    let fixture = Fixture::start().await;
    for name in ["u", "v"] {
        fixture.cluster.create_table(name).await;
        mkfifoat(CWD, fixture.get_path(name), Mode::RWXU).unwrap();
    }
    let paths = ["u", "v"].map(|name| fixture.get_path(name));
    std::thread::spawn(move || {
        for mut pipe in paths.map(|path| File::create(path).unwrap()) {
            pipe.write_all(b"key,n\na,1\n").unwrap();
        }
    });
    let mut import = Process::spawn(
        fixture
            .build_command("import u u v v")
            .stdout(Stdio::null()),
    )
    .unwrap();
    wait_until("the import exits", || {
        import.get_exit_status().unwrap().is_some()
    });
    assert!(import.wait_for_exit().unwrap().success());
}

#[tokio::test]
async fn export_advances_the_offset_of_an_inherited_descriptor() {
    let fixture = Fixture::start().await;
    let script = "{ \"$0\" export t /dev/fd/3 --address \"$1\"; echo end >&3; } 3>rows";
    let mut shell = std::process::Command::new("sh");
    shell.args([
        "-c",
        script,
        env!("CARGO_BIN_EXE_waybill"),
        &fixture.cluster.addresses[0],
    ]);
    run_command(shell.current_dir(&fixture.files));
    assert_eq!(fs::read(fixture.get_path("rows")).unwrap(), b"key,n\nend\n");
}

#[tokio::test]
async fn manifest_reveals_an_exported_file_that_is_cut_between_rows() {
    let fixture = Fixture::start().await;
    fixture.cluster.create_table("u").await;
    (fixture.run_with_input("import t -", b"key,n\na,1\nb,2\n")).expect_status(0);
    std::os::unix::fs::symlink("t.csv", fixture.get_path("link.csv")).unwrap();
    for (arguments, path) in [
        ("t link.csv", "t.csv"),
        ("t t.csv", "link.csv"),
        ("t t.jsonl", "t.jsonl"),
        ("u u.csv t t.csv --output-directory out", "out/t.csv"),
        ("u u.csv t t.csv --output-directory out/", "out/t.csv"),
    ] {
        fixture.run(&format!("export {arguments}")).expect_status(0);
        let text = fs::read_to_string(fixture.get_path(path)).unwrap();
        let (first_rows, _) = text.trim_end().rsplit_once('\n').unwrap();
        fs::write(fixture.get_path(path), format!("{first_rows}\n")).unwrap();
        let output = fixture.run(&format!("import u {path}")).expect_status(1);
        assert_contains(
            &output.stderr,
            "the file has 1 rows, but its export wrote 2",
        );
    }
    assert_eq!(fixture.read_table("u").await, []);

    fixture.run("export u empty.jsonl").expect_status(0);
    fixture.run("import u empty.jsonl").expect_status(0);
    fixture
        .run("import u t.csv --expect-rows 1")
        .expect_status(0);
    fs::write(fixture.get_path("t.jsonl.waybill-manifest"), "{").unwrap();
    let output = fixture.run("import u t.jsonl").expect_status(1);
    assert_contains(&output.stderr, "cannot read the manifest");
    fixture.run("export t a.waybill-manifest").expect_status(1);
}

//! A request or a reply of a repair with a valid checksum and arbitrary contents causes no panic. A
//! repair that accepts such replies leaves a database that can be read.

#![no_main]

use libfuzzer_sys::fuzz_target;
use waybill_engine::{answer_repair_request, compute_digest};
use waybill_fuzz::{
    append_first_epoch, create_disk, open_database, run_command, run_stages, split_phrase,
};
use waybill_vfs::SealedFormat;

const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBREPAIR",
    version: 1,
};

fuzz_target!(|messages: Vec<&[u8]>| {
    let disk = create_disk();
    let database = open_database(&disk).unwrap();
    append_first_epoch(&database);
    database.accept_writes();
    for command in [
        "TABLE.CREATE t n INT s TEXT",
        "COMMIT - PUT t a 1 n 1 PUT t z 1 s z",
    ] {
        run_command(&database, &split_phrase(command));
    }
    drop(database.request_checkpoint());
    run_stages(&database).unwrap();
    for message in &messages {
        let _ = answer_repair_request(&database.get_view(), &FORMAT.seal(message));
    }

    let mut paths = disk.list_files().into_keys();
    disk.flip_bit(
        paths
            .find(|path| path.extension() == Some("sst".as_ref()))
            .unwrap(),
        200,
    );
    let database = open_database(&disk.simulate_power_loss()).unwrap();
    compute_digest(&database.get_view()).unwrap_err();
    let mut repair = database.begin_table_repair().unwrap().unwrap();
    repair.request_lsn(None).unwrap();
    while run_stages(&database).is_err() {}
    assert!(repair.poll_readiness().unwrap());
    for message in messages {
        let _ = repair.accept_reply(database.get_appended_position(), &FORMAT.seal(message));
        if repair.get_request().is_none() {
            repair.install().unwrap();
            compute_digest(&database.get_view()).unwrap();
            return;
        }
    }
});

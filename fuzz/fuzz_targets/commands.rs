//! Runs well-framed commands with arbitrary arguments on a primary. Nothing panics, every write is
//! answered, and the resulting log recovers to the same state.

#![no_main]

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use waybill_engine::compute_digest;
use waybill_fuzz::{append_first_epoch, create_disk, open_database, run_command, split_phrase};

/// Keywords, names and numbers, alone and in valid sequences.
const PHRASES: &str = "COMMIT a,COMMIT b,COMMIT -,COMMIT.RESOLVE,TABLE.CREATE,TABLE.ADDCOLUMN t,\
    TABLE.EXPIRE - t AGE,TABLE.EXPIRE - t BEFORE,1s,18446744073709551615s1000000000ns,1000y,0.5ms,\
    MERGE t,PUTIFABSENT t,CHECKCOLUMNS t,TABLE.SETLOG t,TABLE.PURGE t,ROWS,18446744073709551615,\
    INDEX.CREATE - t i 1 n,INDEX.CREATE - t j 2 s n,INDEX.CREATE -,UNIQUE,INDEX.DROP - t i,\
    TABLE.DROP -,IMPORT.BEGIN,IMPORT.PART 3,IMPORT.ABORT,READ,PUT t,INSERT t,UPDATE t,INCR t,\
    DELETE t,DELETERANGE t,CHECK t,KEEPNEWER t,REQUIRE t,IF t,IMPORT 3,PUT u,GET t,SCAN t,PREFIX,FROM,AFTER,\
    BEFORE,REV,LIMIT,MINLSN,TIMEOUT,MAXLAG,SNAPSHOT,KEYPREFIX,REQUIRED 1,VERSION,TABLE.GUARD a,\
    USER.CREATE - u,USER.ROTATE a u,GRACE,USER.GRANT b u,USER.REVOKE - u,USER.DROP -,WRITE,MANAGE t,\
    TABLE.RENAMECOLUMN - t,TABLE.DROPCOLUMN - t,SINCE,FILL t,RETURN t,1 n,\
    BOOL,TIMESTAMP,DECIMAL(2),true,0.05,2027-03-01T00:00:00Z,SCHEMA t,UNLESS,INT,TEXT,BYTES,EQ,NE,LT,GE,*,t,u,a,b,\
    n,s,1 n 5,2 n 1 s a,a n,0,1,2,3,-1,9223372036854775807,-9223372036854775808,4294967295";

#[derive(Arbitrary, Debug)]
enum Argument<'a> {
    Phrase(u8),
    Bytes(&'a [u8]),
}

fuzz_target!(|commands: Vec<Vec<Argument>>| {
    let disk = create_disk();
    let database = open_database(&disk).unwrap();
    append_first_epoch(&database);
    database.accept_writes();
    // The import gets the id 3.
    for command in ["TABLE.CREATE t n INT s TEXT", "IMPORT.BEGIN"] {
        run_command(&database, &split_phrase(command));
    }
    let phrases: Vec<_> = PHRASES.split(',').collect();
    for arguments in commands {
        let arguments = arguments.iter().flat_map(|argument| match *argument {
            Argument::Phrase(index) => split_phrase(phrases[usize::from(index) % phrases.len()]),
            Argument::Bytes(bytes) => vec![bytes],
        });
        run_command(&database, &arguments.collect::<Vec<_>>());
    }
    let digest = compute_digest(&database.get_view()).unwrap();
    let recovered = open_database(&disk.simulate_power_loss()).unwrap();
    assert_eq!(compute_digest(&recovered.get_view()).unwrap(), digest);
});

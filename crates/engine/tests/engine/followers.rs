//! The order of the stages on an asynchronous follower.

use waybill_engine::Stage;

use crate::harness::Primary;

#[test]
fn frames_are_replayed_on_arrival_and_exposed_after_their_witness() {
    let primary = Primary::create();
    let commit_lsn = primary.commit("COMMIT - PUT t a 0");
    let follower = primary.open_empty_follower();
    let mut cursor = primary.database.get_log().open_cursor(0).unwrap().unwrap();
    while cursor.get_position().lsn < commit_lsn {
        follower.append_frames(cursor.read_batch(1 << 20).unwrap());
    }

    for stage in [Stage::Apply, Stage::Write, Stage::Witness] {
        assert_eq!(follower.get_view().get_lsn(), 0, "before {stage:?}");
        while follower.run_stage(stage).unwrap() {}
        follower.run_stage(Stage::Publish).unwrap();
    }

    assert_eq!(follower.get_view().get_lsn(), commit_lsn);
}

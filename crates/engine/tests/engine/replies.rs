//! Which replies precede the replay of their frames.

use waybill_engine::Stage;

use crate::harness::Primary;

const STAGES_WITHOUT_APPLY: [Stage; 5] = [
    Stage::Load,
    Stage::Sequence,
    Stage::Write,
    Stage::Witness,
    Stage::Publish,
];

fn run_without_replay(primary: &Primary) {
    while primary.run_stages(&STAGES_WITHOUT_APPLY) {}
}

#[test]
fn commit_is_answered_before_its_replay_and_later_commits_see_it() {
    let primary = Primary::create();
    let lsn = primary.database.get_applied_lsn() + 1;
    let mut first = primary.submit("COMMIT id1 PUT t a 1 n 1");
    run_without_replay(&primary);
    assert_eq!(first.poll_reply(), Some(lsn.to_string()));
    assert_eq!(primary.database.get_acknowledged_lsn(), lsn);
    assert_eq!(primary.database.get_applied_lsn(), lsn - 1);

    let mut repeated = primary.submit("COMMIT id1 PUT t a 1 n 1");
    let mut increment = primary.submit("COMMIT - INCR t a n 1");
    run_without_replay(&primary);
    assert!(repeated.poll_reply().unwrap().contains(&lsn.to_string()));
    assert_eq!(increment.poll_reply(), Some((lsn + 1).to_string()));
    primary.run_until_idle();
    assert_eq!(primary.list_rows(), ["a=2"]);
}

#[test]
fn schema_change_and_later_commits_are_answered_after_its_publication() {
    let primary = Primary::create();
    let mut replies =
        ["TABLE.CREATE u n INT", "COMMIT - PUT t a 0"].map(|command| primary.submit(command));
    run_without_replay(&primary);
    assert!(replies.iter_mut().all(|reply| reply.poll_reply().is_none()));
    primary.run_until_idle();
    assert!(replies.iter_mut().all(|reply| reply.poll_reply().is_some()));
}

#[test]
fn replies_wait_once_replay_is_a_mebibyte_behind() {
    let primary = Primary::create();
    let value = "x".repeat(300_000);
    let answered = [(); 5].map(|()| {
        let mut commit = primary.submit(&format!("COMMIT - PUT t a 1 s {value}"));
        run_without_replay(&primary);
        commit.poll_reply().is_some()
    });
    assert_eq!(answered, [true, true, true, false, false]);
}

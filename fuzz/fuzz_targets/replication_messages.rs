//! Connects an empty follower to a primary in memory, and changes the messages between them while
//! keeping their checksums valid. Neither node may panic, and the primary's log must not change.

#![no_main]

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use bytes::{Buf, BufMut};
use libfuzzer_sys::fuzz_target;
use waybill_faultfs::FaultFileSystem;
use waybill_fuzz::{
    DATA_DIRECTORY, DATABASE_ID, Damage, StoppedClock, get_database_options, run_stages,
};
use waybill_replication::protocol::{Channel, PROTOCOL_VERSION};
use waybill_replication::{
    NodeId, NodeOptions, NodeState, Sender, StageDriver, State, Supervisor, SupervisorStep,
    initialize_node_with_ids,
};
use waybill_store::IoMode;
use xxhash_rust::xxh3::xxh3_64;

const ROUND_COUNT: u32 = 16;

/// What happens to one message.
#[derive(Arbitrary, Debug)]
enum Change<'a> {
    Keep,
    Drop,
    Repeat,
    DamageBody(Damage),
    DamageAttachment(Damage),
    /// Replaces the body from an offset on, which lets a number grow.
    ReplaceBody(u8, &'a [u8]),
    /// Sends these bytes without any header.
    Insert(&'a [u8]),
}

fn encode_message(body: &[u8], attachment: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for field in [
        PROTOCOL_VERSION,
        body.len() as u32,
        attachment.len() as u32,
        xxh3_64(body) as u32,
    ] {
        bytes.put_u32_le(field);
    }
    bytes.put_u32_le(xxh3_64(&bytes) as u32);
    [&bytes, body, attachment].concat()
}

fn forward_messages<'a>(
    from: &mut Channel,
    to: &mut Channel,
    changes: &mut impl Iterator<Item = Change<'a>>,
) {
    let output = &mut from.output;
    while output.has_remaining() {
        let [_, body_length, attachment_length, _, _] =
            std::array::from_fn(|_| output.get_u32_le() as usize);
        let [mut body, mut attachment] =
            [body_length, attachment_length].map(|length| output.copy_to_bytes(length).to_vec());
        match changes.next().unwrap_or(Change::Keep) {
            Change::Keep => {}
            Change::Drop => continue,
            Change::Repeat => to.input.push_bytes(&encode_message(&body, &attachment)),
            Change::DamageBody(damage) => damage.apply(&mut body),
            Change::DamageAttachment(damage) => damage.apply(&mut attachment),
            Change::ReplaceBody(offset, bytes) => {
                drop(body.splice(body.len().min(offset.into()).., bytes.iter().copied()))
            }
            Change::Insert(bytes) => to.input.push_bytes(bytes),
        }
        to.input.push_bytes(&encode_message(&body, &attachment));
    }
}

fn start_node(follow: Option<&str>) -> Arc<NodeState> {
    let file_system = FaultFileSystem::with_seed(0).to_shared();
    let (directory, database) = (Path::new(DATA_DIRECTORY), get_database_options());
    if follow.is_none() {
        initialize_node_with_ids(&file_system, directory, DATABASE_ID, NodeId(1), 0).unwrap();
    }
    let options = NodeOptions {
        data_directory: directory.into(),
        follow: follow.map(str::to_owned),
        is_first_start: true,
        database,
        ..NodeOptions::default()
    };
    let node = NodeState::open(
        file_system,
        options,
        Arc::new(StoppedClock),
        StageDriver::Caller,
        0,
    )
    .unwrap();
    node.recover().unwrap();
    node
}

fuzz_target!(|changes: Vec<Change>| {
    let (primary, follower_node) = (start_node(None), start_node(Some("primary")));
    let mut leader = Supervisor::new(primary.clone(), Duration::ZERO);
    let database = primary.get_database().unwrap();
    while primary.get_status(Duration::ZERO).state != State::Serving {
        leader.poll(Duration::ZERO).unwrap();
        run_stages(&database).unwrap();
    }
    // The primary sends frames only to a follower that its log names.
    let mut applicant = Supervisor::new(follower_node.clone(), Duration::ZERO);
    applicant.poll(Duration::ZERO).unwrap();
    applicant.finish_connect(Duration::ZERO, Ok(()));
    let mut sender = Sender::new(primary.clone(), Duration::ZERO);
    let channel = applicant.get_channel().unwrap();
    forward_messages(channel, &mut sender.channel, &mut std::iter::empty());
    sender.poll(Duration::ZERO, IoMode::Blocking);
    leader.poll(Duration::ZERO).unwrap();
    run_stages(&database).unwrap();
    let membership = primary.get_status(Duration::ZERO).membership.unwrap();
    assert_eq!(membership.followers.len(), 1);
    let position = database.get_appended_position();

    let mut follower = Supervisor::new(follower_node.clone(), Duration::ZERO);
    let (mut sender, mut changes) = (None, changes.into_iter());
    for now in (0..ROUND_COUNT).map(|round| Duration::from_millis(60) * round) {
        loop {
            match follower.poll(now) {
                Ok(SupervisorStep::Connect(_)) => {
                    sender = Some(Sender::new(primary.clone(), now));
                    follower.finish_connect(now, Ok(()));
                }
                Ok(SupervisorStep::Disconnect(_)) => sender = None,
                Ok(SupervisorStep::StartJob(job)) => follower.finish_job(now, job.run()),
                Ok(SupervisorStep::StartCall(call)) => {
                    follower.finish_call(now, call.id, Err(std::io::ErrorKind::TimedOut.into()))
                }
                Ok(SupervisorStep::Wait(_)) => break,
                // An inconsistent seed is detected when it is opened.
                Err(error) => return assert!(error.is_corruption(), "{error}"),
            }
        }
        if let (Some(sender), Some(channel)) = (&mut sender, follower.get_channel()) {
            forward_messages(channel, &mut sender.channel, &mut changes);
            sender.poll(now, IoMode::Blocking);
            forward_messages(&mut sender.channel, channel, &mut changes);
        }
        if let Some(database) = follower_node.get_database() {
            run_stages(&database).unwrap();
        }
        for node in [&primary, &follower_node] {
            node.get_status(now).get_info_fields();
        }
    }
    assert_eq!(database.get_appended_position(), position);
});

//! Completes a read that needs the disk, or that is too long for an I/O thread.

use std::sync::Arc;
use std::time::Instant;

use tokio::task::JoinHandle;
use waybill_engine::{Reservation, View};
use waybill_protocol::{Error, OwnedArguments, ProtocolVersion, ReplyWriter};
use waybill_vfs::CacheMisses;

use super::admission::ReadPermit;
use super::{try_write_read_reply, write_read_reply};
use crate::budget::{ReplyReservation, SMALL_BUFFER_BYTES};
use crate::clients::Client;
use crate::context::ServerContext;
use crate::counters;
use crate::fair_share::BlockingWork;
use crate::reply_queue::DeferredReply;
use crate::slow_log::describe_request;

const TYPICAL_REPLY_BYTES: usize = 2048;

pub struct DeferredRead {
    pub view: Arc<View>,
    pub queries: OwnedArguments,
    pub version: ProtocolVersion,
    pub start_time: Instant,
}

impl DeferredRead {
    /// Reserves memory for the read, whose first attempt has ended with `misses`, and starts it.
    /// Fails if the read needs the disk and that is overloaded.
    pub fn spawn_task(
        self,
        context: &Arc<ServerContext>,
        client: &Arc<Client>,
        misses: CacheMisses,
        mut reservation: ReplyReservation,
    ) -> Result<JoinHandle<DeferredReply>, Error> {
        let admit_read = || context.read_admission.admit_read();
        let permit = misses.has_pending_reads().then(admit_read).transpose()?;
        reservation.memory.resize(self.queries.get_size_bytes());
        let mut waiting_reservation = Reservation::new(context.waiting_read_budget.clone());
        waiting_reservation.resize(SMALL_BUFFER_BYTES);
        let context = context.clone();
        let client = client.clone();
        Ok(tokio::spawn(async move {
            let (read, reply) = self
                .encode_reply(
                    &context,
                    &client,
                    misses,
                    permit,
                    (reservation, waiting_reservation),
                )
                .await;
            let latency = read.start_time.elapsed();
            counters::record_read_latency(1, latency);
            let describe = || describe_request("READ", read.queries.get_arguments());
            context.slow_log.record_request(&client, latency, describe);
            reply
        }))
    }

    async fn encode_reply(
        self,
        context: &Arc<ServerContext>,
        client: &Client,
        misses: CacheMisses,
        mut permit: Option<ReadPermit>,
        (reservation, waiting_reservation): (ReplyReservation, Reservation),
    ) -> (Self, DeferredReply) {
        let state = (self, Vec::with_capacity(TYPICAL_REPLY_BYTES));
        let repetition = context
            .cold_reader
            .repeat_attempt(misses, state, |(read, output)| {
                let mut writer = ReplyWriter::new(output, read.version);
                try_write_read_reply(&read.view, read.queries.get_arguments(), &mut writer)
            });
        let read = match repetition.await {
            Ok((read, output)) => {
                return (read, (output, [reservation.memory, waiting_reservation]));
            }
            Err((read, _)) => read,
        };
        // A read that a ring has not completed is a long one, whose latency says nothing about the disk.
        permit.take_if(|_| context.cold_reader.has_rings());
        let _user_permit = match client.share.load_full().filter(|_| permit.is_none()) {
            Some(share) => Some(
                context
                    .fair_shares
                    .acquire_permit(&share, BlockingWork::LongRead)
                    .await,
            ),
            None => None,
        };
        let state = (
            read,
            reservation,
            waiting_reservation,
            context.clone(),
            permit,
        );
        let task =
            context
                .blocking_reads
                .run_read(state, |(read, reservation, _, context, _), limit| {
                    let check_view = || context.check_read_view(&read.view, read.start_time);
                    let queries = read.queries.get_arguments();
                    let output = write_read_reply(
                        &read.view,
                        queries,
                        read.version,
                        reservation,
                        limit,
                        check_view,
                    );
                    if output.is_none() {
                        reservation.memory.resize(read.queries.get_size_bytes());
                    }
                    output
                });
        let ((read, reservation, waiting_reservation, ..), output) = task.await;
        (read, (output, [reservation.memory, waiting_reservation]))
    }
}

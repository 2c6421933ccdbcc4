//! The reads of every shape. A tracking read returns a shipment and its 10 newest events, from one state.

use anyhow::Result;
use rand::Rng;
use waybill_client::{Lsn, encode_command};

use crate::distribution::ShipmentDistribution;
use crate::expiry::{RecentScans, ScanState};
use crate::ledger::{EventId, TrackingNumber, get_unix_micros};
use crate::pipeline::Traffic;
use crate::reply::{ReplyError, ReplyReader, ReplyResult, require_that};
use crate::{LoadOptions, RowStyle, Shape, Statistics, transfers, wide_rows};

const EVENT_LIMIT: u64 = 10;

#[derive(Clone)]
pub(crate) struct ReadTraffic {
    shape: Shape,
    style: RowStyle,
    shipments: ShipmentDistribution,
    /// Older events may come from another generator, whose text cannot be checked.
    first_event_id: EventId,
    /// Present if events expire.
    recent_scans: Option<RecentScans>,
}

impl ReadTraffic {
    pub fn new(options: &LoadOptions, first_event_id: EventId) -> Result<Self> {
        Ok(Self {
            shape: options.shape,
            style: options.rows,
            shipments: ShipmentDistribution::new(options, options.read_skew)?,
            first_event_id,
            recent_scans: options.get_retention().map(RecentScans::new),
        })
    }

    /// Checks the keys and the order of all events, and the text of the newest one.
    fn check_events(&self, shipment: &TrackingNumber, reply: &mut ReplyReader) -> ReplyResult<u64> {
        let event_count = reply.read_array_length()?;
        let prefix = shipment.get_event_prefix();
        let mut previous_digits = u128::MAX;
        for index in 0..event_count {
            let (key, column_count) = reply.read_row_header()?;
            let digits = key.strip_prefix(&prefix).and_then(|id| id.try_into().ok());
            let digits = digits.ok_or(ReplyError::Unexpected("an event has a wrong key"))?;
            let digits = u128::from_be_bytes(digits);
            require_that(digits < previous_digits, "events are not newest first")?;
            previous_digits = digits;
            let has_detail = column_count == 1 && reply.read_string()? == b"detail";
            require_that(has_detail, "an event has wrong columns")?;
            let detail = reply.read_string()?;
            if index == 0
                && let Some(id) = EventId::from_key(key).filter(|&id| id >= self.first_event_id)
            {
                let is_intact = *detail == *id.generate_event_detail(self.style);
                require_that(is_intact, "an event has a wrong detail")?;
            }
        }
        Ok(event_count)
    }
}

fn read_scan_state(shipment: &TrackingNumber, reply: &mut ReplyReader) -> ReplyResult<ScanState> {
    let (key, column_count) = reply.read_row_header()?;
    let is_complete = key == shipment.0 && column_count == 5;
    require_that(is_complete, "the shipment has a wrong key or column count")?;
    let (mut scan_count, mut updated_at) = (None, None);
    for _ in 0..column_count {
        let (name, value) = (reply.read_string()?, reply.read_string()?);
        let parse_value = || str::from_utf8(value).ok()?.parse().ok();
        match name {
            b"scan_count" => scan_count = parse_value(),
            b"updated_at" => updated_at = parse_value(),
            _ => {}
        }
    }
    Ok(ScanState {
        scan_count: scan_count.ok_or(ReplyError::Unexpected("the shipment has no scan_count"))?,
        updated_at: updated_at.ok_or(ReplyError::Unexpected("the shipment has no updated_at"))?,
    })
}

impl Traffic for ReadTraffic {
    type Request = (Shape, TrackingNumber);

    const DROPS_REFUSED_REQUESTS: bool = true;

    fn generate_request(&self, rng: &mut impl Rng, _connection_index: u32) -> Self::Request {
        (self.shape, self.shipments.sample_shipment(rng))
    }

    fn encode_request((shape, shipment): &Self::Request, output: &mut Vec<u8>) {
        match shape {
            #[rustfmt::skip]
            Shape::Scan => encode_command(output, &[
                b"READ",
                b"GET", b"shipments", &shipment.0,
                b"SCAN", b"events", b"PREFIX", &shipment.get_event_prefix(), b"REV",
                    b"LIMIT", itoa::Buffer::new().format(EVENT_LIMIT).as_bytes(),
            ]),
            Shape::HotColumn | Shape::AnyColumn | Shape::Replace => {
                encode_command(output, &[b"READ", b"GET", b"wide_rows", &shipment.0]);
            }
            Shape::Transfer => {
                encode_command(output, &[b"READ", b"SCAN", b"accounts", b"LIMIT", b"100"]);
            }
        }
    }

    fn check_reply(
        &self,
        (shape, shipment): &Self::Request,
        previous_lsn: Lsn,
        reply: &mut ReplyReader,
        statistics: &mut Statistics,
    ) -> ReplyResult<Lsn> {
        require_that(reply.read_array_length()? == 2, "expected [LSN, results]")?;
        let lsn = reply.read_integer()?;
        require_that(
            lsn >= previous_lsn,
            "the read's LSN is below that of the connection's previous read",
        )?;
        let query_count: u64 = if *shape == Shape::Scan { 2 } else { 1 };
        require_that(
            reply.read_array_length()? == query_count,
            "expected one result per query",
        )?;
        match shape {
            Shape::Scan => {
                let state = read_scan_state(shipment, reply)?;
                let event_count = self.check_events(shipment, reply)?;
                let min_count = match &self.recent_scans {
                    Some(scans) => scans.count_required_events(shipment, state, get_unix_micros()),
                    None => state.scan_count,
                };
                let [min_count, max_count] =
                    [min_count, state.scan_count].map(|count| count.min(EVENT_LIMIT));
                require_that(
                    (min_count..=max_count).contains(&event_count),
                    "the number of events contradicts scan_count",
                )?;
                statistics.returned_event_count += event_count;
            }
            Shape::HotColumn | Shape::AnyColumn | Shape::Replace => {
                wide_rows::check_row(shipment, self.style, reply)?;
            }
            Shape::Transfer => transfers::check_balances(reply)?,
        }
        Ok(lsn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reply::encode_row;

    /// Returns a reply at LSN 7 with events of the shipment that has `event_shipment_index`.
    fn encode_reply(scan_count: &str, event_shipment_index: u64, event_ids: &[u64]) -> Vec<u8> {
        let mut reply = b"*2\r\n:7\r\n*2\r\n".to_vec();
        let columns = format!("scan_count {scan_count} status 1 depot 2 updated_at 3 parties x");
        let columns: Vec<_> = columns.split(' ').map(str::as_bytes).collect();
        encode_row(&mut reply, &TrackingNumber::from_index(1).0, &columns);
        reply.extend_from_slice(format!("*{}\r\n", event_ids.len()).as_bytes());
        for id in event_ids.iter().copied().map(EventId) {
            let key = id.get_key(&TrackingNumber::from_index(event_shipment_index));
            encode_row(
                &mut reply,
                &key,
                &[b"detail", &id.generate_event_detail(RowStyle::Fixed)],
            );
        }
        reply
    }

    fn check_reply(reply: &[u8], previous_lsn: Lsn) -> ReplyResult<Lsn> {
        let traffic = ReadTraffic::new(&LoadOptions::default(), EventId(0)).unwrap();
        let (shipment, mut reader) = (TrackingNumber::from_index(1), ReplyReader::new(reply));
        let mut statistics = Statistics::default();
        traffic.check_reply(
            &(Shape::Scan, shipment),
            previous_lsn,
            &mut reader,
            &mut statistics,
        )
    }

    #[test]
    fn accepts_a_consistent_reply_once_it_is_complete() {
        let reply = encode_reply("2", 1, &[9, 8]);
        for length in 0..reply.len() {
            let result = check_reply(&reply[..length], 7);
            assert_eq!(result, Err(ReplyError::Incomplete), "length={length}");
        }
        assert_eq!(check_reply(&reply, 7), Ok(7));
    }

    #[test]
    fn rejects_wrong_answers() {
        let mut altered_detail = encode_reply("1", 1, &[9]);
        *altered_detail.iter_mut().nth_back(2).unwrap() ^= 1;
        let cases = [
            (encode_reply("2", 1, &[9, 8]), 8, "previous read"),
            (encode_reply("3", 1, &[9, 8]), 0, "contradicts scan_count"),
            (encode_reply("1", 1, &[9, 8]), 0, "contradicts scan_count"),
            (encode_reply("2", 1, &[8, 9]), 0, "not newest first"),
            (encode_reply("2", 1, &[9, 9]), 0, "not newest first"),
            (encode_reply("1", 2, &[9]), 0, "wrong key"),
            (altered_detail, 0, "wrong detail"),
            (b"*2\r\n:7\r\n*2\r\n$-1\r\n*0\r\n".to_vec(), 0, "a row"),
        ];
        for (reply, previous_lsn, expected) in cases {
            let result = check_reply(&reply, previous_lsn);
            let is_expected =
                matches!(result, Err(ReplyError::Unexpected(v)) if v.contains(expected));
            assert!(is_expected, "expected {expected:?}, got {result:?}");
        }
    }
}

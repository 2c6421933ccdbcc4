//! The validity of the node's certificate. Only a client checks it, and only in a handshake, so a
//! cluster whose connections stay open would not notice its end before the next failover.

use std::time::{Duration, SystemTime};

use waybill_net::TlsAcceptor;
use x509_parser::time::ASN1Time;

use crate::health::Severity;

/// A certificate is reported for the last tenth of its lifetime, but for at most this long.
const MAX_WARNING_PERIOD: Duration = Duration::from_secs(30 * 24 * 3600);

/// The period in which every certificate of a chain is valid.
#[derive(Clone, Copy)]
pub struct Validity {
    start_time: SystemTime,
    pub end_time: SystemTime,
}

impl Validity {
    /// Returns `None` if no certificate of the chain can be parsed.
    pub fn read(acceptor: &TlsAcceptor) -> Option<Self> {
        let convert = |time: ASN1Time| {
            SystemTime::UNIX_EPOCH + Duration::from_secs(time.timestamp().max(0) as u64)
        };
        let periods = acceptor.list_certificates().filter_map(|bytes| {
            let (_, certificate) = x509_parser::parse_x509_certificate(bytes).ok()?;
            Some(Self {
                start_time: convert(certificate.validity().not_before),
                end_time: convert(certificate.validity().not_after),
            })
        });
        periods.reduce(|left, right| Self {
            start_time: left.start_time.max(right.start_time),
            end_time: left.end_time.min(right.end_time),
        })
    }

    pub fn find_problem(&self) -> Option<(Severity, String)> {
        let now = SystemTime::now();
        let lifetime = self.end_time.duration_since(self.start_time);
        let warning_period = MAX_WARNING_PERIOD.min(lifetime.unwrap_or_default() / 10);
        let (severity, event, time) = if now > self.end_time {
            (Severity::Failing, "has expired at", self.end_time)
        } else if now < self.start_time {
            (Severity::Failing, "is not valid before", self.start_time)
        } else if now + warning_period > self.end_time {
            (Severity::Degraded, "expires at", self.end_time)
        } else {
            return None;
        };
        let time = humantime::format_rfc3339_seconds(time);
        Some((severity, format!("the TLS certificate {event} {time}")))
    }
}

//! The node's certificate, as its clients see it. Only a client checks it, and only in a handshake,
//! so a cluster whose connections stay open would not notice a fault before the next failover.

use std::path::Path;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use waybill_net::{Authorities, LoadError, TlsAcceptor};
use x509_parser::certificate::X509Certificate;
use x509_parser::time::ASN1Time;

use crate::health::Severity;

/// A certificate is reported for the last tenth of its lifetime, but for at most this long.
const MAX_WARNING_PERIOD: Duration = Duration::from_secs(30 * 24 * 3600);

pub struct Certificate {
    pub acceptor: TlsAcceptor,
    authorities: Authorities,
    /// That of each certificate of the chain that can be parsed, and of its authority.
    validities: Vec<Validity>,
    /// The time from which the whole chain is valid.
    start_time: Option<SystemTime>,
    /// Each `INFO` needs it, and the advertised address never changes.
    refusal: OnceLock<Option<String>>,
}

#[derive(Clone, Copy)]
struct Validity {
    description: &'static str,
    start_time: SystemTime,
    end_time: SystemTime,
}

impl Certificate {
    pub fn load(
        certificate_file: &Path,
        key_file: &Path,
        ca_file: &Path,
    ) -> Result<Self, LoadError> {
        let (acceptor, authorities) = (
            TlsAcceptor::load(certificate_file, key_file)?,
            Authorities::load(ca_file)?,
        );
        let chain: Vec<_> = acceptor
            .list_certificates()
            .filter_map(parse_certificate)
            .collect();
        let mut validities: Vec<_> = (chain.iter())
            .map(|link| Validity::read(link, "the TLS certificate"))
            .collect();
        let start_time = validities.iter().map(|validity| validity.start_time).max();
        // rustls ignores the dates of an authority, but OpenSSL does not. A renewed one has the same name.
        let issuers = (authorities
            .list_certificates()
            .filter_map(parse_certificate))
        .filter(|authority| {
            chain
                .iter()
                .any(|link| link.issuer() == authority.subject())
        })
        .map(|authority| Validity::read(&authority, "the authority of the TLS certificate"));
        let now = SystemTime::now();
        validities.extend(issuers.max_by_key(|issuer| (issuer.start_time <= now, issuer.end_time)));
        Ok(Self {
            acceptor,
            authorities,
            validities,
            start_time,
            refusal: OnceLock::new(),
        })
    }

    pub fn get_expiry_time(&self) -> Option<SystemTime> {
        self.validities
            .iter()
            .map(|validity| validity.end_time)
            .min()
    }

    /// Returns the most severe problem with the dates of the chain.
    pub fn find_date_problem(&self) -> Option<(Severity, String)> {
        let problems = self
            .validities
            .iter()
            .rev()
            .filter_map(Validity::find_problem);
        problems.max_by_key(|(severity, _)| *severity)
    }

    /// Returns why other nodes with the same authorities refuse the chain at `address`, apart from its dates.
    pub fn find_trust_problem(&self, address: &str) -> Option<String> {
        let verify = || {
            self.acceptor
                .find_refusal(&self.authorities, address, self.start_time?)
        };
        let reason = self.refusal.get_or_init(verify).as_ref()?;
        Some(format!(
            "nodes that trust --tls-ca refuse the TLS certificate for {address}: {reason}"
        ))
    }

    /// Returns the problems for which a handshake fails now.
    pub fn list_failures(&self, address: &str) -> [Option<String>; 2] {
        let date_problem = self
            .find_date_problem()
            .filter(|(severity, _)| *severity == Severity::Failing);
        [
            date_problem.map(|(_, reason)| reason),
            self.find_trust_problem(address),
        ]
    }
}

fn parse_certificate(bytes: &[u8]) -> Option<X509Certificate<'_>> {
    Some(x509_parser::parse_x509_certificate(bytes).ok()?.1)
}

impl Validity {
    fn read(certificate: &X509Certificate<'_>, description: &'static str) -> Self {
        let convert = |time: ASN1Time| {
            SystemTime::UNIX_EPOCH + Duration::from_secs(time.timestamp().max(0) as u64)
        };
        Self {
            description,
            start_time: convert(certificate.validity().not_before),
            end_time: convert(certificate.validity().not_after),
        }
    }

    fn find_problem(&self) -> Option<(Severity, String)> {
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
        Some((severity, format!("{} {event} {time}", self.description)))
    }
}

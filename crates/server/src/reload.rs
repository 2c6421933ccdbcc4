//! Reloads all credentials and the settings at SIGHUP or `CONFIG RELOAD`, and the TLS files when they change.
//!
//! Files are accessed on other threads, because a named pipe or a hung mount must block neither the
//! listener nor the shutdown of its runtime.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{Notify, oneshot};
use waybill_net::{Connector, WatchedFile, create_timeout_error};

use crate::context::ServerContext;
use crate::security::Security;
use crate::settings::{ReloadReport, apply_options};
use crate::{SecurityOptions, ServeOptions};

const WARNING_INTERVAL: Duration = Duration::from_secs(3600);
const RELOAD_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A certificate that is not valid yet becomes so without a change of its file.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

pub struct Reloader {
    hangup: Signal,
    tls_change: Arc<Notify>,
}

impl Reloader {
    /// Must precede the first [`Security::load`], so that no change is missed.
    pub fn start(options: &SecurityOptions) -> io::Result<Self> {
        let paths = [&options.tls_cert, &options.tls_key, &options.tls_ca];
        let mut files: Vec<_> = paths.into_iter().flatten().map(WatchedFile::new).collect();
        let has_files = !files.is_empty();
        let mut take_change =
            move || (files.iter_mut().filter_map(WatchedFile::take_change)).count() > 0;
        take_change();
        let tls_change = Arc::new(Notify::new());
        let notifier = tls_change.clone();
        let watch_files = move || {
            let mut was_changing = false;
            loop {
                std::thread::sleep(POLL_INTERVAL);
                // The certificate and its key are replaced one after the other.
                let is_changing = take_change();
                if std::mem::replace(&mut was_changing, is_changing) && !is_changing {
                    notifier.notify_one();
                }
            }
        };
        if has_files {
            std::thread::Builder::new()
                .name("tls-files".into())
                .spawn(watch_files)?;
        }
        let hangup = signal(SignalKind::hangup())?;
        Ok(Self { hangup, tls_change })
    }

    /// Also warns of an expiry.
    pub async fn serve_reloads(
        mut self,
        context: &ServerContext,
        connector: &Connector,
        reload_options: fn() -> Result<ServeOptions, String>,
    ) -> Infallible {
        let mut has_refused_files = false;
        loop {
            let certificate = context.get_security().certificate.clone();
            if let Some((_, problem)) =
                certificate.and_then(|certificate| certificate.find_date_problem())
            {
                tracing::warn!("{problem}; replace it");
            }
            let is_requested = tokio::select! {
                _ = self.hangup.recv() => true,
                () = context.reload_requests.arrival.notified() => true,
                () = self.tls_change.notified() => false,
                () = tokio::time::sleep(RETRY_INTERVAL), if has_refused_files => false,
                () = tokio::time::sleep(WARNING_INTERVAL) => continue,
            };
            // A later request needs a later read of the files.
            let senders = is_requested.then(|| context.reload_requests.take_senders());
            let result = reload_credentials(context, connector, is_requested).await;
            if result.is_ok() || !is_requested {
                has_refused_files = result.is_err();
            }
            let subject = if is_requested {
                "passwords and certificates"
            } else {
                "TLS files"
            };
            match &result {
                Ok(()) => tracing::info!("{subject} reloaded"),
                Err(error) => tracing::error!(%error, "keeping the old {subject}"),
            }
            if let Some(senders) = senders {
                let result = result.map_err(|error| format!("keeping the old {subject}: {error}"));
                let result = result.and(reload_settings(context, reload_options).await);
                senders
                    .into_iter()
                    .for_each(|sender| drop(sender.send(result.clone())));
            }
        }
    }
}

type ReplySender = oneshot::Sender<Result<ReloadReport, String>>;

/// The connections that wait for the outcome of a `CONFIG RELOAD`.
#[derive(Default)]
pub struct ReloadRequests {
    senders: Mutex<Vec<ReplySender>>,
    arrival: Notify,
}

impl ReloadRequests {
    pub fn push(&self, sender: ReplySender) {
        self.senders.lock().push(sender);
        self.arrival.notify_one();
    }

    fn take_senders(&self) -> Vec<ReplySender> {
        std::mem::take(&mut self.senders.lock())
    }
}

async fn read_files<T: Send + 'static>(
    read: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Box<dyn std::error::Error>> {
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new().spawn(move || drop(sender.send(read())))?;
    let result = tokio::time::timeout(RELOAD_TIMEOUT, receiver).await;
    Ok(result.map_err(|_| create_timeout_error("reading the files", RELOAD_TIMEOUT))??)
}

async fn reload_settings(
    context: &ServerContext,
    reload_options: fn() -> Result<ServeOptions, String>,
) -> Result<ReloadReport, String> {
    let result = read_files(reload_options).await;
    let options = (result.unwrap_or_else(|error| Err(error.to_string())))
        .map_err(|error| format!("keeping the old settings: {error}"))
        .inspect_err(|message| tracing::error!("{message}"))?;
    let report = apply_options(context, &options);
    tracing::info!(
        applied = report.applied_names.join(","),
        "settings reloaded"
    );
    if !report.pending_names.is_empty() {
        let names = report.pending_names.join(", ");
        tracing::warn!("these settings change only with a restart: {names}");
    }
    Ok(report)
}

async fn reload_credentials(
    context: &ServerContext,
    connector: &Connector,
    includes_passwords: bool,
) -> Result<(), Box<dyn std::error::Error>> {
    let (options, previous) = (context.options.security.clone(), context.get_security());
    let old_certificate = previous.certificate.clone();
    let load = move || match includes_passwords {
        true => Security::load(&options, Some(&previous)),
        false => previous.reload_tls_files(&options),
    };
    let (security, new_connector) = read_files(load).await??;
    if let Some((old, new)) = old_certificate.as_ref().zip(security.certificate.as_ref()) {
        let [old_failures, new_failures] = [old, new]
            .map(|certificate| certificate.list_failures(context.get_advertised_address()));
        // Whatever replaces an expired certificate is no worse.
        let is_expired = old_failures[0].is_some();
        let mut failures = std::iter::zip(old_failures, new_failures);
        if let Some(failure) =
            failures.find_map(|(old, new)| new.filter(|_| old.is_none() && !is_expired))
        {
            return Err(failure.into());
        }
    }
    connector.replace_credentials(&new_connector);
    context.replace_security(security);
    Ok(())
}

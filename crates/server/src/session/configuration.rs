//! `CONFIG GET` and `CONFIG RELOAD`.

use tokio::sync::oneshot;
use waybill_protocol::{Arguments, Error};

use super::{Failure, Session};
use crate::pattern::matches_pattern;
use crate::settings::list_effective_settings;

impl Session<'_> {
    pub(super) fn list_settings(&mut self, patterns: Arguments<'_>) {
        let mut settings = list_effective_settings(self.context);
        let patterns = Vec::from_iter(patterns.map(<[u8]>::to_ascii_lowercase));
        settings.retain(|name, _| (patterns.iter()).any(|pattern| matches_pattern(pattern, name)));
        let mut writer = self.get_writer();
        writer.begin_map(settings.len());
        for (name, text) in settings {
            writer.write_bytes(name.as_bytes());
            writer.write_bytes(text.as_bytes());
        }
    }

    pub(super) async fn reload_settings(&mut self) -> Result<(), Failure> {
        let (sender, receiver) = oneshot::channel();
        self.context.reload_requests.push(sender);
        let result = self.transport.wait_for(receiver).await?;
        let report = result.unwrap_or_else(|_| Err("the node is stopping".to_owned()));
        let report = report.map_err(Error::invalid)?;
        let mut writer = self.get_writer();
        writer.begin_map(2);
        for (key, names) in [
            ("applied", report.applied_names),
            ("needs_restart", report.pending_names),
        ] {
            writer.write_bytes(key.as_bytes());
            writer.begin_array(names.len());
            (names.iter()).for_each(|name| writer.write_bytes(name.as_bytes()));
        }
        Ok(())
    }
}

//! Work on a dedicated thread, whose result an asynchronous caller awaits.

use anyhow::{Context, Result};
use tokio::sync::oneshot;

pub(crate) struct BackgroundThread<T>(oneshot::Receiver<Result<T>>);

impl<T: Send + 'static> BackgroundThread<T> {
    pub fn spawn(name: &str, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<Self> {
        let (sender, receiver) = oneshot::channel();
        let builder = std::thread::Builder::new().name(name.to_owned());
        let result = builder.spawn(move || sender.send(work()).is_ok());
        result.with_context(|| format!("cannot start thread {name}"))?;
        Ok(Self(receiver))
    }

    /// Runs `work` on a runtime of its own, where no other work can delay it.
    pub fn spawn_async(
        name: &str,
        work: impl AsyncFnOnce() -> Result<T> + Send + 'static,
    ) -> Result<Self> {
        Self::spawn(name, || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder.enable_all().build()?.block_on(work())
        })
    }

    /// Waits for the result. Must not be called again after it has returned.
    pub async fn join(&mut self) -> Result<T> {
        (&mut self.0).await.context("a generator thread panicked")?
    }
}

//! Tells the holder of a resource whether other tasks wait for it.

use std::sync::Arc;

#[derive(Default)]
pub struct WaiterCount(Arc<()>);

impl WaiterCount {
    /// Counts one waiter until `future` completes or is dropped.
    pub async fn count_wait<T>(&self, future: impl Future<Output = T>) -> T {
        let _waiter = self.0.clone();
        future.await
    }

    pub fn has_waiters(&self) -> bool {
        self.get_count() > 0
    }

    pub fn get_count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

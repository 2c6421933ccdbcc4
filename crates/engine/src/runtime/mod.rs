//! Runs the stages on threads, and decides when they run.

pub(crate) mod overlap;
pub(crate) mod policy;
pub(crate) mod scheduling;
pub(crate) mod signal;
pub(crate) mod workers;

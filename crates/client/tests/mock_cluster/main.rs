//! The client's reaction to failures, against nodes that follow a script.

mod mock;
mod resend;
mod routing;

//! Queries on a primary that runs only the steps that a test asks for.

#[expect(dead_code, reason = "the engine's tests use the rest")]
#[path = "../../../engine/tests/engine/harness.rs"]
mod harness;
mod indexes;
mod pages;
mod reader;
mod unique_indexes;

//! Searches the scenarios of the model.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;
use clap::builder::PossibleValuesParser;
use waybill_failover_model::{SAFE_SCENARIOS, Scenario, UNSAFE_SCENARIOS, explore_states};

/// Searches all states of the failover protocol within the bounds of each scenario. The exit status
/// is 1 if a safe scenario violates an invariant, or if an unsafe one does not.
#[derive(Parser)]
struct Options {
    /// The scenarios to search. The default is all, which needs about 6 GB of memory.
    #[arg(value_parser = create_name_parser())]
    names: Vec<String>,
    /// The number of threads.
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
}

fn create_name_parser() -> PossibleValuesParser {
    let scenarios = UNSAFE_SCENARIOS.iter().chain(SAFE_SCENARIOS);
    PossibleValuesParser::new(scenarios.map(|scenario| &*scenario.format_name().leak()))
}

/// Returns whether the search had the expected result.
fn check_scenario(scenario: &Scenario, expects_violation: bool, thread_count: usize) -> bool {
    let outcome = explore_states(scenario, thread_count);
    let is_expected = match expects_violation {
        true => outcome.violation.is_some(),
        false => outcome.is_safe(),
    };
    let (invariant, trace) = outcome.violation.unwrap_or(("none", String::new()));
    print!(
        "{} {}: state_count={} goal_count={} depth={} violation={invariant}\n{trace}",
        if is_expected { "ok" } else { "FAILED" },
        scenario.format_name(),
        outcome.state_count,
        outcome.goal_count,
        outcome.depth,
    );
    is_expected
}

fn main() -> ExitCode {
    let Options { names, threads } = Options::parse();
    let mut is_expected = true;
    for (scenarios, expects_violation) in [(UNSAFE_SCENARIOS, true), (SAFE_SCENARIOS, false)] {
        for scenario in scenarios {
            if names.is_empty() || names.contains(&scenario.format_name()) {
                is_expected &= check_scenario(scenario, expects_violation, threads.get());
            }
        }
    }
    ExitCode::from(u8::from(!is_expected))
}

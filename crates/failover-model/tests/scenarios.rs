//! The quick share of the model. The binary also searches the large scenarios.

use waybill_failover_model::{SAFE_SCENARIOS, UNSAFE_SCENARIOS, explore_states};

const THREAD_COUNT: usize = 2;

/// Each has fewer than two million states.
const SMALL_SCENARIO_NAMES: [&str; 11] = [
    "asynchronous-pair",
    "asynchronous-rollback",
    "forced-asynchronous-pair",
    "forced-long-tail",
    "named-follower",
    "reads",
    "reads-after-forced",
    "reads-during-admission",
    "reads-during-opt-out",
    "synchronous-pair",
    "three-voters",
];

#[test]
fn small_scenarios_violate_no_invariant() {
    for name in SMALL_SCENARIO_NAMES {
        let scenario = SAFE_SCENARIOS.iter().find(|it| it.format_name() == name);
        let outcome = explore_states(scenario.unwrap(), THREAD_COUNT);
        if let Some((invariant, trace)) = &outcome.violation {
            panic!("{name}: {invariant}\n{trace}");
        }
        assert!(outcome.is_safe(), "{name}: {outcome:?}");
    }
}

#[test]
fn each_removed_rule_and_each_undetectable_fault_has_a_counterexample() {
    for scenario in UNSAFE_SCENARIOS {
        let outcome = explore_states(scenario, THREAD_COUNT);
        let name = scenario.format_name();
        assert!(outcome.violation.is_some(), "{name}: {outcome:?}");
    }
}

//! The quick share of the model. The binary also searches the large scenarios.

use waybill_failover_model::{SAFE_SCENARIOS, UNSAFE_SCENARIOS, explore_states};

const THREAD_COUNT: usize = 2;

/// Each has fewer than two million states.
const SMALL_SCENARIO_NAMES: [&str; 12] = [
    "asynchronous-pair",
    "asynchronous-rollback",
    "forced-after-clone",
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

fn assert_scenario_is_safe(name: &str) {
    let scenario = SAFE_SCENARIOS.iter().find(|it| it.format_name() == name);
    let outcome = explore_states(scenario.unwrap(), THREAD_COUNT);
    if let Some((invariant, trace)) = &outcome.violation {
        panic!("{name}: {invariant}\n{trace}");
    }
    assert!(outcome.is_safe(), "{name}: {outcome:?}");
}

#[test]
fn small_scenarios_violate_no_invariant() {
    SMALL_SCENARIO_NAMES
        .into_iter()
        .for_each(assert_scenario_is_safe);
}

#[test]
fn clone_during_the_rise_of_k_violates_no_invariant() {
    assert_scenario_is_safe("growth");
}

#[test]
fn early_shipping_violates_no_invariant() {
    assert_scenario_is_safe("early-shipping");
    assert_scenario_is_safe("early-shipping-and-opt-out");
}

#[test]
fn early_shipping_before_a_forced_promotion_violates_no_invariant() {
    assert_scenario_is_safe("early-shipping-and-forced");
}

#[test]
fn each_removed_rule_and_each_undetectable_fault_has_a_counterexample() {
    for scenario in UNSAFE_SCENARIOS {
        let outcome = explore_states(scenario, THREAD_COUNT);
        let name = scenario.format_name();
        assert!(outcome.violation.is_some(), "{name}: {outcome:?}");
    }
}

//! Runs independent cases on several threads.

use std::cell::RefCell;
use std::fmt::Debug;
use std::sync::Once;

use parking_lot::Mutex;

use crate::faults::{FaultInjector, choose_disk_fault};
use crate::violation::ensure;
use crate::{Cluster, Counters, Report, Result, Settings, Violation};

thread_local! {
    static CURRENT_CASE: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// A violation with the case that reproduces it.
#[derive(Clone, Debug, thiserror::Error)]
#[error("case {case}: {violation}")]
pub struct Failure {
    /// The seed, or the parameters of a sweep.
    pub case: String,
    /// The failed check.
    pub violation: Violation,
}

/// Runs a cluster under random faults, lets it converge, and finally damages a disk.
pub fn run_seed(settings: Settings) -> Result<Report> {
    let mut cluster = Cluster::new(settings);
    run_faults(&mut cluster)?;
    Ok(cluster.get_report().clone())
}

/// As [`run_seed`], and checks that a second run has the same result. That run has a new thread,
/// with other addresses, other keys for its hash maps and empty thread-local buffers.
pub fn run_seed_twice(settings: Settings) -> Result<Report> {
    let first = run_seed(settings.clone())?;
    let thread = std::thread::spawn(|| run_seed(settings));
    let second = thread.join().expect("the second run has panicked")?;
    ensure!(
        first == second,
        Determinism,
        "the first run had {first:?}, and the second {second:?}"
    );
    Ok(first)
}

fn run_faults(cluster: &mut Cluster) -> Result {
    for index in 0..cluster.machines.len() {
        while cluster.world.choose_one_in(2) {
            let fault = choose_disk_fault(&mut cluster.world);
            cluster.plan_faults(index, [fault]);
        }
    }
    let mut injector = FaultInjector::new(cluster);
    if cluster.world.settings.has_table_damage {
        return injector.run_with_table_damage(cluster);
    }
    let has_old_disks = cluster.world.settings.has_old_disks;
    if has_old_disks {
        // The rollback of a disk that was saved before the first follower is undetectable.
        cluster.check_liveness()?;
    }
    for _ in 0..cluster.world.settings.fault_count {
        injector.run_until_fault(cluster)?;
        if has_old_disks {
            injector.run_until_fault(cluster)?;
            injector.run_old_disk_scenario(cluster)?;
        }
    }
    if cluster.world.settings.targets_transitions && !has_old_disks {
        injector.restore_backups(cluster)?;
    }
    cluster.check_recovery()?;
    if !cluster.world.settings.has_failover {
        injector.run_with_stored_damage(cluster)?;
    }
    Ok(())
}

/// Runs each of `cases` on one of `thread_count` threads, until the first failure. Returns the sum
/// of their counters.
pub fn run_cases<C: Debug>(
    cases: impl IntoIterator<Item = C, IntoIter: Send>,
    thread_count: usize,
    run_case: impl Fn(C) -> Result<Counters> + Sync,
) -> Result<Counters, Failure> {
    install_panic_hook();
    let (cases, total) = (
        Mutex::new(cases.into_iter()),
        Mutex::new(Ok(Counters::default())),
    );
    let take_case = || total.lock().is_ok().then(|| cases.lock().next()).flatten();
    let run_thread = || {
        while let Some(case) = take_case() {
            let name = format!("{case:?}");
            CURRENT_CASE.set(Some(name.clone()));
            match (run_case(case), &mut *total.lock()) {
                (Ok(counters), Ok(total)) => total.merge(&counters),
                (Err(violation), total @ Ok(_)) => {
                    *total = Err(Failure {
                        case: name,
                        violation,
                    })
                }
                (_, Err(_)) => {}
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_thread))));
    total.into_inner()
}

/// Names the case when an assertion of the production code fails, also if panics abort.
fn install_panic_hook() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            previous_hook(info);
            if let Some(case) = CURRENT_CASE.take() {
                eprintln!("case {case}: the simulation panicked");
            }
        }));
    });
}

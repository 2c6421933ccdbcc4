//! The fixed order of the steps in one tick. In the turn of a machine, its requests reach the other
//! machines and their answers return.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use waybill_cluster_driver::{Environment, Network, NodeDriver, Socket};
use waybill_replication::NodeError;

use crate::machine::{Machine, run_stages};

/// Runs the turn of the machine at `index`. After an error, its process has exited.
pub fn run_turn(
    machines: &mut [Machine],
    network: &mut Network,
    index: usize,
) -> Result<(), NodeError> {
    let machine = &machines[index];
    let Some(node) = machine.get_node().filter(|_| !machine.is_frozen).cloned() else {
        return Ok(());
    };
    if !machine.is_supervisor_stalled {
        run_supervisor(machines, network, index)?;
    }
    if let Some(database) = node.get_database()
        && !machines[index].is_log_stalled
    {
        run_stages(&database);
        if let Some(error) = database.subscribe_failure().borrow().clone() {
            return Err(error.into());
        }
    }
    Ok(())
}

fn run_supervisor(
    machines: &mut [Machine],
    network: &mut Network,
    index: usize,
) -> Result<(), NodeError> {
    let machine = &mut machines[index];
    let process = machine.process.as_mut().unwrap();
    if !machine.holds_jobs {
        process.run_job(|job_count| job_count - 1);
        process.finish_job();
    }
    let max_bytes = poll_supervisor(machines, network, index)?;
    run_in_process(machines, network, index, |process, environment| {
        process.send_calls(environment);
        process.send_stream(environment);
    });
    let peer_index = (machines[index].process.as_ref())
        .and_then(|process| Some(process.get_stream()?.get_peer_index()));
    run_senders(machines, network, |socket| socket.get_peer_index() == index);

    let is_silent = machines[index].link.is_silent;
    let byte_count = run_in_process(machines, network, index, |process, environment| {
        process.advance_calls(environment);
        let count_bytes = |it: &NodeDriver| it.get_stream().map_or(0, Socket::get_received_bytes);
        let initial_count = count_bytes(process);
        if !is_silent && process.get_stream().is_some_and(Socket::has_input) {
            process.receive_stream(max_bytes, environment);
        }
        count_bytes(process) - initial_count
    });
    let is_peer_running = peer_index.is_some_and(|index| !machines[index].is_frozen);
    let Machine { process, link, .. } = &mut machines[index];
    if let Some(stream) = process.as_ref().unwrap().get_stream()
        && is_peer_running
    {
        link.record_delivery(stream, byte_count);
    }
    poll_supervisor(machines, network, index)?;
    if !is_silent {
        run_in_process(machines, network, index, |process, environment| {
            process.receive_stream(0, environment)
        });
    }
    finish_closed_connections(machines, network);
    Ok(())
}

/// Returns the limit on the bytes from the upstream in this tick.
fn poll_supervisor(
    machines: &mut [Machine],
    network: &mut Network,
    index: usize,
) -> Result<usize, NodeError> {
    // The poll can send on the stream as it closes that, and open another.
    prepare_stream(&machines[index]);
    run_in_process(machines, network, index, NodeDriver::poll_supervisor)?;
    Ok(prepare_stream(&machines[index]))
}

fn prepare_stream(machine: &Machine) -> usize {
    let process = machine.process.as_ref().unwrap();
    (process.get_stream()).map_or(0, |it| {
        machine.link.prepare_stream(it, process.can_receive())
    })
}

/// Lets the senders of closed connections read their last bytes, and then drops them.
pub fn finish_closed_connections(machines: &mut [Machine], network: &mut Network) {
    for _ in 0..2 {
        run_senders(machines, network, Socket::is_input_closed);
    }
}

fn run_senders(
    machines: &mut [Machine],
    network: &mut Network,
    is_selected: impl Fn(&Socket) -> bool,
) {
    for machine in machines.iter_mut().filter(|machine| !machine.is_frozen) {
        if let Some(process) = &mut machine.process {
            let environment = &mut Environment {
                network,
                random: &mut SmallRng::seed_from_u64(0),
                resolve_address: &|_| unreachable!("a sender opens no connection"),
            };
            process.run_senders(environment, |socket, _| is_selected(socket));
            process.flush_senders(environment, &is_selected);
        }
    }
}

/// Runs `step` in the process of the machine at `index`.
pub fn run_in_process<T>(
    machines: &mut [Machine],
    network: &mut Network,
    index: usize,
    step: impl FnOnce(&mut NodeDriver, &mut Environment<'_>) -> T,
) -> T {
    let mut process = machines[index].process.take().unwrap();
    let resolve_address = |address: &str| {
        let has_address = |machine: &Machine| machine.options.advertise_address == address;
        (machines.iter().position(has_address))
            .filter(|&other| other == index || machines[other].process.is_some())
            .filter(|&other| machines[other].is_listening && !machines[index].link.is_silent)
            .ok_or_else(|| machines[index].get_connect_error())
    };
    let environment = &mut Environment {
        network,
        random: &mut SmallRng::seed_from_u64(0),
        resolve_address: &resolve_address,
    };
    let output = step(&mut process, environment);
    machines[index].process = Some(process);
    output
}

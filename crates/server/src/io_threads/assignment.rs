//! Assigns connections to the active I/O threads.
//!
//! Moving a connection costs as much as several requests, so a change of the number of active threads
//! moves only the connections of the thread that starts or stops.

/// The assignment repeats after this many connections for each thread.
const ROW_COUNT: usize = 64;

/// For each number of active threads, from all down to one, the thread of each client id.
pub struct Assignments(Vec<Vec<usize>>);

impl Assignments {
    pub fn new(thread_count: usize) -> Self {
        let mut threads = Vec::from_iter((0..thread_count).cycle().take(ROW_COUNT * thread_count));
        let mut assignments = vec![threads.clone()];
        for stopped_index in (1..thread_count).rev() {
            // Balancing after each row spreads any range of consecutive ids evenly.
            let mut counts = vec![0; stopped_index + 1];
            for row in threads.chunks_mut(thread_count) {
                row.iter().for_each(|&index| counts[index] += 1);
                for index in row.iter_mut().filter(|index| **index == stopped_index) {
                    let least_used = (0..stopped_index).min_by_key(|&other| counts[other]);
                    *index = least_used.expect("one thread stays active");
                    counts[*index] += 1;
                }
            }
            assignments.push(threads.clone());
        }
        Self(assignments)
    }

    /// Returns an index below `active_count`.
    #[inline]
    pub fn get_thread_index(&self, client_id: u64, active_count: usize) -> usize {
        let threads = &self.0[self.0.len() - active_count];
        threads[client_id as usize % threads.len()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_ids_are_spread_evenly_and_move_only_to_a_new_thread() {
        let assignments = Assignments::new(8);
        for ids in [1..17, 500..564, 7..307, 1000..4000] {
            for active_count in 1..=8 {
                let mut counts = vec![0usize; active_count];
                for id in ids.clone() {
                    let index = assignments.get_thread_index(id, active_count);
                    counts[index] += 1;
                    if index < active_count - 1 {
                        assert_eq!(assignments.get_thread_index(id, active_count - 1), index);
                    }
                }
                let mean = ids.clone().count() / active_count;
                let is_even = |count: &usize| count.abs_diff(mean) <= 2 + mean / 100;
                assert!(counts.iter().all(is_even), "ids={ids:?} counts={counts:?}");
            }
        }
    }
}

# A Rust client that outlived its runtime waited forever

**Found by.** An independent tester (a model), by reading.

**Symptom.** A request on a second runtime never ended if the first had been dropped during a probe.

**Cause.** The probe stayed marked as pending, so none started again.

**Fix.** A guard fails the probe when its task is dropped.

**Test.** `client_outlives_the_runtime_of_a_pending_probe`.

**Cost.** None known.

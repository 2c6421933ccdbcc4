# Wrong passwords on the HTTP port were not counted

**Found by** an independent tester (a model).

**Symptom.** 0 of 200 guesses appeared in `waybill_errors_total{code="WRONGPASS"}`, so `WaybillWrongPasswords` never fired.

**Cause.** Only the writer of RESP errors counted.

**Fix.** A refused request counts if it has an `Authorization` header. A browser's first request has none.

**Test.** `monitoring::secured_node_needs_https_and_a_password_except_for_probes`.

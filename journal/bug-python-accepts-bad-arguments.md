# Python accepted three arguments that it could not honour

**Found by.** An independent tester (a model), by reading.

**Symptom.** A NumPy integer as a key became its raw bytes. `update` and `merge` set a required field to null, after
which the row could not be read. `ssl_ca_certs` without `ssl=True` sent the password in plain text.

**Cause.** Any buffer counted as bytes, only `put` checked for `None`, and redis-py ignores unused options.

**Fix.** Each raises `TypeError` or `ValueError` before anything is sent.

**Test.** `test_key_of_another_type_is_refused`, `test_none_in_a_required_field_is_refused`,
`test_trusted_certificates_without_tls_are_refused`.

**Cost.** To null a column, its field must allow `None`.

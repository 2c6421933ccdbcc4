# A piped password prevented the renewal of the certificate

**Found by** an independent tester (a model), from reading.

**Symptom.** With `--admin-password-file <(command)`, every SIGHUP failed, and the node kept its old certificate.

**Cause.** A reload replaces everything or nothing, and the drained pipe held no password.

**Fix.** A pipe that has delivered passwords and is empty at a reload keeps them. An empty regular file is still an error.

**Test.** `tls::hangup_renews_the_certificate_and_keeps_the_password_of_a_drained_pipe`.

**Cost.** The node keeps piped passwords in memory, and not only their digests.

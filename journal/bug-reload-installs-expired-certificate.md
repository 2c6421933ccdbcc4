# SIGHUP replaced a valid certificate with an expired one

**Found by** an independent tester (a model).

**Symptom.** After a reload of an old file, every new connection failed.

**Cause.** The reload checked only that the files parse.

**Fix.** It is refused if the new certificate is expired or not yet valid while the current one is valid. With an expired current one, passwords can still be reloaded.

The certificate is not verified against `--tls-ca`: that file says whom this node trusts, not who trusts it.

**Test.** `tls::hangup_reloads_certificates_and_passwords_and_reports_an_expiry`. It had asserted the wrong behavior, and reaches the report of an expiry through a restart instead.

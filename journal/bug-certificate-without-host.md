# A process with an unusable certificate is ready

**Found by** a tester of the operator's guards. A node restarted with a certificate that lacked its host. It passed
`/readyz`, and `status` listed its replicas as serving, although no router could connect. A rolling renewal that
waited for each check ended in a full outage.

**Cause.** A process only loaded its certificate. Its own connections, to etcd and the leader, present it as a client,
where no host is compared, so everything that decides readiness worked.

**Fix.** At its start, a process runs a mutual TLS handshake with itself in memory, with its advertised host as the
expected name, and exits if that fails. One handshake covers the host, both usages, the dates and the authority, with
the contexts that real connections use. Checking the fields one by one would have been a second implementation.

A new authority stalled the chart's renewal because a restarted pod and the others then trust different ones. `--tls-ca`
already took several authorities, so the manual now has the three restarts, and a test runs them.

**Not covered.** A host that the certificate names but that does not reach the process, as with a wrong DNS record.

**Tests.** `tests/test_certificate_renewal.py`.

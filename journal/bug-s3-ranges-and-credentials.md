# S3: a wrong range crashed `build`, and credentials stalled takedowns (O6)

**Found by** a tester of release 0.2.0. A 206 response with another range crashed a build, a hung `credential_process`
blocked takedowns and shutdown, and profile settings were ignored.

**Causes.** The response's length was trusted, and callers waited for the renewal of credentials.

**Fix.** The range is checked. A renewal has its own thread and a timeout. [No library](s3-store.md) that the release
can carry replaces the chain.

**Cost.** `credential_process` needs `timeout(1)`.

**Tests.** `S3StoreTest.DeliversExactlyTheRequestedRange`, `CredentialCacheTest` and `tests/test_s3_credentials.py`.

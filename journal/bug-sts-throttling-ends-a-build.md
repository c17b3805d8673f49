# STS's throttling ends a build

**Found by** a tester of the connectors, by reading. STS throttles with HTTP 400 and one of several codes.

**Cause.** Only the code `Throttling` counted as transient, so `ThrottlingException` and `RequestLimitExceeded` were
reported as a lack of permission.

**Fix.** All three are retried within `--retry-period`.

**Test.** `test_build_outlasts_a_temporary_error_of_the_issuer`, against a mock.

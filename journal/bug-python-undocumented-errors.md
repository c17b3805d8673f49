# Python raised undocumented errors for malformed arguments

A lead of a tester of the clients. Passing each of 30 malformed values to each parameter of the clients, `build_version`
and `get_default_shards` gave `OverflowError` (`retain_s=math.inf`), `AttributeError` (a list as `attributes`, a number as
`token`) and others. `observe_epoch` accepted a float, which no later request could hold.

**Cause.** These arguments were used without a check.

**Fix.** Durations and unsigned integers each have one conversion, which raises `TypeError` or `ValueError`. An unreadable
`tls_ca` still raises `OSError`.

**Cost.** `get_default_shards` refuses a floating-point `shard_count`.

**Test.** `test_malformed_scalar_raises_a_documented_error_before_any_call`.

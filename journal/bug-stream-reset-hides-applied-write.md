# An applied write was reported as failed after a stream reset

**Found by** a tester of the clients, with a proxy that replaced the response with `RST_STREAM`.

**Cause.** gRPC maps a reset to `INTERNAL`, `CANCELLED` or `RESOURCE_EXHAUSTED`. The C++ client retried none of them, and both clients took the last for a
router's refusal, which says that nothing was applied.

**Fix.** Both clients retry these, and say that the write may have been applied if the timeout ends first. Only gRPC's message tells a reset from a refusal.

**Test.** `test_write_whose_response_is_lost_in_a_stream_reset_is_retried`.

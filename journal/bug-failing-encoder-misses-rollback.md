# `encode_and_search` never saw the rollback of a version whose encoder failed

**Found by** a tester of the clients. The new encoder raised or returned NaN, the operator rolled back, and every running
client kept failing until its restart. Another tester showed the same for a version whose searches time out: 650 of 650
calls failed after the rollback.

**Cause.** The client kept its versions until an answer or a refusal of the space showed a newer epoch. A call with a
failing encoder gets neither.

**Fix.** Any error of the encoder or the search drops the cached versions, so the next call asks for them.

**Cost.** One `GetEpoch` after each such call.

**Tests.** `test_client_with_a_failing_encoder_follows_the_rollback` and `test_client_whose_searches_fail_follows_the_rollback`.

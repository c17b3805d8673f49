# `encode_and_search` never saw the rollback of a version whose encoder failed

**Found by** a tester of the clients. The new encoder raised or returned NaN, the operator rolled back, and every running
client kept failing until its restart.

**Cause.** The client kept its versions until an answer or a refusal of the space showed a newer epoch. A call with a
failing encoder gets neither.

**Fix.** An error of the encoder, and `INVALID_ARGUMENT`, drop the cached versions, so the next call asks for them.

**Cost.** One `GetEpoch` after each such call.

**Test.** `test_client_with_a_failing_encoder_follows_the_rollback` in `tests/test_python_epochs.py`.

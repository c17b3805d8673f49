# A failed hedge ended the running attempt of `encode_and_search`

**Found by** a tester of the clients. With one router down and the other answering after a third of the timeout, every
call failed, while `search` succeeded.

**Cause.** The fix for [withdrawn spaces](bug-encode-and-search-retries.md) restarted the search at any `UNAVAILABLE`,
also that of a refused connection.

**Fix.** That code restarts it only if no other attempt is running.

**Cost.** A call whose space has been staged again, and whose other attempt is on a paused router, times out once.

**Test.** `test_failed_hedge_does_not_end_the_running_attempt` in `tests/test_python_epochs.py`.

# `encode_and_search` kept a withdrawn space, and Python duplicated calls under overload

Found by testers of the pipeline and of the clients. After a rollback and a new hold of the withdrawn space, every
`encode_and_search` failed. A call with a timeout of 0.1 s took seconds. Under overload the routers got 60% more queries.

**Causes.** The cached epoch was read again only after `FAILED_PRECONDITION`, but a staged space gives `UNAVAILABLE`.
`GetEpoch` used the client's default timeout. An attempt that was late by a third of the timeout was repeated without a
token, although its router was answering other calls.

**Fix.** At the first refusal of each router, the call reads that router's epoch and chooses the encoder again. All steps
share one deadline, which excludes the encoder's time. A repetition is free only if the router has answered no call for
that third and the next router is neither as silent nor shedding. Without the last condition the excess was still 14%:
the calls leave a router that has shed one, which then looks idle.

**Cost.** One `GetEpoch` per router that refuses a call.

**Tests.** `tests/test_python_epochs.py`; `test_budget_limits_attempts_when_overloaded_routers_answer_late` in
`tests/test_python_hedging.py`.

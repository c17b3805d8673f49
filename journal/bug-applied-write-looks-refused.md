# Two errors after an applied write looked like refusals

A tester of the clients found both by reading.

**Cause.** A listener that could not reserve memory for a response replaced it with `RESOURCE_EXHAUSTED`, or HTTP 429,
which advises a new write. A router passed `INTERNAL` and `UNKNOWN` from its call to the leader on unchanged, although a
proxy's stream reset gives them.

**Fix.** Both listeners answer a write whose response they drop with `UNAVAILABLE` and "may have been applied". The router
classifies errors with the write client's `IsUnanswered`, and resends a write that has a producer.

**Cost.** None measured.

**Tests.** `WriteWhoseResponseExceedsTheBudgetMayHaveBeenApplied` of `HttpServerTest` and `SessionTest`, and
`WriteForwarderTest.ErrorOfAProxyMeansThatTheWriteMayHaveBeenApplied`.

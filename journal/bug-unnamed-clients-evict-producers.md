# Short-lived clients made the log forget a named producer

**Found by** a tester of the clients. After 100,000 other producers, a job's retry was applied twice. Each client without a producer id, and each
`lockstep write`, is a new producer, so a web service reaches that number in a day.

**Cause.** One list of recent producers held both kinds.

**Fix.** Ids of the form that the clients generate have a list of their own. Clients of 0.4.0 generate the same form. Such a client retries only within its timeout.

**Cost.** A checkpoint can hold twice as many producers.

**Open.** After 100,000 other *named* producers, a retry still applies twice. A bounded table cannot tell a forgotten producer from a new one, and refusing all
unknown producers would refuse ordinary use. `ProducerTableTest.RetryIsRecognizedAfterManyOtherProducers` is an expected failure.

**Test.** `ProducerTableTest.UnnamedClientsEvictNoNamedProducer`.

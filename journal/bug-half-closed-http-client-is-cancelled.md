# An HTTP client that shut down its sending side got CANCELLED

Found by a tester of the clients, with `/v1/get_items` and `/v1/write`.

**Cause.** The end of the input cancelled the call. It looks the same whether the client waits or has closed its socket.

**Fix.** At the end of the input, the server sends the `HTTP/1.1 ` with which every response starts. A closed socket
answers with a reset, which cancels the call. Never cancelling would keep abandoned batches running, and an interim
`100 Continue` would reach clients that do not parse it.

**Cost.** A cancellation takes one more round trip.

**Tests.** `HalfClosedClientGetsTheResponseWithoutCancellation` and `ClosedClientCancelsTheCall` of `HttpServerTest`.

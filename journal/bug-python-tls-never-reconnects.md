# A blocking Python client with TLS did not reconnect after all its servers were down

- **Found by:** a tester of the operator's tools.
- **Symptom:** With grpcio 1.51, every query failed for minutes after all routers had restarted; without TLS, for about
  10 s. `AdminClient` had it too, and so did 0.2.0. The asyncio clients did not.
- **Cause:** Calls fail at once on a broken channel, so no thread polled it. gRPC's backup poller takes one step of a
  handshake every 5 s, and the server closes a connection that takes 15 s.
- **Fix:** After `UNAVAILABLE`, the client keeps a health check with `wait_for_ready` pending on that channel. A
  tester of the clients then found the same silence in `watch_epoch`, whose failed stream now starts that check too.
- **Cost:** One pending call and grpcio's polling thread for each unreachable server.
- **Test:** `tests/test_python_reconnection.py`.

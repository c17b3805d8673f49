# Forked Python workers hung, or crashed their parent

- **Found by:** testers of the clients.
- **Symptom:** A worker created its `Client` after the fork, and blocked for ever, or the parent died of SIGSEGV. The parent
  had used a client before.
- **Causes:** grpcio does not support a fork after its use: stock channels hang too, also with
  `GRPC_ENABLE_FORK_SUPPORT=1`. A pending call makes it worse, and the [reconnection fix](bug-python-tls-never-reconnects.md)
  left one in an `AdminClient` beside a dead controller, where 0.2.0 had worked with grpcio 1.51.
- **Fix:** An `AdminClient` cancels those calls after each operation. In a child, a client raises `RuntimeError` at once if the
  parent had an open `Client`, whose calls are always pending. Otherwise a blocking client tries, because some versions of
  grpcio work, and raises that error 2 s after its timeout.
- **Regression:** A tester of that fix showed that such a child does work with grpcio 1.51 and `GRPC_ENABLE_FORK_SUPPORT=1` while all
  routers run. With that variable it therefore tries too.
- **Failed attempts:** Closing the idle channels in `os.register_at_fork`, or cancelling their calls, with and without a pause
  of 100 ms. Children still hung with grpcio 1.51 and 1.78, and closing also hung or aborted the parent.
- **Open:** Such a worker gets no answer. With grpcio 1.51 it can also crash if the parent has closed its client. A fix needs a
  transport other than grpcio.
- **Tests:** `tests/test_python_fork.py`.

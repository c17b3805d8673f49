# `up` forgot `--etcd-binary`

**Found by** a tester of recovery: a resumed cluster ran the bundled etcd, which upgrades the data of an older one for good.

**Cause.** The flag was not among the saved ones.

**Fix.** It is saved, unless it is the default, which follows the package. `launcher.json` gains one optional key.

**Test.** `test_resumes_with_the_same_etcd_executable` in `tests/test_up.py`.

# A smaller `up` after a crash blocked takedowns

Found by a tester of the recent fixes. After SIGKILL of a cluster of 4 servers, `up --servers 3` left the fourth listed as
down, and `blocklist add` exited with 75.

**Cause.** The restarted etcd renews the old leases. The controller refuses to remove a live node, and `up` tried once.

**Fix.** `up` waits up to 30 s until a dropped process holds no lease, as a node or as a router, and then removes it.
Cost: this resume took 7.3 s.

**Test.** `test_smaller_resume_after_sigkill_removes_the_other_server`.

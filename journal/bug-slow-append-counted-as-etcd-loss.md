# One slow append counted as a loss of etcd

Found by a reviewer of the design. After one write of 1.5 s to the store, takedowns failed for a node that had stopped in
order.

**Cause.** A step waits 1 s for its append. The next step found etcd behind the log, and refilled it, which forgets
orderly stops.

**Fix.** If this term has appended the table, and etcd still has its base, the leader writes it as an ordinary successor.
A new leader still refills, because it cannot tell this from a restored etcd.

**Cost.** None.

**Test.** `test_slow_append_is_no_loss_of_etcd` in tests/test_store_limits.py.

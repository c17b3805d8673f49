# A router that registers before etcd's refill is not bound to the visible writes

Open. Found by a tester of the search changes. A router was paused, a deletion was reported visible at position 8, the
controller was killed, and etcd lost its data. The router then got a lease at once, and returned the item at position 5
for the 10 s observed, in 2 of 2 runs. With the refill first, it gets no lease. Its answers are those of a router without
a lease, so only the lease is wrong.

**Cause.** Only the leader's refill restores the visible point. `PrepareRegistration` treats an absent point as "nothing
is visible", even if etcd has no table while the router has one.

**Fix.** None was tried. A router whose table is newer than etcd's could defer its registration, provided that the refill
does not wait for routers' reports. Alternatively, the refill could revoke the routers' leases.

**Test.** `SavedTableTest.LaggingRouterDoesNotRegisterBeforeEtcdIsRefilled`, an expected failure.

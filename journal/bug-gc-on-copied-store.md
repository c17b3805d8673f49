# `gc` deleted the active version's segments beside a copy of the store

**Found by** a tester of recovery. It did so with the controllers of a drill, and after a backup had replaced a reused
version name.

**Causes.** A copy has the same cluster id and manifests, so it passed for the same store. Segments were kept through
the version's name, whose digest was not compared with the cluster's.

**Fix.** The controller must find this run's lock in its own store, and the digests must agree.

**Cost.** One listing per call. A controller of release 0.2.0 does not look for the lock.

**Test.** `test_gc_refuses_a_copy_of_the_store_and_a_name_of_another_version` in `tests/test_gc.py`.

# A killed `gc` left the active version without its name

**Found by** a tester of the control plane. An old version was rolled out while `gc` deleted its name, and `gc` was killed
before it noticed. Later runs of `gc` and every upsert failed.

**Cause.** Only that `gc` could write the name again.

**Fix.** Every 5 s the leader writes the missing name of a version in its table, from the manifest's blob. `gc` deletes
blobs only after the cluster has confirmed that it does not use the version, so that blob exists. Announcing the
deletion first would close the window, but needs a protocol between `gc` and the controller.

**Cost.** One store request per version in use every 5 s. An upsert in those 5 s fails with a clear error.

**Test.** `test_controller_restores_the_name_that_a_killed_gc_has_deleted` in `tests/test_gc.py`.

# Replacing an etcd host under a new name lost the quorum (O4)

**Found by** a tester of release 0.2.0. The new member exited, and etcd stopped accepting writes.

**Cause.** It was added beside the dead one, which raised the quorum to 3 of 4.

**Fix.** `lockstep etcd` [first removes](launcher.md#a-member-with-a-new-name) the stopped member that its list omits.
It costs nothing.

**Test.** `test_member_with_a_new_name_replaces_a_stopped_one`.

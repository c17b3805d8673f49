# `lockstep etcd` never formed a cluster if a member restarted at the wrong moment

**Found by** a tester of recovery. Of three emptied members, one started etcd, one stalled and one restarted. There was no quorum after 60 s.

**Cause.** The ready member did not start while another was waiting, and the waiting one could only be added by a quorum.

**Fix.** A ready member, which has never voted, starts as soon as any other runs. None starts first unless it sees a quorum ready. The
restarted member is then added under a new id.

**Rejected.** Letting the restarted member become ready: it may have voted and lost its disk since. So if too many restart for the rest to
be a quorum, the procedure for a loss of quorum has to be repeated.

**Test.** `test_emptied_members_form_a_cluster_although_one_restarts`.

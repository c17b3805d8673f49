# A drained node made every upsert and rollout fail

**Found by** a tester with a recorded history: on six nodes with 1.7 times the memory, one drained node got even a
one-row deletion refused, although the same upsert became active with that node dead.

**Cause.** The prediction required the full replica count whenever all nodes were live, and a draining node is live.

**Fix.** With a draining node, as with a missing one, a version has to keep `--min-replicas`. It costs nothing.

**Test.** `AcceptsAVersionThatKeepsMinReplicasWhileANodeIsDrained` in `src/controller/planner/planner_test.cc`.

# The simulation of 1,000 nodes took over 30 minutes

**Found by** the full test run, whose time it set.

**Cause.** The cleanup sent `undrain-node` for every node. Each command writes a table, and each of 1,000 members copies it,
also to merge the log of drain commands.

**Fix.** The cleanup undrains the nodes that were sent a drain, and at most 100 others, which still overflow that log. The
faults and random commands are unchanged, and so is every smaller simulation. The run took 9 minutes on a loaded machine.

**Test.** `SimulationTest.RollsOutOnAThousandNodes`.

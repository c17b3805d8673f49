# The peak counts load twice when it moves between routers

**Found by** a tester of the fixes; `752d0813` has it too. Six clients sent a constant 1,000 QPS to three servers. The highest second had 1,120 queries, but seven runs recorded
peaks of 1,381 to 1,723, and one rollout was refused for it. With one router the peak was right. The peak hour's 8 load generators gave 4 to 9% too much.

**Cause,** by reading. The peak is the highest sum of the routers' last reports. Their windows are not aligned, so load that moves counts in two of them.

**Open.** No fix was tried. The peak could take the lowest sum of two or three seconds.

**Test,** an expected failure: `MeasuredCapacityTest.LoadThatMovesBetweenRoutersCountsOnceInThePeak`.

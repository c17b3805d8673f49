# 3.5 MB of attributes took 21 fetches

**Found by** a tester of the router. With every reply 50 ms late, a query for 10,000 hits with 16 short strings missed a timeout
of 1 s, which it had met before values were fetched in parts.

**Cause.** The size of a part assumed 256 bytes for every value.

**Fix.** Only the first part does. Later ones use the mean record of the part before, and hold at most 8 times as many hits. The
query takes 4 fetches.

**Cost.** If short records precede long ones in rank order, one part can have 16 MiB.

**Test.** `test_short_attributes_take_few_fetches`.

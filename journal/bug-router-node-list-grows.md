# A router kept every node name that it had seen

Found by a review of the code. Where replaced nodes get new names, each router thread's state and periodic scans grew
without a bound.

**Cause.** Running queries refer to nodes by index, so a new name always got a new index.

**Fix.** A new node takes the index of one that left in an earlier table. To a query of an old table this is a change of
address, which routers already handle, and every reply is checked against its manifest.

**Cost.** None measured.

**Test.** `routes_test.cc`.

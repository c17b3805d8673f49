# An outdated digest confirmed a takedown (W10)

**Found by** a tester of recorded histories: ids were unblocked and blocked again while the store was slow. The second command was
confirmed at once, and the routers then loaded the list of the first.

**Cause.** A report named the list by its digest, which repeats when the content does.

**Fix.** Routers and nodes report the record's sequence number, and only a pair of number and digest that the table has had since
the change confirms it. The number alone would accept a router that kept a higher one from before a restore. A router also takes a
lease only with the table's number.

**Cost.** One field in each report. A router of 0.2.0 has no number, so this sequence of commands can still deceive it until it is upgraded.

**Test.** `BlocklistConfirmationsTest.NeedsBothTheSequenceAndTheDigest`.

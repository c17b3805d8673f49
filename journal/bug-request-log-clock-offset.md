# The fault suite reports a position that went back, where none did

**Found by** a run of `test_promises_hold[zone_failures]` on an overloaded machine. It had 22 violations of P14: a router
seemed to answer at a lower log position after a higher one.

**Cause.** `bench --request-log` converts monotonic times with an offset from one reading of each clock. One client's answers were
12 ms staler than the others' at the same logged time, as after a preemption between those readings. With that client's times moved by 12 ms,
the same record had no violation.

**Fix.** The offset is the highest of 16 samples, since a preemption only lowers it. The checker is unchanged.

**Test.** None: it needs a preemption within about 30 ns.

# A stream of long non-ASCII tags delayed other clients (P11)

A lead of a tester of the query path. One client repeated a filter of 1,024 tags of combining marks. The median of ordinary
queries rose from 1 ms to 25 ms.

**Cause.** Routers and nodes normalized the tags on their event loops, and routers did so again for each pass.

**Fix.** A router normalizes the tags of a bulk call on a bulk thread, and a node on the thread that searches. The median
beside that stream is 1.4 ms.

**Cost.** A bulk call reserves memory for a second copy of its filters. On a loaded machine the repeated request took 91 to
139 ms, against 44 to 66 ms, because it now runs at a lower priority.

**Test.** `test_long_tags_are_not_normalized_on_the_event_loops`.

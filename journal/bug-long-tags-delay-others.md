# A stream of long non-ASCII tags delayed other clients (P11)

A lead of a tester of the query path. One client repeated a filter of 1,024 tags of combining marks. The median of ordinary
queries rose from 1 ms to 25 ms.

**Cause.** Routers and nodes normalized the tags on their event loops, and routers did so again for each pass.

**Fix.** A router normalizes the tags of a bulk call on a bulk thread, and a node on the thread that searches. The median
beside that stream is 1.4 ms.

**Cost.** A bulk call reserves memory for each distinct tag that normalization changes. On a loaded machine the repeated request took 91 to
139 ms, against 44 to 66 ms, because it now runs at a lower priority.

**Test.** `test_long_tags_are_not_normalized_on_the_event_loops`.

The first fix kept a normalized copy of every filter. A tester of the router found that an idle router then refused a batch
of 10,000 filters of 250 tags, which 0.2.0 answers. `test_filters_of_a_batch_are_reserved_once` shows it.

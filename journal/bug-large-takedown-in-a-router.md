# A million blocked strings took over 200 MiB in a router

Found by a tester of the system's limits. The target is 100 MiB, for strings of 36 bytes.

**Cause.** The router held the entry (36 MiB), its parsed form, and the new list at once. If the transfer from a peer took
over a second, it also read the entry from the store.

**Fix.** An entry keeps its takedowns serialized, like its changes, and a list is built from parts of 256 KiB. A follower
reads missing entries from one source at a time.

| Step | Growth of the peak, MiB |
|---|---|
| Parts | 124 |
| Freed pages are returned after each part | 100, 102, and 136 with the second read |
| 9 bytes of overhead per string instead of 12, and less spare capacity | 91, 91, 94 |

**Cost.** A follower that was reading the store delays a read from a peer by up to 5 s.

**Tests.** `test_million_blocked_strings_take_at_most_100_mib_in_a_router`, `EntryTest.PartsOfALargeTakedownHaveItsEffect`.

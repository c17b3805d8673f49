# A takedown missed its item under another spelling (W2, W9)

**Found by** a tester of release 0.2.0. `blocklist add '[1042]'` blocked another item. An id from 2^63 on, or a negative
one, was not blocked in a version with string ids.

**Causes.** The argument parser read square brackets as a list. Only below 2^63 is the 64-bit id of a decimal string its
value.

**Fix.** Arguments are literal, and an integer and its decimal string [block each
other](takedowns.md#integers-and-strings).

**Cost.** A router parses the string ids of its hits.

**Tests.** `test_entry_blocks_exactly_its_id_in_every_type_of_version` and `DecimalIdTest`.

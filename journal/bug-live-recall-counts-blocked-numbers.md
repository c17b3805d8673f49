# The live recall counted blocked string ids from 2^63 on

A lead of a tester of monitoring. The exact search behind the live recall and `compare` returned an item whose string id
spells a blocked or excluded number of 2^63 or more, which routers omit.

**Cause.** It hashed only the blocklist's string entries. Such a number is stored as an integer, and its item has a hashed id.

**Fix.** The exact search applies the routers' predicate to each candidate's string id, and excludes the hash of such a
number too. No cost was measured.

**Test.** `test_exact_search_omits_string_ids_that_spell_numbers`.

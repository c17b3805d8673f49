# Ties of negative ids, and ids of a pinned version

Found by testers of the core and of the clients. Among equal scores, negative ids came last, and so could be cut off at k.
`search --pin-version --exclude-ids 00007` returned that item. A third report, a null in a JSON batch, no longer repeated.

**Causes.** Every comparison read ids as unsigned. The command parsed ids in the type of the active version.

**Fix.** `RankOrder` compares ids in their version's type, in the search, the node's merge and the router's. A reply still
lists ties by unsigned id, which older routers check, and the router sorts it again. The command sends every id that is
not a plain number as a string, which the router reads in the type of the version that answers.

**Cost.** No change of a format or protocol. During an upgrade, an older node still picks among ties by unsigned id.

**Tests.** `test_equal_scores_ascend_by_signed_id` and `test_search_command_reads_ids_in_the_type_of_the_pinned_version`
in `tests/test_query_limits.py`.

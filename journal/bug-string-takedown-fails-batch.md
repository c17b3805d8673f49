# A takedown of many similar string ids failed a running batch

**Found by** a tester of recorded histories. A batch ended with `DEADLINE_EXCEEDED` while 3,000 neighbouring items were blocked.

**Cause.** For a query with an older list, a node only flagged the blocked hits, so each round removed k of them.

**Fix.** A node omits every blocked string id from a sub-query that excludes two or more ids, so the rounds no longer grow with the list.
That change was made for large lists, and covers this case too.

**Test.** `test_many_blocked_string_ids_need_few_rounds_on_a_router_without_the_list`.

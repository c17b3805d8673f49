# An answer differed between a batch and a lone call

A tester of the search saw once that an `ivf` answer at k = 1 differed between the two. **It is still open.**

**Cause.** While over a fifth of a version's plans fail, a router lets the nodes plan nearly all of its queries, and they select slightly different lists. After 200
queries of which 48 failed their plans, 5 of 400 other answers changed at k = 1, and 119 at k = 100. Without such queries, lone calls and batches agreed in all of
21,600 comparisons, at k = 1, 2 and 10 on three catalogs and on one and three nodes. Both kinds of answer meet the recall.

**Why it stays.** Whether a plan fails is known only after its search. An answer that is independent of other queries therefore needs a plan for every query. Where
all plans fail, as after the deletion of most items, each query would then take two searches and two round trips until the next refresh.

A second dependence was found by reading, and removed: a rescoring threshold summed errors in the order of the candidates, which a batch changes, in single precision.

**Test.** `test_failed_plans_of_other_queries_change_no_answer` in `tests/test_router_plans.py` is an expected failure.

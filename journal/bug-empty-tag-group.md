# An empty group of `any_of_groups` passed every item

**Found by** a tester of the clients. `any_of_groups=[allowed_regions]` with an empty list returned the unfiltered catalog,
although the documents say that an item needs a tag of each group.

**Cause.** The index treats a group like `any_of`, for which an empty list is documented as no condition.

**Fix.** The router refuses the request, as the command already did. An empty answer would have silently changed the results
of a program that means "no condition".

**Cost.** Such a program must omit the group.

**Test.** `RequestChecksTest.RefusesAnEmptyTagGroup`.

# A short page with `group_limit` was not the last

**Found by** a tester of the clients. Paging until the first short page, as the API reference said, returned 15 of 300
items of five sellers.

**Cause.** The limit applies to each page, so it can shorten every page. The reference was wrong, not the search.

**Fix.** The reference says that only an empty page is the last with `group_limit`. No behaviour changed, so there is no
new test.

# Large replies closed connections and exceeded the router's memory

Found by a tester of the query path. A burst of queries with text attributes made nodes close the router's connections
at 64 MiB of output. The router then sent everything again, until the timeout. With one slow node it held 4.5 GiB.

**Cause.** Admission counted queries, and only once queues had formed. Nothing counted the bytes that they would return.

**Fix.** `ReplyWindow` reserves an upper estimate for each ordinary call, within 32 MiB per thread and half the process's
buffer budget. Other calls wait for half their timeout. Five size classes each keep an eighth of the window, so a burst of
large calls does not block small ones. A node whose connection is nearly full replies `OVERLOADED` instead of closing it.
The burst is now answered in full, and the router with a slow node peaks at 115 MiB.

**Cost.** Strings count as 256 bytes, so a thread has fewer calls in flight than would fit: some 350 with string ids and
k = 300. With 16 text attributes, k = 800 and a node that is 8 s late, 24 of 1,200 queries are answered and the rest shed.

**Tests.** `reply_window_test.cc`; `RefusesSubQueriesInsteadOfClosingAConnectionWithUnreadReplies` in `query_server_test.cc`.

**Later passes.** A second tester excluded a query's best 7,400 string ids. Each pass doubled its hits with all their
attributes, outside the window. From the second pass on, nodes now get the excluded strings, and a pass grows only to
256 KiB of attributes or twice the first. An older node ignores the strings, and needs more passes. Test:
`test_many_excluded_string_ids_take_one_further_pass`.

# One request's strings stalled the event loops

Found by a tester of the query path. Tags made of combining marks stalled routers and nodes for 2 s, and a string id of
60 MB a router for 0.8 s.

**Causes.** utf8proc orders combining marks with a bubble sort. Ids and attribute names had no length limit, and
trimming decoded the whole string.

**Fix.** `NormalizeText` decomposes, sorts and composes in separate steps, with the same result. Trimming reads only the
ends. Every string of a request has a limit that is checked first. The bytes of a filter count in a call's cost. Large
requests have their ids trimmed, and the unknown fields of their filter dropped, outside the event loop.

**Cost.** A string id above 1,024 bytes, which no item has, is now refused. The largest filter is still normalized on the
loops: beside it the slowest ordinary query took 15 to 52 ms, on a machine with a load of 80.

**Tests.** `OrdersAMillionCombiningMarks` and `CompositionEqualsThatOfUtf8proc` in `text_test.cc`; `request_checks_test.cc`.

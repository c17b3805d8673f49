# Long batches, many blocked strings and item queries failed needlessly

Found by a tester of the query path: three failures without an overload.

- **A batch that outlasted upserts.** The controller unloaded a version 15 s after it was replaced, although a router
  reported a call on it, and the batch ran out of restarts. The drain timeout now exceeds the longest call, 5 minutes.
  Cost: such a batch delays the upsert after the next, or the unloading of a replica, until it ends.
- **600,000 blocked string ids near a query.** Only routers compared strings, 10,000 hits per pass. Nodes now omit blocked
  strings from a query's second pass on, so the first pass costs what it did. They compare strings and not hashes, which
  can collide. A first attempt filtered only in the rescorer, and `exact` returned nothing: its lower bounds had counted
  the blocked rows. The query takes 0.3 to 0.7 s on a loaded machine.
- **An item query on cells with a lost shard.** The lookup of the item's vector asks every shard, and failed at the first
  unreachable one. It now fails only if no reachable shard has the item.

**Tests.** `UnloadWaitsForPinnedQueriesUntilTheDrainTimeout`, `test_many_blocked_string_ids_take_one_further_pass` and
`test_lost_shard_fails_the_queries_that_need_it_and_no_others`.

A second tester found two gaps. When a full rollout retired a version, nodes dropped its deltas at once and its manifest
after a minute, although its replicas stayed. Both now stay as long as those. An item query by a large number did not try
the string that it spells if a shard was lost. Tests: `DeltaOfARetiredVersionStaysWhileItsSegmentDrains`,
`RetiredVersionStaysLoadedWhileItsReplicaDrains` and `test_number_names_its_string_id_beside_a_lost_shard`.

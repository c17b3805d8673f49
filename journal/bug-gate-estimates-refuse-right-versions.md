# Estimates of the gates refused three right versions

Found by a tester of builds.

| Version | Cause | Fix |
|---|---|---|
| An upsert that deletes auctions from a small shard: `lost_attribute` | The deleted share was estimated from unequal samples | Before it refuses an upsert with deletions, the controller counts the kept rows exactly |
| A tag falls from 2.2% to 0.4%: `lost_tag is 100%` | Summaries listed no tag below 0.5% | They list tags from 0.1% on, half of what the gate must see |
| A refresh of one shard of cells with drift: "another space" | The distance between items was that within one category | The distance in the whole catalog applies if it is larger |

**Cost.** The exact count reads the ids of the changed shards, and the tags and attributes of those with deletions. A
summary may list five times as many tags. Vectors that are shuffled within one tight category count as drift.

**Test.** `test_refresh_of_one_category_may_drift`, and the two `small` tests in tests/test_live_content.py.

# String ids, attributes and group limits

A shop could not use its catalog as it was: SKUs were refused, a price range had to be approximated by tags, and "at
most 3 per seller" needed k=1,000 and a pass in the client. The indexes, the merge, the blocklist and the store all
work on 64-bit ids, and a query that uses none of this must not pay for it.

## String ids

| Option | Why not |
|---|---|
| Number the strings in each version | The ids change every night, so the blocklist, the content gate and upserts cannot compare versions. |
| A 64-bit hash, and refuse a collision | 45M strings collide in one catalog of 18,000, and then in every build of it. Sellers who choose SKUs can find a pair on purpose. |
| A hash, with a table of exceptions in the manifest | It separates two present items, but an absent string still excludes, blocks or deletes the present one. |
| **A 60-bit hash with 3 bits that number colliding strings; compare the strings wherever a user names an item** | Chosen. |

Pollard's rho method found the colliding pair in the tests within minutes on two cores, so the case is reachable.

Where to compare the strings:

- **In the scan.** Candidates are known by id there. Looking each excluded string up first takes a binary search in
  every segment, 4,800 for 100 exclusions; a blocklist of a million strings would need that after every takedown.
- **In the router (chosen).** It has the strings of the hits anyway. It asks for some spare hits, drops the excluded and
  blocked ones, and searches again without their integer ids if too few remain. Nodes know nothing of blocked strings.
  The first version put the exclusions in a hash set: 100,000 of them cost 27 ms of CPU per query. Putting the hits in
  the set and streaming the exclusions past it gave 20 ms; most of the rest is protobuf's allocation of each string.
- **In an upsert.** Reading the base's strings means reading its segments, so each segment has a blob with 64 more bits
  of each digest.

A plain decimal string is its own id. A takedown of `1001` therefore holds across a rollback from string ids to
integers, and JSON's `"item_id": "1001"` means the same in both. Hashed ids have the top bit set, so the two never meet.

Negative ids travel as text, because a `uint64` field cannot tell -1 from 2^64 - 1.

To find a hit's string, a binary search by id takes about 40 dependent reads per segment. The rescorer instead writes the
row and the shard into the 4 bytes of padding in `Hit`.

## Attributes

Each segment has a sorted dictionary and a uint32 code per row, for numbers and strings alike. A range becomes one
unsigned comparison on 4 bytes, the number of passing rows is exact after two binary searches, and a selective range
reads a list of rows. Raw values would take 8 bytes per comparison and give the planner no count.

A float32 price of 19.99 is below the double 19.99. Storing the shortest decimal form instead fails the other way, for a
client that passes the float32 value as its bound. Rounding the bound to the attribute's type is right for both.

## Group limits

Raising the limit on the nodes until the groups are satisfied is unbounded: with 3 sellers and k=300 it returns every
row. It also searches deeper than the index planned for. The router instead runs passes of ordinary queries, and each
pass filters out the groups that overflowed in the earlier ones, so recall is that of filtered search.

The first pass asks for 1.5 k + 8 hits. Growth of later passes, simulated on exact rankings of 40 queries over 1.5M
`trained` rows, k=300, where a brand is the nearest of 2,000 items:

| Growth | Passes, 3 per brand | Hits fetched | Passes, 1 per brand | Hits fetched |
|---|---|---|---|---|
| **2x (chosen)** | 2.1 | 1,694 | 2.7 | 2,564 |
| 4x | 2.0 | 2,656 | 2.3 | 4,671 |
| By the last pass's yield | 2.0 | 1,919 | 2.3 | 3,976 |

The guess that faster growth saves passes was wrong: excluding the full groups does most of the work. Sellers drawn from
a Zipf distribution need one pass.

## Tags

Normalizing filters in the router looked simplest, but it broke stored versions whose tags have a non-breaking space or
a decomposed accent: the filter no longer matched them. Nodes normalize instead, and index such names under their
normalized form when they open a segment.

## Parquet

Linking Arrow into `lockstep` would put it in every server, and Debian 12 does not package it. The converter is Python
that only calls Arrow's C++ kernels, one batch at a time, and writes the builder's own input files. It reads each part
with that part's schema: one schema for the dataset failed when the first part had only empty tag lists.

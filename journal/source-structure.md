# The modules, the names and the size of the source

## Problem

A design review of da1723b set a budget of 69,100 lines for `src/` without tests, down from 81,185. It expected the change
log to replace more code than it added. At f977f71b the count was 95,223. The guess was that thousands of those lines
were left over from upserts, shards of cells, shard skipping and clusters of mixed releases. **That guess was wrong: the
search below removed 42 lines, net, and the budget is missed by 38%.**

## The count

Lines of `.cc` and `.h` files below `src/`, without `*_test.cc`, `*_fuzz.cc`, `*_benchmark.cc` and `testing/`. This
method reproduces the review's 81,185.

| Modules | da1723b | Budget | 9008cb0a | Over budget |
|---|---|---|---|---|
| `common`, `config`, `net`, `store` | 8,850 | 8,000 | 9,195 | 1,195 |
| `index` | 14,522 | 12,500 | 20,443 | 7,943 |
| `version`, `validation` | 5,298 | 2,700 | 2,892 | 192 |
| `change_log` | 0 | 2,500 | 4,683 | 2,183 |
| `builder` | 6,684 | 5,000 | 5,452 | 452 |
| `cluster`, `query` | 4,672 | 3,300 | 4,275 | 975 |
| `controller` | 12,854 | 8,000 | 12,104 | 4,104 |
| `node` | 6,288 | 7,300 | 8,431 | 1,131 |
| `router`, `server` | 8,169 | 7,300 | 9,460 | 2,160 |
| `client`, `cli`, `tools`, `status_page` | 10,934 | 9,500 | 13,528 | 4,028 |
| `simulation` | 2,914 | 3,000 | 3,697 | 697 |
| `migration` | 0 | 0 | 1,394 | 1,394 |
| **Total** | **81,185** | **69,100** | **95,554** | **26,454** |

Of the total, 66,018 lines are code, 7,704 comments, 9,309 includes and namespaces, and 12,523 blank. The largest file
has 557 lines.

## The search for dead code

| Evidence | Found |
|---|---|
| External functions that an object file defines and no other object of the product refers to (`llvm-nm`) | 3 without a caller, 2 with only tests or an experiment as callers |
| Names in headers that no product file uses, among the files that include the header | 2 accessors without a caller, 3 that only tests call |
| Parameters to which every caller passes the default, or the same 0, boolean or null | 3 |
| Fields that are only written; options that no flag sets | Only guards, threads, tie-breakers, and 8 limits that tests change |
| Internal proto messages, methods and fields without a reader or a writer | `VersionEntry.format_version`, found by reading |
| Flags that the benchmark scripts pass and the program lacks | None |
| Experiments that no journal entry, document or script uses | None |
| Identical runs of 6 lines in `src/`, and function bodies with similar tokens | The decoding of an attribute value; two test helpers |

All but the first are searches of tokens, so they miss a dead member whose name a live one shares. No coverage was measured.

These stay although the search found them:

- Three accessors with which tests observe a bound: `GetRankedCellCount`, `GetCapacityBytes` and `GetSpareBytes`.
- The labels of `GetLatencyHistogram`, which its sibling functions have too.
- `VersionEntry.format_version`, because logs have stored it.
- The multiplication kernels of `centroid_table.cc` and `chunk_kernel.cc`, which only share their shape.
- The two readers of a thread's `schedstat`, 6 lines each.

## What stands in the way

The deletions that the review planned did happen: `version` with `validation`, and `builder`, are within 10% of their
budgets. The excess is code that runs, so a further reduction removes a feature or redesigns a mechanism.

| Part | Lines | Why it is there |
|---|---|---|
| `index/ivf` | 10,362, from 8,079 | The budget assumed that it would shrink. It has two codes per row, shared passes, and a planner that routers run. |
| `index/live`, `node/live`, `router/core/positions`, `change_log` | 8,737 | Writes at a pinned position, with checkpoints, restores and memory admission. The review estimated 4,000 to 5,000. |
| `controller` | 12,104, from 12,854 | It lost the upserts and the inferred recovery, and gained aliases, `restore` and the write path. |
| `tools/bench`, `tools/launcher`, `tools/ingest` | 5,202 | The load generator with its independent checker, `up`, and the Kafka consumer |
| `simulation` | 3,697 | Only tests link it, but the budget counts it. |
| `migration` | 1,394 | It can go once no store of 0.3.0 has to be converted. |

Outside `migration`, the program names an earlier release only in the help of `migrate`. Some code outside it still
exists for old data and old clients:

- A directory store counts `blobs/` as a sign that it is mounted.
- A segment of format 1 can be opened, without lists.
- A node matches the unnormalized tags of a migrated version.
- A process ignores a saved table without a cluster name.
- The admin API refuses the unnamed `Activate`, `Abort`, `Rollback` and `RollbackPastUpserts`, and names their replacements.

## Names and directories

| Before | After | Reason |
|---|---|---|
| `manifest/` | `version/` | It also reads ids, probes and samples. |
| The filters, limits and frames in `cluster/` | `query/` | They concern neither etcd nor membership. |
| `node::Catalog` | `ReplicaSnapshot` | The catalog is the set of items. |
| The `next` version | `staged` | The manual's term. The API's field stays `next`. |
| `Fingerprint` | `VectorSample` | It is no hash. The manifest's JSON field stays `fingerprint`. |
| `SampleSet` | `SampleQueries` | The review proposed `WarmupQueries`, but calibration and the content gate use them too. Its three fields about tags and rebuilds stay, because moving them changes the stored format. |

Seven flat directories got subdirectories. `tests/` stays flat: its file names group by prefix, and a new order of the
tests would change the duration of CI, which is near its limit.

The renames touched 465 files while other branches were open. They were therefore one function from a file's path and
text to its new path and text. An open branch was rebased onto the parent of the renaming commit, and the same function
was applied to each of its commits, so the renames themselves could not conflict.

# A shop's week from the manual

A checker who wrote no product code used the installed packages as a new operator would, from the manual and `--help`.

## The week

Three servers held 200,000 items with string ids, tags, prices and sellers, under two aliases: `ivf` with `dot`, and
`exact` with `cosine`. Four writers (Python, HTTP, `lockstep write`, and Kafka on librdkafka's mock cluster) ran through
refreshes, a retrain and backfill of each model, holds, a takedown, rollbacks, five servers and back, `gc`, a restore and
a killed server. Python, HTTP, grpcurl and the CLI sent about 10 reads a second, with several vectors, filters, group
limits, paging and `GetItems`. A model checked every hit and item at the answer's log position, and recomputed a quarter
of the searches. It skipped the items of writes whose position was known only as an interval around the answer's.

| Commit | Changes | Answers | Failed | Wrong |
|---|---|---|---|---|
| f977f71b | 160,786 | 17,785 | 0 | 0 |
| 37448f4d | 44,599 | 5,055 | 0 | 0 |
| 4d3ac655 | 52,521 | 6,491 | 0 | 0 |

What stopped the operator was outside the query path:

| Finding | Change |
|---|---|
| A first deployment on an empty directory store never became ready. `up` creates the store, which hid this. | The deployment page creates it. |
| After a restore, `status` was healthy although the store lacked the active version, and `gc` kept failing. | `status` names the version, and `gc` runs once it is retired. |
| New servers got no replicas while a previous version was resident. | The active version is rebalanced then too. |
| grpcurl could not call the admin API, because reflection lacked an import. | Reflection serves it. |
| No metric counted failed writes. | Routers count writes by status code. |
| `lockstep write` could not read integer ids from text, as `missing-vectors` prints them. | It reads them. |
| `scripts/package.sh` failed on a machine that had the `.deb` installed. | It looks libraries up by path. |

## The time of each call

Commit a5d3f241, on a **shared machine** with a load average of 25 to 65 on 32 cores, one run. One Python client called
three servers of two threads with an `ivf` index and k = 300. Each cell has the median latency, and then the mean CPU
time of all servers and controllers, in ms. Writes of 10,000 changes were timed three times, and larger ones once.

| Call | 200,000 items | 2M items, `float16` |
|---|---|---|
| Search | 1.8 / 1.4 | 1.2 / 0.7 |
| With `alias` | 1.9 / 1.0 | 1.0 / 0.6 |
| 4 vectors | 2.8 / 1.7 | 1.7 / 1.8 |
| 8 vectors | 3.4 / 2.4 | 2.9 / 2.3 |
| `any_of`, 1 seller with a quarter of the items | 1.8 / 0.9 | 2.0 / 1.4 |
| `any_of`, 1,000 sellers | 4.1 / 1.8 | 3.9 / 1.6 |
| `any_of`, 10,000 sellers | 20 / 12 | 20 / 8.4 |
| At most 3 hits per seller, Zipf-distributed | 5.1 / 4.7 | 5.0 / 5.9 |
| The page after 300 hits | 2.1 / 1.3 | 3.3 / 2.4 |
| The page after 3,000 hits | 9.6 / 7.7 | 12 / 10 |
| `get_items`, 1 id | 1.1 / 0.5 | 0.7 / 0.5 |
| `get_items`, 1,000 ids | 24 / 7.6 | 25 / 8.0 |
| Write 1 price | 20 / 9.1 | 20 / 9.8 |
| Write 100 prices | 20 / 12 | 22 / 14 |
| Write 10,000 prices | 282 / 151 | 434 / 212 |
| Write 100,000 prices | 3,491 / 2,003 | 2,958 / 2,696 |
| `lockstep write`, 100,000 vectors | 2,655 / 9,236 | 3,336 / 9,783 |

The log's commit interval of 20 ms limits a sequential writer to 50 writes a second.

## One alias's rollout beside the other's queries

On the same commit and machine, `default` answered 1,000 QPS through four rollouts of 200,000 items in a second alias,
each of 2 to 3 s. No query failed. The p50 rose by 6% to 22%. The p99 rose in three of the four, but it also varies
threefold without a rollout, so this machine cannot show how much of that the rollout causes.

| Rollout | p50 before, ms | p50 during | p99 before | p99 during |
|---|---|---|---|---|
| 1 | 0.97 | 1.03 | 5.9 | 7.8 |
| 2 | 1.19 | 1.45 | 9.2 | 17.9 |
| 3 | 1.04 | 1.19 | 3.1 | 7.3 |
| 4 | 1.05 | 1.16 | 3.8 | 3.7 |

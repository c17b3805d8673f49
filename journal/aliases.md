# Aliases

An A/B test needed two clusters, because the table had one slot each for the active, previous and staged version.

## The table

| Option | Outcome |
|---|---|
| A repeated `Alias` message with the three slots | Rejected. Every place that parses a table (etcd, the log, a data directory, a peer) needs a conversion, and a controller of the earlier build reads such a table as empty, and would unload everything. |
| Keep the slots for `default`, and add a list for the others | Rejected. Every use of `table.active()` still compiles, and silently ignores the other aliases. |
| Make each slot a repeated field, and give each version its alias | **Chosen.** A repeated message with one element has the bytes of a singular one, so nothing is converted, and the compiler finds every use. |

Most readers want a role over all aliases ("is this segment in any active version?"), which is now a loop. The state machine
reads one alias through the view `cluster::Alias`, and is otherwise unchanged.

Three facts were single values and had to become one per alias: the routers' idle time of the previous version (a client of
one alias's old model would have kept the other's resident), the floor of a router's log position (a lagging replica of one
alias would have delayed the other's queries), and the release position of a held rollout.

`expected_epoch` and the check that no version was activated during a validation compared the cluster's epoch, so an hourly
refresh of one alias would have failed the nightly rollout of the other. Both now ignore an epoch that the history shows to be
another alias's activation. An epoch that `restore` started is in no history, and still counts.

## Planning

| Option | Outcome |
|---|---|
| One placement with the segments of all aliases | Rejected. The planner has one goal version. While one alias is held, another must restore its replica count, and the two modes would evict each other's replicas. Shard groups, node balance and the capacity model also assume that a query searches every segment of a role. |
| One placement per alias, with the others' bytes taken off each node's limit | **Chosen,** with the two additions below. The planner is unchanged. |

- Staging fills all free memory. At 1.4x for two equal aliases, a held version then has 1.8 of 2.8 units, and leaves the other
  1.0 where it needs 1.33. So a rollout first tries to fit in its alias's proportional share, and takes the free memory only if
  it does not. `AliasTest` has both cases, at 1.45x and 1.22x.
- After two node failures, one alias could hold third replicas while the other had no memory for its second. So the repair
  step runs once on the union of all aliases first.

A segment does not record its space, so two aliases with equal vectors (an A/A test) have equal digests. The first version
in the order active, previous, staged owns such a segment, and the other alias's placement omits it.

A second staging rollout is queued and not refused, since two nightly jobs should not need to know of each other.

## Checks

- 61 further seeds of `KeepsThePromisesWithTwoAliases` passed.
- Two `ivf` aliases of 100,000 items ran on six servers at 1.45x, under a load on both. One was held while the other changed
  its model. None of 5,703 queries failed, and the status showed three replicas of `default` beside the hold.
- A cluster that the earlier build had stopped with a held version resumed on this one, activated it and rolled back. The
  earlier build then opened the result. It cannot read a table with a second alias.

The simulation then found an older fault, with one alias. A rollback marked the rollout that it replaced `complete`, even while a
paused router with a lease had not confirmed that epoch, so `rollout` could exit with 0 against P5. Making the rollback wait
would delay it by up to 5 s. Such a rollout now ends as `aborted`, also after `alias delete`.

## Left out

- The first version of an alias is not compared with `default` by the content gate. A model may cover a part of the catalog, or lack
  its attributes.
- `restore` takes the lost rollouts of all aliases or of none, by one position. Merging them by alias would have to resolve
  conflicts of spaces and of memory.
- Routers report no rate by alias, so each alias is planned for the whole peak.

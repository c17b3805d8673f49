# One authority: the store's log

## Problem

A command took effect in etcd and reached the store afterwards, so etcd, the store and the processes' disks could each be
the newest. A new leader ranked them by seven criteria, probed other clusters, guessed from addresses whether a cluster
was lost, and skipped a million epochs when it could not tell. That took about 2,600 lines, and lost commands or
takedowns in three documented cases.

## Design

- The table of each command, activation and end of a rollout is appended to the log before etcd gets it. Placement goes
  only to etcd, so repairs need no store.
- Each table names the entry that it continues (`log_point`). A copy either includes the log's last table or does not;
  nothing is ranked.
- A process that holds an entry that the log lacks proves a loss. The leader then refuses changes until `restore`. The
  proof outlasts the process, since an operator would otherwise not learn of its takedowns.

## Options

**Refill etcd with the log's table alone.** Rejected before it was built. The last logged table may be days old, and
nodes would unload every replica that repairs have moved since. The leader takes the placement from the newest copy with
the same `log_point`. `test_refill_keeps_the_repairs_since_the_last_command` checks that no replica is loaded again.

**Log every table.** It needs no copies, but repairs stop in a store outage, and a large cluster appends megabytes for
each expired lease. Only a new node name or address is logged besides the commands, at most every 5 s.

**Append inside the leader's step.** A store that hangs would stall repairs for the writer's timeout at each attempt. The
append runs in its own task, and the step waits 1 s. Until the outcome is known, the core activates nothing and no second
table is appended: a table computed without the first would undo a command whose receipt is durable. An empty entry after
a failure settles the outcome.

**Let the newer table win a fork.** A held rollout in one history and a drain in the other would lose one of the two. The
table records the position of the last change of its versions, and of each node's drain, and `restore` takes each from the
history that changed it after the fork. If both changed the versions, the running cluster's stand.

## Processes without a lease

Takedowns awaited nodes by name and by lease. That missed a paused process whose name a replacement had taken, and a node
that stopped in order and restarted without etcd. Both can answer.

**Let such a process answer only with a recent confirmation of the log's end.** Rejected before it was built. It cannot
tell its own isolation from an outage of etcd and the store, in which it must answer, and every takedown beside a stopped
node would wait out the bound of several seconds.

**Keep the replaced process until `remove-node`.** Safe, but every crash followed by a new port would block takedowns.

**Keep it, and probe addresses.** Chosen. The replaced process becomes an ordinary missing node without replicas, so
`status` and `remove-node` needed no change. A refused TCP connection removes it. An accepted one makes a
takedown wait for a stopped node; the kernel accepts for a paused process too, which an RPC would not show. A timeout
changes neither, so a restart without etcd that the leader cannot reach remains a known issue.

## What failed

- A new writer confirmed the end that it had read as the end of the log, while the previous writer could still append. The
  simulation found answers that claimed 90 ms of staleness and lacked a write from 5.5 s before. Each term now starts with
  an entry. It waits until one process has answered or reported: a leader that starts first on a restored store would
  otherwise fork the log, and silence every process that returns.
- The restored table first had the placement from before `RestoreLog`, which took 38 s in the simulation, and so made
  unloaded replicas routable. It now keeps its base's `log_point`, and the refill supplies the newest placement.
- Takedowns were one entry each, so a backlog drained at the store's commit rate. Those that arrive during an append now
  share the next entry.

## Not done

The launcher still keeps an etcd member from voting with an empty log. A refill repairs what such a vote loses, but not
two leaders that both hold the leader key meanwhile, and replacing a member needs the same code.

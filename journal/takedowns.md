# Takedowns

## Problem

`blocklist add` exited with 0 when the list was saved, not when it applied. An item was served for 6 s more
on a slow store, and for as long as no controller ran after a restore of etcd. A node that could not load a
list hid unblocked items. A restored store made the list unchangeable. Each takedown also wrote the whole
list: 100 of them on 900,000 ids left 694 MiB.

## Who must have the list

| Option | Outcome |
|---|---|
| A router fails queries until it has the table's list | A slow store becomes an outage of every router. |
| Revoke the lease of a late router, as for an activation | It registers again at once and still serves the item. |
| The command waits for the routers, and a router takes no lease with an old list (chosen) | The command fails, not the queries. It also returns later when a router has just died: up to the 4 s of its lease. |

A router removes blocked ids that a node returns, and asks again. So only the router's list has to be
complete, and only a node's can hide too much. A node therefore drops its list when a table has unblocked
an id, until it has the new one. It keeps an old list after additions, which spares the routers the extra round.

After a restore of etcd and of the disks, only the store knows the list, so a starting router reads the
store's record. It waits 5 s at most, because it must also start during an outage of the store. A list from the
store was not saved, so the next restart could undo it, as could a later table with an older list. A router
now saves its newest record and never goes below that sequence number. If every disk is restored too and the
store is unreachable, the state equals that after a power loss. Waiting for the store there would make each
restart depend on it, so that stays a limit.

## Routers without a lease

A router that is cut off keeps answering, by design, and `blocklist add` only warned about it.

| Option | Outcome |
|---|---|
| A router without a lease stops answering | Losing etcd would fail every query. |
| Fail while any router is missing | One crashed router fails every takedown. |
| Fail while any node is missing | Needs no list of routers, but one paused node fails every takedown. |
| Fail while a missing router may reach a node without the list (chosen) | Needs the routers in the table, because the same partition often removes the leader. |

A refused connection shows that a process is stopped. A host that does not answer may be dead or cut off,
which no protocol can tell apart, so the operator decides with `remove-node`. A server is a router and a
node, so one silent server is enough. Nodes do not filter string ids, so for those a missing router is too.

`blocklist replace` with a truncated file ended takedowns. It now compares its input with the current list, unless
that is lost.

## What a change writes

| Option | Outcome |
|---|---|
| A chain of delta blobs | Each process reads the store for each takedown, and a restart reads the chain. |
| The list split by hash | 7 MB in 256 blobs still writes 28 kB per id, and puts 256 digests in the table. |
| One cumulative delta in the record and the table, merged at 16 KiB (chosen) | No read of the store on the way to the routers. |

A change writes a record of 200 bytes to 16 KiB, and every 2,048 ids the 7 MB blob. The 100 takedowns now
write no blob. A single change of over 2,048 ids still rewrites the whole list. The processes still rebuild
their whole id set for each change.

A list below 16 KiB stays a plain blob, with a copy in the table, so that a typical cluster's state remains
readable by 0.1.0. That release ignores the delta, so the leader merges it while one of its nodes or routers
reports. Its controllers do not report; a marker in the record makes them refuse instead of losing the delta.

## A record ahead of the table

An interrupted update leaves a record whose blob `gc` may delete. The next leader committed it unchecked,
and each process that restarted then waited for that blob forever. The leader now loads a record first, and
`gc` makes it do so. An unreadable record one ahead of the table is taken for an interrupted update and
superseded. One further ahead means lost acknowledged changes, and needs `blocklist replace`.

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
complete, and only a node's can hide too much. A node keeps an old list after additions, which spares the routers the
extra round. After a removal:

| Option | Outcome |
|---|---|
| The node drops its list until it has the new one (0.2.0) | A router without a lease relies on the nodes' lists, so it returned blocked items during each reload. |
| The node keeps its old list | One node that cannot load the new list hides the unblocked item without end. |
| The node refuses queries until it has the new list | All nodes reload at once, so each removal is an outage. |
| The sub-query carries the removal count of the router's list, and the node omits its own list only for a higher count (chosen) | That router has a newer list than the node, so it filters by itself. A removal also takes effect when the command exits. |

## A restore without the store

After a restore of etcd and of the disks, only the store knows the list, so a starting router reads the
store's record, saves its newest record, and never goes below that sequence number. If the store is unreachable, that
state equals the one after a power loss, and nothing on a disk can tell them apart.

| Option | Outcome |
|---|---|
| Wait 5 s for the store, then serve (0.2.0) | Blocked items were served, with `/readyz` at 200, until the store returned. |
| Always wait for the store | A store outage would stop every rolling restart, and a router that is cut off could not start. |
| Trust etcd or the leader | They are part of the restore. |
| Accept the list of a node that has itself been verified since its start (chosen) | Memory is the one state that a restore does not set back. Only a store outage after every node has restarted costs availability. |

Nodes answer without that check, because the router filters. One follower now serves both roles of a process.

## Integers and strings

Below 2^63, the 64-bit id of a decimal string is its value, so one entry blocked both. Other strings are hashed, so a
larger or a negative integer did not block its string. Storing both forms would halve the capacity of the list and miss
the entries of stored lists. Hashing both decimal forms of each large entry would double the set that each process builds
for each change. So a router parses the string ids of its hits instead, and a process parses the string entries when it
loads the list. The exact search behind live recall does not apply the first rule, which can only lower that estimate.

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

A list below 16 KiB stays a plain blob, with a copy in the table.

## A record ahead of the table

An interrupted update leaves a record whose blob `gc` may delete. The next leader committed it unchecked,
and each process that restarted then waited for that blob forever. The leader now loads a record first, and
`gc` makes it do so. An unreadable record ahead of the table
[may have been acknowledged](bug-unreadable-takedown-discarded.md), and needs `blocklist replace`.

## A stopped node that restarts unseen

A takedown does not wait for a node that has stopped in order. If that node restarted without etcd, it caught up from the
leader or the store and served, and only a probe of its old peer port could reveal it.

| Option | Outcome |
|---|---|
| Wait for stopped nodes too | Every scale-down and restart makes takedowns exit with 75. |
| The node answers only once it is registered in etcd | A node that reaches the leader but not etcd is lost for no reason. A registration that no leader has seen also ends with its lease. |
| The node writes its restart to the store | Nodes would need write access, and each takedown a listing. |
| The node records its deregistration on disk, and reads the log only once the table awaits it again. Without etcd it tells the leader directly | `test_restart_needs_neither_etcd_nor_the_store` failed: a node that was stopped when the control plane went down could not return. |
| As before, or it tells a serving node, which saves that and names it in its reports (chosen) | A takedown waits for that peer's report, so it either sees the restart, or precedes the position that the peer returned. The entry names the stopped process, so it does not undo a later stop. |

The order matters: a node that caught up first and registered afterwards could miss a takedown between the two.

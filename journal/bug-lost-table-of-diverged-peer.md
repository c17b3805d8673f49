# A routing table from lost log entries was served, or stopped healthy routers

**Found by** a tester of the operator's tools. A cluster had continued from a backup, and a server returned with lost entries and a
higher epoch. Before `restore` ran:

- A healthy server that restarted adopted that server's table, and answered from the lost version with the new log. It returned an
  item that had been deleted.
- A healthy server that paused for 6 s failed every search with "fetching the routing tables that it missed", and stayed ready.

**Cause.** Three places judged a table by different rules. A running process adopted a peer's table only if its log held the table's
entry, a starting process adopted any, and a router waited for the highest table number that any node announced.

**Fix.** A table counts only if the process's own log holds its entry.

- A starting process applies that rule to peers' tables too. Only a process without any table takes one unchecked, because it needs
  the addresses.
- The follower is caught up only once its log holds the entry of the process's table. That covers the unchecked table, and a third
  case that the fix's test found: a disk that saved the lost table but not yet its entry.
- A router ignores the table number of a node that cannot answer, or whose log is known to be another. Such a node does not confirm the
  router's table either.

**Cost.** A process that starts without etcd takes a newer table from a peer only after it has read that table's entry. A router
reads the log status once per frame while a node announces a newer table.

**Open.** A node that has not yet found its own divergence, and whose lost log is the longer one, still counts until it reaches the
leader or the store.

**Tests.** `tests/test_lost_tables.py`, `EngineTakedownTest.TableOfANodeThatCannotAnswerDelaysNoQuery`.

# `restore` omitted a lost rollout, or activated a lost version

**Found by** testers of the operator's tools.

- A lost rollout was omitted, with exit status 0, if any other alias had had one since.
- A controller was killed between a merge and its table entry. The repeated command replaced the current version with a lost, older one.
- An etcd backup had the table of a lost fork. `restore` activated its version, which hid later deletions up to its export position.

**Cause.** The table had one position for the last rollout of all aliases. It was compared across forks, from a base that was the log's end
unless the same call had merged a fork. A version's export was checked by its position, without its term.

**Fix.** The table has the [order](merge-order.md) of each alias's last change, and the later one wins, alias by alias. A restored version must have
an export whose position and term are in the log. `restore` names a rollout that it leaves out.

**Cost.** One short record per alias in the table, which stays after the alias is deleted. A restore that combines aliases raises the epoch by more than one.

**Tests.** `AliasMergeTest` and `tests/test_restore_order.py`.

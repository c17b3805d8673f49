# A rollback activates a version that was never active, or misses one that is served

**Found by** testers of the operator's tools and of the core, in three forms.

| Form | Cause | Fix |
|---|---|---|
| `rollback --to NAME` activated another build under a name that `gc` had freed, past every gate. | Beyond the last 8 builds, only the history knew the version, and only by name. | The table has the digest of each activation in the history. A reference without a digest no longer exists. |
| `rollback --to X` activated a build that the content gate had rejected, after a forced refresh had repaired it. | The record that lets `rollback --from X` find such a base counted as an activation. | The record says that the version is only a base. |
| `rollback --from X` exited with 0 while a forced refresh of X served its shards. | A base that was never active got a record only if it was a build. | The validation reads the chain of bases up to a known one, and the activation records them all. |

**Cost.** `rollback --to` refuses a version that only the history of an older release names. `rollout` activates it.

**Tests.** `tests/test_refresh_lineage.py`.

# A rollback or an activation erased written ids and values

Found by testers of the change log and of clients' histories. After an export with whole prices, one with fractions, a
write of 9.5 and a rollback, the item had no price. `activate` dropped a put of id -5 that arrived during the hold, and a
write that raced a rollout's admission passed both checks.

**Cause.** Only `rollout` compared the log with a version's types, before the staging and outside the log's order. Nodes
stored a value that did not fit as missing.

**Fix.** Numeric columns hold any number. For the remaining conflicts, the later of the write and the activation is
refused, in log order; a rollback has the override `--drop-unfit-changes`. See [the decision](cluster-schema.md).

**Cost.** Writes wait one more commit when the versions change. An answer with a written fraction in an `int64` attribute
has `doubles`.

**Test.** tests/test_cluster_schema.py, tests/test_schema_model.py, and `ClusterSchemaRaceTest`.

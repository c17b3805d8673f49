# A held version, another alias or a rollback made valid writes invalid

Found by testers of the connectors and of the design. Beside a held export with whole prices, the Kafka consumer skipped
a put with 12.5 for good. After a rollback it skipped every put with the withdrawn version's attribute.

**Cause.** A value had to fit every resident version, and a name had to be in one of them.

**Fix.** The [schema](cluster-schema.md) is in the log, and only grows. A staged version limits nothing, and an alias that
would limit the others' writes is refused. Each error has a `kind`, which tells a consumer whether a command can cure it.

**Cost.** The leader looks at each change's id and values once more when it commits them.

**Test.** `test_names_outlive_the_version_that_brought_them`, `test_alias_with_other_types_leaves_writes_valid` and
`test_held_or_active_export_with_whole_prices_takes_a_fraction` in tests/test_cluster_schema.py.

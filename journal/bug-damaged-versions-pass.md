# Damaged versions became active (L3)

**Found by** a tester of release 0.2.0. The content gate passed 900 unnormalized rows that filled every answer, an
emptied shard with 39% of the items, and a new space with half of its ids shuffled. An empty value in a config file
turned the gate off.

**Causes.** The gate counted rows and not their effect on answers, left an emptied shard out, and used a statistic of
neighbours that a partial shuffle hardly moves. An empty boolean was read as true.

**Fix.** The gate judges [what the sample queries return](content-gate.md#what-the-sample-queries-return), counts an
emptied shard as lost items, and correlates each item's similarities. An empty boolean is a usage error.

**Cost.** Fingerprints also hold the vectors of the sample hits.

**Tests.** `tests/test_content_gate.py` and `test_empty_boolean_in_a_config_file_is_refused`.

# A truncated refresh of cells became active

A tester of builds gave a refresh of 10 of 48 shards only 100 rows. It lost a fifth of the catalog and passed the
content gate.

The gate compared the shards whose references differ. A refresh of cells writes to any shard, so that was the whole
catalog, of which 25% may go. Moved vectors were diluted in the same way.

A refresh of cells now records its shards and their item count in the `SampleSet`, and the gate compares item counts and
vectors within that scope. The manifest itself has no new field, which release 0.2.0 would refuse. A refresh that 0.2.0
built has no scope and is judged as before. A refresh by hash also no longer prints its base's recall as if it had been
measured.

Test: `test_gate_compares_a_refresh_with_the_items_of_its_shards` in `tests/test_cell_gates.py`.

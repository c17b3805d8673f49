# Python took keys, masks and sets for values

Found by a tester of the clients. `attributes={"price": {0: 9.99}}` published the keys as prices. A set of ids was paired
with ordered columns. A list of booleans blocked or deleted the ids 0 and 1.

**Cause.** Every input was iterated, and `operator.index` accepts `True`.

**Fix.** `check_column` refuses strings, mappings and tables as a column, and sets where rows are paired. `convert_id`
refuses booleans, also as `item_id` and in `refresh_shards`. Masked ids are refused. The views of a dict stay accepted,
and so do sets of ids to exclude, block or delete. A `filter` or `group_limit` of another type, an infinite timeout and a
bound beyond float64 now raise the documented `TypeError` or `ValueError`.

**Cost.** A program that passed a dict for its keys must pass `keys()`.

**Test.** `tests/test_python_arguments.py`.

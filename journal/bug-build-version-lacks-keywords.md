# `build_version` lacked six flags of the builder

**Found by** a tester of the clients. `sharding="cells"`, an upgrade step for large clusters, raised `TypeError`.

**Cause.** The function lists its keywords, and the list was incomplete.

**Fix.** It takes `sharding`, `memory_limit`, `retry_period`, `step`, `total_items` and `only_shards`.

**Cost.** None.

**Tests.** `test_split_build_gives_the_same_segments_as_one_build` and `test_keyword_reaches_the_flag_of_its_name` in
`tests/test_python_build.py`.

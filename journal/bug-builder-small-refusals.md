# Three small faults of the builder

Leads of a tester of builds.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A worker that was retried after `--step publish` failed | The plan was deleted | It builds its shards from the published manifest, and compares them | `test_worker_may_be_repeated_after_the_publication` |
| A refresh whose two common items had changed was refused, with no override | Any number of common ids decided | `--trust-space` applies below 9 | `test_trust_space_accepts_a_refresh_whose_two_common_items_changed` |
| A `--tag-field` with a combining accent kept the old tags | Only the tags were normalized | The name is normalized too | `test_field_name_is_normalized_like_its_tags` |

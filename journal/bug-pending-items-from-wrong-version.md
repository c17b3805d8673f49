# A build took its pending items from the wrong version, or from none

Found by testers of the core and of the operator's tools. An item that awaited its vector vanished, lost its tags and attributes, or got a wrong price.

| Trigger | Cause | Fix |
|---|---|---|
| `rollback --from`, and then a new build | The withdrawn version had the newest export | It ranks last |
| Another alias has fewer columns or items | So had that alias | Items, common columns and the alias `default` rank before the position |
| The source lacks a written attribute or tag field | Its export was taken to include the log | Those columns come from the log |
| The source derives a tag field that the new space does not | Derived tags were always left out | They come from the row, and from later vectors |
| A restore lost the active version | The next choice was the log alone | The next version is tried |
| `--log-position 0` | `build` did not read the log | It does if the store has one |
| `publish` without `--cluster-name` | It read another log, and skipped the step | The plan records the name, and a log of another cluster is an error |

**Cost.** A version at position 0 that takes anything from the log belongs to that cluster. `build` is not told the alias, so the ranking remains a choice: with two aliases
of different catalogs, the first export of a third space can take the wrong one.

**Tests.** In tests/test_late_writes.py, those with `without_a_vector` or `publish` in their names, and
`test_pending_item_keeps_the_tags_of_a_field_that_the_new_space_does_not_derive`.

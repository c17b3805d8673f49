# The bugs of release 0.3.0, and their tests

L is lost data, W a wrong answer and O an outage. A row number is that of the README's known issues at commit da1723b. Each test
runs the real programs, and is in `tests/`, without the prefixes `test_`.

## Lost data and wrong answers

| Id | Scenario | Test |
|---|---|---|
| L1 | An export caught an intermediate price | `write_durability::export_that_caught_an_intermediate_price_serves_the_last_one` |
| L2 | An older export has another float type | `rollback_writes::older_export_in_another_type_keeps_a_written_price` |
| L3 | An older export in a new space lacks an edit | `write_durability::older_export_in_a_new_space_never_serves_the_vector_before_an_edit` |
| L4 | A rollback returns deleted items | `rollback_writes::rollback_and_its_reversal_keep_the_writes_of_every_phase` |
| | Row 5: an export is older than deletions, after `gc` | `write_durability::changes_survive_newer_versions_and_gc` |
| | The deletions are upserts of an earlier release | `compatibility::rollback_of_a_migrated_upsert_returns_no_deleted_item` |
| L5 | Row 15: a misspelt tag field | `tag_fields::write_with_a_misspelt_field_is_refused` |
| | A null erases a value | `python_parquet::null_keeps_the_stored_value_unless_it_is_cleared` |
| L6 | Row 29: commands on both sides of a restore | `restore_forks::lost_and_later_commands_both_apply` |
| | Row 31: a second cluster continues a stopped one | `cluster_identity::two_names_on_one_store_are_independent`. With the same name, continuing is now intended: `new_directory_continues_the_cluster_of_the_store` |
| | Row 32: a takedown after the loss of every disk | `etcd_loss::etcd_backup_from_before_the_loss_of_every_disk` |
| W1 | Clients of the previous space get deleted items | `write_durability::clients_of_the_previous_space_get_no_deleted_item` |
| W2 | Rows 1 to 3, and 500 new ids from another model | `space_probes::write_from_another_model_is_refused` |
| | A fifth of a refreshed shard from another model | `space_probes::build_with_a_fifth_from_another_model_is_refused`. It needs probes, which a build does not require |
| W3 | Row 4: a shuffled tag field | `content_gate::shuffled_tag_field_is_rejected_beside_other_fields`, `shuffled_tags_without_a_name_are_rejected_in_a_new_space` |
| W4 | Row 9: a rollback exits with 0 and changes nothing | `named_commands::rollback_from_the_first_build_is_refused_after_its_refresh_was_withdrawn` |
| W5 | Row 30: a router is paused through a restore | `restore_forks::router_that_was_paused_through_a_restore_returns_no_blocked_item` |
| | Row 33: a router and its nodes have no lease | `takedown_pauses::router_and_node_without_leases_return_no_item_after_a_confirmation`. If both also miss the log: `node_restarts::takedown_waits_for_a_node_that_restarted_without_etcd_elsewhere` |
| | A blocked `item_id` | `blocklist::blocked_item_is_not_found_as_item_id` |
| | New: a replacement confirms for a server that is cut off | `takedown_confirmation::replaced_server_that_stays_cut_off_returns_no_item` |
| W6 | Row 22: shifted rows | `ivf_recall::shifted_rows_with_ordinary_norms_are_found` |
| | Row 23: a few long rows, at k=10 | `write_recall::few_long_rows_are_found_in_many_shards` |
| W7 | Tags with `;`, and `n/a` among prices | `text_inputs::other_tag_separator_must_be_declared`, `one_irregular_price_does_not_make_the_column_strings`, `write_refuses_the_same_files` |

## Outages

| Id | Scenario | Test or state |
|---|---|---|
| O1 | The segment cache fills the disk | `node_disks::segment_cache_leaves_free_space_on_a_small_disk` |
| O2 | A takedown rebuilds the whole list | `takedowns::large_list_of_strings_makes_no_takedown_costly`, `router_starts_with_a_large_list_of_strings_in_little_memory` |
| O3 | Waiting takedowns block other commands | `takedown_confirmation::takedowns_that_wait_for_a_dead_server_block_no_other_command` |
| O4 | A replacement is ready without replicas | `changing_addresses::rolling_replacement_that_waits_for_readiness_keeps_every_shard` |
| O5 | DNS names move | `changing_addresses::client_follows_a_dns_name_to_a_new_address` |
| O6 | One address for the controllers | `changing_addresses::command_reaches_the_leader_through_a_balancer` |
| O7 | Orderly restarts on new addresses | `takedown_confirmation::orderly_restarts_on_new_addresses_delay_no_takedown` |
| O8 | Twelve whole copies at peak | Only the plan is tested, by the unit tests `CapacityTest.WholeCatalogNodesKeepHalfOfTheCopiesWholeForEachVersion` and `RefusesWhatCannotCarryThePeakUnlessForcedOrThePeakHasPassed`. The latency was not measured again |
| O9 | Changes beside a held version cost replicas | `write_rollouts::writes_go_on_through_a_hold_an_activation_and_a_rollback` |
| O10 | `gc` stops writes, and renews ages | `gc::gc_stops_no_write_and_releases_its_lock_when_interrupted`; the unit test `GarbageCollectorTest.InterruptionRenewsTheAgeOfNoVersion` |
| O11 | 4,096 shards | `many_shards::first_rollout_of_the_maximum_shard_count_ends_and_takes_writes`, with one replica. With three, 3 servers had 11,100 of 12,288 warm after 150 s, on a loaded machine |
| O12 | A temporary error of STS | `s3_credentials::build_outlasts_a_temporary_error_of_the_issuer` |

## Smaller faults

Names with a dot are unit tests.

| Scenario | Test |
|---|---|
| A profile signs as another identity; a token file without a role; the container's token over HTTP | `s3_credentials::errors_name_their_cause` |
| The endpoint of `eusc-*` regions | `src/store/s3/credentials_test.cc` |
| etcd: a key outside `/lockstep/`; a quiet watch | `EtcdClientTest.WatchReturnsToAMemberThatPermitsOnlyTheKeyPrefix`, `QuietWatchStaysOpenAndRepeatsNoChange` |
| A gRPC call without exactly one message; an absolute-form target | `SessionTest.CallWithoutExactlyOneMessageIsUnimplemented`, `HttpServerTest.AcceptsATargetInAbsoluteForm` |
| A refused `activate` or `rollback` leaves no trace; repeated refusals evict others | `status_page::shows_each_alias_and_its_refused_commands` |
| An old rejection is the headline of an activation | `StatusTest.ActivationReplacesAFailureDuringItsHoldAsTheLatestRollout` |
| A planned wave warns that a replica cannot load | `StatusTest.LoadThatWaitsIsAProblemUnlessItsNodeIsFreeingMemory` |
| A stopped router, a dead standby and a high p99 look healthy | `status_page::warns_of_a_dead_standby_a_stopped_router_and_slow_queries` |
| A full disk looks healthy | `tests/test_node_disks.py` |
| A batch of 3M hits is refused | `query_limits::batch_limit_of_strings_does_not_count_integer_ids_and_scores` |
| A Parquet file as `--delete-ids` prints its bytes | `tests/test_python_catalog.py` |
| The signature of `Client.search` | `tests/test_python_arguments.py` |
| An error lists every shard | `src/router/core/queries/query_runner_test.cc` |
| A series for every version | `QueryMonitorTest.RemovesTheSeriesOfAVersionWithoutQueries` |
| `gc --min-age 1s` deletes a failed build's blobs | `GarbageCollectorTest.KeepsRecentBlobsAndForeignObjects` |

## What the restated tests hid

- **A test that accepts two outcomes.** The takedown beside a replaced server accepted the exit statuses 0 and 75, where 0.3.0 required
  75. It passed because the resumed server read the log before it answered. Without a source of the log, it returns the item.
- **A test that failed in two of five runs.** With an entry missing in the store and every disk empty, a follower's second poll
  found no next entry, and took the gap for the end of the log. It then answered without the later takedowns. A follower now lists the
  entries before it first confirms the end.
- **A fixture that avoids the default.** Every rebuild after a write had a source with `--log-position`. A rebuild of the README's
  first version, which has none, was refused after one write. The log now accepts a rebuild together with its source.
- **Split builds without probes.** 16 cases of the old tests, apart from those of cells, fail. They have a worker's file with
  one shard from another model and no sampled item in it, or with under half of a shard from one. That is the price of deleting the
  statistics, and only `--probes` closes it. The two cases that the median still refuses have their test again.
  [Fixed later](bug-minority-of-another-model.md).
- **Written rows are not checked.** An export may scale the vectors of rows that were written since the active version's position by
  1,000, and pass the content gate. 0.3.0 refused that after an upsert. [Fixed later](bug-writes-switch-off-content-gate.md).

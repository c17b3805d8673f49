# Journal

One entry per design decision: the problem, each option with its numbers, what failed, and why one was chosen. An entry
describes the code of its time; [the manual](../docs/README.md) describes the present.

## Design and process

- [Architecture](architecture.md)
- [The modules, the names and the size of the source](source-structure.md)
- [The baseline against the current version](baseline.md)
- [Measurements of release 0.2.0](measurements-0.2.0.md)
- [Measurements of the search in shared passes](measurements-batched.md)
- [Measurements of release 0.4.0](measurements-0.4.0.md)
- [The bugs of release 0.2.0, by id](bugs-by-id.md)
- [The bugs of release 0.3.0, and their tests](bugs-of-0.3.0.md)
- [The cost of the correctness fixes](cost-of-fixes.md)
- [Peak hour on separate machines](peak-hour.md)
- [The peak hour with the batched search](peak-hour-batched.md)
- [Where the time goes in the peak hour](where-the-time-goes.md)
- [The peak hour after the bug fixes, and with work placed by capacity](peak-hour-by-capacity.md)
- [200M items](large-catalog.md)
- [Comparing with Faiss and Redis](peer-comparison.md)
- [Fault audit](fault-audit.md)
- [Recorded histories](recorded-histories.md)
- [A shop's week from the manual](shop-week.md)
- [The cluster simulation](simulation.md)
- [The time of CI](ci-time.md)
- [A generator as hard as trained embeddings](trained-generator.md)

## The change log

- [The change log](change-log.md)
- [Writes that arrive after the build](late-writes.md)
- [Finding the end of a long log](log-end-search.md)
- [One authority: the store's log](one-authority.md)
- [Aliases](aliases.md)
- [Applying the log in a node](applying-the-log.md)
- [Written rows in the index](live-rows.md)
- [Keeping changes within the memory limit](memory-for-changes.md)
- [Pinning a query to one log position](log-pinning.md)
- [Named rollback](named-rollback.md)
- [The gates beside a log](gates-with-a-log.md)
- [Migrating a store](migration.md)
- [Ingesting from Kafka](kafka-ingest.md)
- [Which checkpoint a log starts at](checkpoint-choice.md)
- [The schema belongs to the cluster](cluster-schema.md)
- [The content gate beside writes](content-gate-and-writes.md)
- [Which stream a Kafka offset belongs to](kafka-offset-identity.md)
- [The order of a merge](merge-order.md)

## Indexes

- [The exact scan](exact-scan.md)
- [Recall for every kind of request](ivf-calibration.md)
- [Two codes per `ivf` row](ivf-codes.md)
- [Choosing the effort of an ivf query](ivf-format1-calibration.md)
- [The codes and the scan of ivf](ivf-format1-codes.md)
- [How ivf divides the catalog](ivf-format1-partitioning.md)
- [The layout and the scan of `ivf` lists](ivf-layout.md)
- [How ivf divides trained embeddings](ivf-partitioning.md)
- [Ranking cells and predicting their hits](ivf-planning.md)
- [One `ivf` search](ivf-search.md)
- [`ivf` searches in shared passes](ivf-shared-passes.md)
- [Which rows a query scans: one check-and-widen rule](ivf-check-and-widen.md)
- [One plan for all nodes of a query](ivf-plan-once.md)
- [Product codes and the list-major scan](ivf-product-codes.md)
- [The roofline of a planned pass](ivf-scan-roofline.md)
- [What a sub-query costs beside its scan](ivf-sub-query-overhead.md)
- [Sub-queries that name a part of merged lists](ivf-partial-sub-queries.md)
- [A learned basis, and the choice of cells without a search](ivf-learned-basis.md)
- [Ranking tens of thousands of cells](ivf-many-cells.md)
- [Fewer scanned rows on trained embeddings](ivf-fewer-rows.md)
- [Written rows in `ivf` lists](ivf-written-rows.md)
- [Cells for groups of rows that fit none](ivf-group-cells.md)
- [The recall gates at their margins](ivf-recall-margins.md)
- [The segment format](segment-format.md)
- [How vectors are stored](vector-storage.md)
- [String ids, attributes and group limits](catalog-columns.md)
- [Several vectors, value filters and `GetItems`](reads.md)
- [Measuring the recall of real queries](live-recall.md)
- [A second cell for each written row](ivf-second-cells.md)
- [Calibration on the whole catalog](ivf-whole-catalog-calibration.md)
- [Cells for small scattered clusters](ivf-scattered-clusters.md)
- [Hits below the scores that calibration has measured](ivf-uncalibrated-tails.md)

## Builds and the store

- [One path for each kind of value](input-values.md)
- [Building 45M rows in bounded memory](build-streaming.md)
- [Rebuilding a stored version](rebuild.md)
- [Upserts](upserts.md)
- [Full versions that undo upserts](lost-upserts.md)
- [Verifying a space label](space-check.md)
- [The content gate](content-gate.md)
- [Garbage collection beside builds, rollouts and blocklist updates](garbage-collection.md)
- [The S3 client](s3-store.md)

## Control plane

- [Control-plane state and recovery](control-plane.md)
- [The planner](planner.md)
- [Replica layout](replica-layout.md)
- [Placing work on hosts of unequal speed](slow-hosts.md)
- [What the capacity gate measures](capacity-gate.md)
- [Nodes without a zone](default-zone.md)
- [Readiness of a node with a new name](joining-nodes.md)
- [Takedowns](takedowns.md)
- [The launcher: ports, credentials and resuming](launcher.md)

## Nodes

- [Threads of a node](node-threading.md)
- [The circular scan](circular-scan.md)
- [Search threads that lose their cores](stalled-threads.md)
- [The memory of replicas on virtual machines](replica-memory.md)
- [Staging beside live queries](staging.md)
- [The time below the replica count](rollout-prefetch.md)
- [The warm gate](warm-gate.md)

## Routers and clients

- [One process per host](server.md)
- [The router's gRPC server](grpc-frontend.md)
- [Router-to-node transport](transport.md)
- [Batching in the router](router-batching.md)
- [Replica choice](replica-choice.md)
- [Fan-out and truncation](fan-out.md)
- [Hedging](hedging.md)
- [Scatter in batches](scatter-in-batches.md)
- [The tail on noisy hosts](noisy-hosts.md)
- [Admission control in the router](admission-control.md)
- [Wide clusters](wide-clusters.md)
- [Hedging and failover in the C++ client](client-hedging.md)
- [Isolating clients from each other](client-isolation.md)
- [The C++ client's transport](client-transport.md)
- [The Python client](python-client.md)
- [Writes from Python](python-writes.md)
- [What the interfaces and the blocklist cost](interface-costs.md)

## Bugs

One entry per bug: who found it, how it showed, its cause, the fix with its cost, and its test.

- [`abort` returned before the routers applied it](bug-abort-returns-early.md)
- [An aborted rollout ended the protection of a lost or incomplete upsert log](bug-aborted-rollout-discards-log.md)
- [An aborted validation counted as a full rollout, and hid a held one](bug-aborted-validation-misreported.md)
- [An activation beside a large write fails searches](bug-activation-beside-a-large-write.md)
- [An acknowledged activation was lost with all disks (L5)](bug-activation-lost-with-all-disks.md)
- [An activation removed the items that were written in the last minute](bug-activation-omits-recent-writes.md)
- [Queries for an added topic scanned every list](bug-added-topic-scans-every-list.md)
- [An address list with a space after the comma had no failover](bug-address-list-with-spaces.md)
- [The loss of every disk undid upserts, and the advice named an obsolete cluster](bug-all-empty-nodes-start-new-cluster.md)
- [An answer differed between a batch and a lone call](bug-answer-depends-on-failed-plans.md)
- [Two errors after an applied write looked like refusals](bug-applied-write-looks-refused.md)
- [Five arguments that were ignored without an error](bug-arguments-ignored-silently.md)
- [A refresh of assigned shards waited for a vector that its base lacked too](bug-assigned-refresh-waits-for-moved-item.md)
- [Assigned shards with frequent tags counted twice their memory](bug-assigned-shards-overcount-tags.md)
- [An auxiliary copy outlasted its load by 90 s](bug-auxiliary-copy-outlasts-load.md)
- [Averaged queries missed the recall](bug-averaged-query-recall.md)
- [The backfill refused the integer ids that `missing-vectors` lists](bug-backfill-refuses-listed-ids.md)
- [The documented backup command failed under writes](bug-backup-command-fails-under-writes.md)
- [A live backup served nothing, and `gc` then deleted the only copy of its writes](bug-backup-lacks-checkpoint-parts.md)
- [A long batch restarted if its retired version had a delta on a shared segment](bug-batch-loses-delta-of-shared-segment.md)
- [A batch's error named a later request (Q11)](bug-batch-names-later-request.md)
- [A running batch returned items whose takedown only the nodes had confirmed](bug-batch-on-router-without-lease.md)
- [A batch without a timeout outlasted the drain (Q14)](bug-batch-outlasts-drain.md)
- [One batch was recorded as the day's peak](bug-batch-recorded-as-peak.md)
- [A blocked item hid its whole group](bug-blocked-hit-hides-group.md)
- [A store that blocks hung a repair](bug-blocked-store-hangs-repair.md)
- [A build filled the mount of the store's root](bug-build-filled-the-root-mount.md)
- [`build_version` lacked six flags of the builder](bug-build-version-lacks-keywords.md)
- [Three small faults of the builder](bug-builder-small-refusals.md)
- [Calibration ignored the memory limit](bug-calibration-memory.md)
- [`capacity` needed more hosts for a lower rate (N2)](bug-capacity-not-monotonic.md)
- [A process with an unusable certificate is ready](bug-certificate-without-host.md)
- [A checkpoint dropped a write that only a replay had replaced](bug-checkpoint-dropped-what-a-replay-replaced.md)
- [A cleared tag returned in a new space, and replicas disagreed about it](bug-cleared-tag-returns-in-new-space.md)
- [Clearing tags exceeded the memory limit](bug-cleared-tags-exceed-memory.md)
- [Clients took the epoch of a router that was cut off](bug-client-stale-epoch.md)
- [A step of the wall clock freed the previous version](bug-clock-step-ends-retention.md)
- [New clusters in a few percent of an upsert escaped its measurement](bug-clusters-in-large-upsert-missed.md)
- [A backup of a stopped cluster disabled the leader's wait for a node](bug-cold-backup-skips-wait.md)
- [Commands acted on a version or a cluster that their caller did not choose](bug-command-acts-on-unchosen-target.md)
- [A command forked a restored log while all servers were paused](bug-command-forked-a-restored-log.md)
- [Commands before the refill of etcd exited with 0 and did not apply](bug-commands-before-refill.md)
- [`rollback` and `abort` missed a rollout that was being validated](bug-commands-miss-validating-rollout.md)
- [Commands waited for servers that had stopped](bug-commands-waited-for-stopped-servers.md)
- [Writes stayed refused until a restart, and a tag write exceeded the limit](bug-compaction-cannot-make-progress.md)
- [The content gate counted dead rows](bug-content-gate-dead-rows.md)
- [A controller died of SIGSEGV just after it had accepted a rollout](bug-controller-worker-shutdown.md)
- [A consumer with `cooperative-sticky` sometimes aborted when it stopped](bug-cooperative-consumer-aborts-at-stop.md)
- [One corrupt part stopped takedowns, rollouts and checkpoints](bug-corrupt-checkpoint-part.md)
- [One corrupt entry deleted a process's whole copy of the log](bug-corrupt-entry-deletes-disk-copy.md)
- [One client made the queries of others late or shed (O3)](bug-costly-client-delays-others.md)
- [Costly queries got ordinary ones shed (P11)](bug-costly-queries-displace-others.md)
- [A rollout at 40% load shed queries (O2)](bug-cutover-sheds-queries.md)
- [Damaged versions became active (L3)](bug-damaged-versions-pass.md)
- [A server with the disk of an earlier cluster served that cluster (W12)](bug-data-directory-of-another-cluster.md)
- [The simulation did not check the replicas of a delayed activation](bug-delayed-activation-unchecked.md)
- [A deleted alias returned, and an aborted rollout kept its space](bug-deleted-alias-returns.md)
- [With string ids, a deletion by an answer's integer id did nothing](bug-deletion-by-hash-does-nothing.md)
- [The deltas of small shards leave no memory for a full rollout (open)](bug-deltas-of-small-shards.md)
- [A version that derived another field dropped written tags](bug-derived-field-drops-written-tags.md)
- [Logs of 0.2.0 upserts were derived too late, or replaced by incomplete ones](bug-derived-logs-missed-or-replaced.md)
- [An upsert that a rollback discarded got right exports rejected](bug-discarded-upsert-blocks-exports.md)
- [A returning server copied every missed entry](bug-disk-copy-never-skips.md)
- [The documents contradicted each other and the programs (N5)](bug-documents-contradict-programs.md)
- [A drain or a rolling restart beside a large write fails searches](bug-drain-beside-a-large-write.md)
- [`drain-node` waited without an explanation](bug-drain-waits-without-explanation.md)
- [A drained node made every upsert and rollout fail](bug-drained-node-blocks-rollouts.md)
- [Queries far from all samples missed the recall](bug-drifted-query-recall.md)
- [A host of a finished drill overwrote the original cluster](bug-drill-host-overwrites-cluster.md)
- [A recovered cluster on the same store shared its blocklist with the original](bug-drill-shares-blocklist.md)
- [`rollout --dry-run` passed a version with a missing segment](bug-dry-run-passes-missing-segment.md)
- [`rollout --dry-run` passed a version that could not be compared](bug-dry-run-passes-uncompared-version.md)
- [A takedown before `--recover-cluster-id` was lost if etcd was emptied again](bug-early-takedown-lost-with-etcd.md)
- [An edit of products and their common variants was refused as another model (partly open)](bug-edit-of-common-variants-refused.md)
- [Right edits of one-hot vectors were refused as another model](bug-edit-of-one-hot-vectors-refused.md)
- [An upsert from Parquet without rows dropped the deletions of a config file](bug-empty-parquet-upsert-drops-deletions.md)
- [An empty group of `any_of_groups` passed every item](bug-empty-tag-group.md)
- [`encode_and_search` kept a withdrawn space, and Python duplicated calls under overload](bug-encode-and-search-retries.md)
- [The intact entries after a corrupt one were lost](bug-entries-after-a-corrupt-one.md)
- [Every process parsed a whole entry twice, and a checkpoint held all its changes](bug-entries-parsed-whole.md)
- [The skip of epochs discarded an acknowledged upsert](bug-epoch-skip-discards-upsert.md)
- [Two builds with an equal shard counted as one](bug-equal-shard-counts-as-one-build.md)
- [`lockstep etcd` never formed a cluster if a member restarted at the wrong moment](bug-etcd-bootstrap-deadlock.md)
- [An etcd member on an old copy of its disk lost commands (L4)](bug-etcd-member-on-old-disk.md)
- [`lockstep etcd` removed a healthy member, and could not replace two (O19)](bug-etcd-member-replacement.md)
- [Replacing an etcd host under a new name lost the quorum (O4)](bug-etcd-new-name-loses-quorum.md)
- [Refilling or restoring etcd lost commands (L13)](bug-etcd-recovery-loses-commands.md)
- [Every node reads all of a large write](bug-every-node-reads-a-large-write.md)
- [An export lost the items that awaited a vector](bug-export-loses-item-awaiting-vector.md)
- [A version lost items that lacked their vector while its export ran](bug-export-omits-item-beside-writes.md)
- [A failed hedge ended the running attempt of `encode_and_search`](bug-failed-hedge-ends-encoded-search.md)
- [`encode_and_search` never saw the rollback of a version whose encoder failed](bug-failing-encoder-misses-rollback.md)
- [A change of leader listed the whole log](bug-failover-lists-the-whole-log.md)
- [Long batches, many blocked strings and item queries failed needlessly](bug-failures-on-healthy-cluster.md)
- [`gc` freed no full store after a change of leader](bug-fence-stops-gc-on-a-full-store.md)
- [Fetches of attributes failed on nodes of an earlier release (P8)](bug-fetch-from-earlier-release.md)
- [A rollout's fetches stalled writes and takedowns](bug-fetches-starve-the-log.md)
- [A Parquet write erased or kept the wrong tags](bug-file-write-changes-wrong-tags.md)
- [A category filter ended its search early](bug-filter-hides-missing-hits.md)
- [Of two aliases with queries, the first gets the auxiliary copy](bug-first-alias-gets-auxiliary-copy.md)
- [The first command after the loss of every disk can be refused](bug-first-command-after-loss-of-all-disks.md)
- [A leader that had started first refused writes once all nodes were down](bug-first-leader-refuses-writes-without-nodes.md)
- [Processes of release 0.1.0 were not refused (W13)](bug-first-release-not-refused.md)
- [A node of another cluster stopped every router that restarted](bug-foreign-node-stops-routers.md)
- [Full memory refused deletions](bug-full-memory-refuses-deletions.md)
- [A full node drops merged lists that are in use](bug-full-node-drops-lists.md)
- [`status` missed a full store](bug-full-store-not-reported.md)
- [Deleted rows excused extreme norms](bug-gate-counts-dead-hits.md)
- [Estimates of the gates refused three right versions](bug-gate-estimates-refuse-right-versions.md)
- [A version of cells with 60% equal vectors became active](bug-gate-ignores-shard-sizes.md)
- [`gc` deleted the version before a build that was rolled out twice](bug-gc-after-second-rollout.md)
- [`gc` deleted a version that was about to be used](bug-gc-deletes-needed-version.md)
- [`gc` could not free a full store](bug-gc-on-a-full-store.md)
- [`gc` deleted the active version's segments beside a copy of the store](bug-gc-on-copied-store.md)
- [`GetItems` delayed ordinary searches](bug-get-items-delays-searches.md)
- [An HTTP client that shut down its sending side got CANCELLED](bug-half-closed-http-client-is-cancelled.md)
- [`activate` skipped the lost-upsert check for an upsert of a held refresh](bug-held-refresh-skips-upsert-check.md)
- [Held rollouts reported another version's outcome](bug-held-rollout-status.md)
- [Every `helm upgrade` fails once the status exceeds 64 KiB](bug-helm-hook-needs-a-file.md)
- [An id named another item](bug-id-names-other-item.md)
- [An idle alias got the auxiliary copy](bug-idle-alias-gets-auxiliary-copy.md)
- [After a drain, the gate refused rollouts for 24 hours](bug-idle-loop-time-lowers-capacity.md)
- [`--inherit-other-blocklists` inherited nothing after a takedown (L15)](bug-inheritance-skipped-after-takedown.md)
- [Four values meant different things in different interfaces](bug-interfaces-differ-on-rare-values.md)
- [An interrupted `gc` left its lock](bug-interrupted-gc-leaves-lock.md)
- [The Kafka consumer applied a corrupt record](bug-kafka-applies-corrupt-record.md)
- [The Kafka consumer exited once a transaction's marker had expired](bug-kafka-exits-after-expired-marker.md)
- [The consumer skipped changes by a schema under which it never wrote them](bug-kafka-skips-changes-behind-a-waiting-message.md)
- [The Kafka consumer skipped messages without an error](bug-kafka-skips-messages-of-another-stream.md)
- [The Kafka consumer skipped changes that were valid, or would have been](bug-kafka-skips-valid-changes.md)
- [An upsert of one tag field gave another field two values](bug-kept-tag-field-gets-two-values.md)
- [A killed `gc` left the active version without its name](bug-killed-gc-loses-name.md)
- [`write_columns` reported an applied write as not applied](bug-killed-write-reported-as-not-applied.md)
- [A few rows with large norms multiplied the cost of `ivf` queries](bug-large-norms-multiply-cost.md)
- [One large reply stalled a router's other queries](bug-large-reply-stalls-loops.md)
- [The simulation of 1,000 nodes took over 30 minutes](bug-large-simulation-slow.md)
- [A million blocked strings took over 200 MiB in a router](bug-large-takedown-in-a-router.md)
- [A large upsert from a second model of a clustered catalog became active](bug-large-upsert-of-clustered-model.md)
- [A write above 256 MiB is refused beside a stream](bug-large-write-beside-a-stream.md)
- [A large write held takedowns](bug-large-write-holds-takedowns.md)
- [One large price file killed every server](bug-large-write-kills-all-servers.md)
- [A large write of vectors shed ordinary queries](bug-large-write-sheds-queries.md)
- [After a skip of epochs, a late router never delivered its upsert](bug-late-router-never-registers.md)
- [A new leader acknowledged writes at positions that running servers held](bug-leader-reused-held-positions.md)
- [A healthy node of another cluster at a dead node's address stopped routers](bug-live-foreign-node-stops-routers.md)
- [The live recall counted blocked string ids from 2^63 on](bug-live-recall-counts-blocked-numbers.md)
- [Live recall stopped on a busy host](bug-live-recall-on-busy-host.md)
- [`gc` left its lock after a short outage of the store](bug-lock-remains-after-outage.md)
- [A query with over 4 MiB of excluded string ids timed out](bug-long-exclusion-list-timed-out.md)
- [Searches by id missed the recall once the longest rows were removed](bug-long-rows-below-the-outlier-limit.md)
- [A stream of long non-ASCII tags delayed other clients (P11)](bug-long-tags-delay-others.md)
- [One lost fingerprint turned off the space check of all shards](bug-lost-fingerprint-skips-space-check.md)
- [Lost fingerprints of cells made a right version look like another model](bug-lost-fingerprints-on-cells-refuse-right-version.md)
- [A node deleted the only copy of a lost blocklist](bug-lost-list-deleted-from-cache.md)
- [After a restore, nodes took a router's lost blocklist for their own](bug-lost-list-has-equal-sequence.md)
- [One lost part of a withdrawn upsert's log blocked `gc`](bug-lost-log-part-blocks-gc.md)
- [A lost previous version blocked the rollout of an intact one](bug-lost-previous-version-blocks-rollout.md)
- [A routing table from lost log entries was served, or stopped healthy routers](bug-lost-table-of-diverged-peer.md)
- [An export undid an upsert of one tag field](bug-lost-tag-field.md)
- [After a restore of the store, every later full rollout was rejected](bug-lost-upsert-log-blocks-rollouts.md)
- [A stale export undid upserts that were not in the sample (L1)](bug-lost-upserts-sampled.md)
- [An older export undid upserts of vectors that moved by far over 1%](bug-lost-vector-upserts.md)
- [A rollback from a lost full version was refused for lack of memory](bug-lost-version-fills-memory.md)
- [A merge blocked an id again without a warning](bug-merge-blocked-an-id-without-a-warning.md)
- [A merge applied each change to all versions or to none](bug-merge-ignored-the-versions.md)
- [A merge put another model's vectors into a space](bug-merge-mixed-models.md)
- [`restore` replaced newer writes, exports and unblocks with older ones](bug-merge-preferred-older-changes.md)
- [A merge reverted an export on nodes of 0.4.0](bug-merge-reverted-an-export-on-old-nodes.md)
- [Merged lists were larger than a node counted](bug-merged-lists-exceed-estimate.md)
- [An upsert without vectors took rows out of the outlier cell](bug-metadata-upsert-drops-outliers.md)
- [Each version made new metric series](bug-metric-series-per-version.md)
- [After `migrate`, a build could not be withdrawn](bug-migrated-history-has-no-lineage.md)
- [Migrated upserts replaced the values of a newer export](bug-migrated-upserts-replaced-a-newer-export.md)
- [`migrate` forgot the deletion of a string id that no version had](bug-migration-forgot-a-hashed-deletion.md)
- [The new cluster retired a version that clients of the old one used](bug-migration-retires-version-in-use.md)
- [A minority of another model's rows was activated](bug-minority-of-another-model.md)
- [A waiting rollout activated on the counts of lagging nodes](bug-missing-vector-gate-ignores-lag.md)
- [An activation did not count the writes of its last two seconds](bug-missing-vector-gate-races-with-writes.md)
- [A misspelt `--tag-field` was accepted in silence (open for upserts)](bug-misspelt-tag-field.md)
- [Processes of the previous release missed tags and takedowns (W13)](bug-mixed-releases.md)
- [Updates made a narrow range filter 36 times as slow](bug-narrow-range-after-updates.md)
- [Near duplicates below a probe's threshold were lost](bug-near-duplicates-below-the-threshold.md)
- [Near duplicates in the outlier cell missed the recall](bug-near-duplicates-in-the-outlier-cell.md)
- [An auxiliary copy is released while the load needs it](bug-needed-auxiliary-copy-is-released.md)
- [A new server loaded nothing while the store was down](bug-new-server-needs-the-store.md)
- [On NFS, a cut-off server took a cached "no such file" for the end of the log](bug-nfs-lookup-cache-hides-staleness.md)
- [Nothing was repaired while a version was held](bug-no-repair-while-held.md)
- [A node exceeded the limit that it had just lowered (O11)](bug-node-exceeds-lowered-limit.md)
- [A rolling restart while the store hung left the routers unready](bug-node-ready-before-verification.md)
- [A node with failed replicas was ready](bug-node-ready-with-failed-replicas.md)
- [A takedown was confirmed by the replacement of a node that a router still used](bug-node-replaced-before-lease-ends.md)
- [Nodes could not restart without the store or a controller (O18)](bug-node-restart-without-control-plane.md)
- [A job with last week's model removed its items](bug-old-model-writer-removes-items.md)
- [An older export undid upserts after an attribute changed its type](bug-old-value-in-another-type.md)
- [A build from an older export reverted served updates](bug-older-export-reverts-served-update.md)
- [Ties of negative ids, and ids of a pinned version](bug-order-and-id-types.md)
- [Large upserts of ordinary rows became outliers under `l2`](bug-ordinary-l2-upserts-become-outliers.md)
- [A rollout of another alias displaced a needed auxiliary copy](bug-other-alias-displaces-auxiliary-copy.md)
- [Another model's vectors entered a version of cells](bug-other-model-on-cells.md)
- [A small upsert from another model passed on a clustered catalog](bug-other-model-on-clustered-catalog.md)
- [A refresh from another model passed in a shard with small norms](bug-other-model-with-small-norms.md)
- [Two overlapping `gc` runs deleted the blobs of the active version](bug-overlapping-gc.md)
- [Overload gives partial answers with a short timeout](bug-overload-gives-partial-answers.md)
- [Upserts published a manifest that nothing could read](bug-oversized-manifest.md)
- [The takedown of a padded id outlasted its removal](bug-padded-id-blocks-its-number.md)
- [`lockstep-parquet` dropped input and exited 0](bug-parquet-dropped-input.md)
- [Parquet ids of `decimal32` or `decimal64`, and tag parts of only nulls, were refused](bug-parquet-refuses-valid-types.md)
- [After SIGTERM, the builder of `lockstep-parquet` ran on and published](bug-parquet-sigterm-leaves-builder.md)
- [A Parquet upsert of one tag column erased the others (L2)](bug-parquet-upsert-erases-tags.md)
- [A partial answer omitted the shards of a healthy node](bug-partial-answer-omits-healthy-node.md)
- [Partial answers missed the recall on the shards that answered](bug-partial-answer-recall.md)
- [Partial queries time out beside nodes that pause repeatedly (open)](bug-partial-query-outlasts-timeout.md)
- [The peak counts load twice when it moves between routers](bug-peak-counts-moving-load-twice.md)
- [A peak during a hold or a failure made the capacity seem ten times higher](bug-peak-without-cpu-time.md)
- [An activation erased a pending item, or one of its values](bug-pending-item-skips-fit-check.md)
- [Pending items were loaded past the memory limit](bug-pending-items-exceed-memory-limit.md)
- [A build took its pending items from the wrong version, or from none](bug-pending-items-from-wrong-version.md)
- [The loss of the one replica that was ahead failed queries](bug-pin-on-one-replica.md)
- [A plan was accepted although its last hit was far below the prediction](bug-plan-accepted-below-its-prediction.md)
- [A version with position 0 was bound to the default cluster](bug-position-zero-binds-cluster.md)
- [A rollout waits a minute for a mirror that never prefetches](bug-prefetch-waits-for-mirror-that-never-fetches.md)
- [Upserts of release 0.2.0 were protected only by a sample](bug-previous-release-upserts-sampled.md)
- [The previous version was freed while a client used it](bug-previous-version-freed-in-use.md)
- [The search for the log's end delayed a failover on NFS](bug-probes-delayed-a-failover-on-nfs.md)
- [Four documented conditions raised no alert](bug-problems-raise-no-alert.md)
- [`publish` ignored `--trust-space`](bug-publish-ignores-trust-space.md)
- [Python could not list every blocked id](bug-python-blocklist-listing.md)
- [Python dropped the builder's warnings, and Parquet refused `_SUCCESS`](bug-python-build-messages.md)
- [The Python package with the previous release's binary stored ids in quotes](bug-python-build-with-previous-binary.md)
- [Python published a date as a version name of microseconds](bug-python-date-as-version-name.md)
- [Python confirmed a takedown that a 0.2.0 cluster did not apply](bug-python-decimal-id-in-previous-release.md)
- [Python stored the names of enum members as attribute values](bug-python-enum-values.md)
- [A `TagFilter` from an iterator stopped filtering](bug-python-filter-iterator.md)
- [Python stored some float32 columns as float64](bug-python-float32-column.md)
- [Forked Python workers hung, or crashed their parent](bug-python-fork.md)
- [Python refused to block the decimal string of a negative or large id](bug-python-refuses-decimal-ids.md)
- [Python's `roll_back` ignored `discard_upserts` without `past_upserts`](bug-python-rollback-ignores-discard.md)
- [Python's `roll_out` raised `BusyError` when it made the leader resume a lost cluster](bug-python-rollout-busy-on-resumption.md)
- [A timeout in Python often names no shard](bug-python-timeout-names-no-shard.md)
- [A blocking Python client with TLS did not reconnect after all its servers were down](bug-python-tls-never-reconnects.md)
- [Python raised undocumented errors for malformed arguments](bug-python-undocumented-errors.md)
- [Python took keys, masks and sets for values](bug-python-wrong-containers.md)
- [Python queries failed while a zone with three or more routers hung](bug-python-zone-of-silent-routers.md)
- [Vector queries next to stored rows missed the recall under `dot`](bug-queries-next-to-stored-rows.md)
- [A rebuild changed the index or the vector type](bug-rebuild-changes-index.md)
- [Searches within small clusters missed their recall](bug-rebuild-recall-of-small-clusters.md)
- [A rebuild undid a later refresh](bug-rebuild-undoes-refresh.md)
- [Shards of cells missed the recall at a small k on many nodes](bug-recall-on-many-nodes.md)
- [One recomputed tag field exempted all tags from the content gate](bug-recomputed-tag-field-exempts-others.md)
- [A recovered cluster stopped after a later loss of etcd](bug-recovered-cluster-loses-etcd.md)
- [A recovery drill took over the running cluster (L16)](bug-recovery-drill-takes-over-cluster.md)
- [A refill of etcd adopted the cluster of one leftover server](bug-refill-adopts-earlier-cluster.md)
- [A refresh displaces an auxiliary copy that the peak needs](bug-refresh-displaces-needed-auxiliary-copy.md)
- [After a refresh with the same rows, an item ignored its updates](bug-refresh-inherits-uncreated-ids.md)
- [A refresh mixed models in the rows that writes had changed](bug-refresh-mixes-models-in-written-rows.md)
- [A refresh of assigned shards changed items of other shards](bug-refresh-of-assigned-shards.md)
- [The refresh of cells is calibrated without its outliers](bug-refresh-of-cells-ignores-outliers.md)
- [A refresh did not measure the vectors that it replaced](bug-refresh-unmeasured-replaced-vectors.md)
- [Every refresh was refused after a merge](bug-refresh-was-refused-after-a-merge.md)
- [Refreshed product variants became outliers](bug-refreshed-variants-become-outliers.md)
- [A deletion lost its protection after 256 refreshes](bug-refreshes-displace-upsert-logs.md)
- [A refused rollout's job withdrew the version from another alias](bug-refused-rollout-withdraws-other-alias.md)
- [Blocked best items lowered the recall on many nodes](bug-rejections-on-many-nodes.md)
- [A relisted item blocked every return to its space](bug-relisted-item-blocks-return.md)
- [An item that was listed again regained its old fields](bug-relisted-item-regains-old-fields.md)
- [`blocklist remove` returns before searches have the item](bug-removal-returns-before-it-is-visible.md)
- [`remove-node` was refused for a dead router with the name of a live node](bug-remove-node-refused-for-dead-router.md)
- [A new cluster on a removed host took over the original](bug-removed-host-leads-to-cluster.md)
- [A node that a 0.2.0 leader removed joined again as draining](bug-removed-node-rejoins-draining.md)
- [A repair unloaded a shard's only serving replica](bug-repair-unloads-last-auxiliary-replica.md)
- [A repeated build failed after later writes](bug-repeated-build-differs-after-writes.md)
- [A repeated `publish` did not renew the age of its version](bug-repeated-publish-keeps-age.md)
- [A repeated `rollout` failed at its own activation](bug-repeated-rollout-at-activation.md)
- [Repeating the documented rollout job withdraws healthy versions](bug-repeated-rollout-withdraws-versions.md)
- [Repeated tags counted towards the tag limit](bug-repeated-tags-are-refused.md)
- [A repeated write lost the tags of an iterator](bug-repeated-write-loses-iterator-tags.md)
- [`blocklist replace` erased a concurrent takedown (L6)](bug-replace-erases-concurrent-takedown.md)
- [`blocklist replace` unblocked a readable list](bug-replace-ignores-readable-list.md)
- [An update of an absent item took effect at the next rollout](bug-replay-applies-ignored-update.md)
- [A replay buffered the stream without a limit](bug-replay-buffers-the-stream.md)
- [A restarted node could not replay items that were deleted long ago](bug-replay-needs-memory-of-deleted-items.md)
- [A batch named a later request, and `l2` refused tiny queries](bug-request-errors.md)
- [The fault suite reports a position that went back, where none did](bug-request-log-clock-offset.md)
- [One request's strings stalled the event loops](bug-request-strings-stall.md)
- [A reserve for writes that saves no memory moves a third of the replicas](bug-reserve-moves-replicas.md)
- [An upsert rejected a held rebuild that was still resident](bug-resident-rebuild-rejected.md)
- [A held version, another alias or a rollback made valid writes invalid](bug-resident-versions-invalidate-writes.md)
- [The test of resources over 400 cutovers failed without a leak](bug-resource-test-measured-caches.md)
- [A restart applied an update that had preceded the item's creation](bug-restart-applies-void-update.md)
- [A rolling restart lost every replica](bug-restart-cannot-replay-admitted-writes.md)
- [A restarted server answered from its old epoch (W4)](bug-restarted-server-old-epoch.md)
- [`restore` omitted a lost rollout, or activated a lost version](bug-restore-chose-the-wrong-rollouts.md)
- [A restore in place, and a partial version, were not noticed](bug-restore-in-place-was-not-noticed.md)
- [A restore lost the drain of a node that had joined after the backup](bug-restore-loses-drain-of-joined-node.md)
- [A restore of etcd undid `remove-node` of a router](bug-restore-returns-removed-router.md)
- [A restore of etcd and the store erased a takedown that the servers held](bug-restore-reuses-blocklist-sequence.md)
- [A restore without the store served blocked items (W2)](bug-restore-serves-old-blocklist.md)
- [`restore` failed for good if its longest source lacked the newest checkpoint](bug-restore-stops-at-first-source.md)
- [An epoch repeats if etcd is restored after the empty servers have started](bug-restore-under-empty-servers-repeats-epoch.md)
- [Servers with new disks answered from the epoch of an etcd snapshot](bug-restored-epoch-served.md)
- [A resumed rollout replaced its own lost rollback](bug-resumed-rollout-replaced-a-rollback.md)
- [A retried command acted twice (L7)](bug-retried-command-acts-twice.md)
- [The documented upsert job failed when it was retried](bug-retried-upsert-job.md)
- [Returning mirrors unload the auxiliary copy that they need](bug-returning-mirrors-unload-auxiliary-copy.md)
- [A node that returned without a restart exceeded its memory limit](bug-returning-node-exceeds-its-limit.md)
- [A returning router served a takedown from after a restore](bug-returning-router-misses-takedown.md)
- [A returning process with a lost command stopped the running routers](bug-returning-table-stops-routers.md)
- [Right versions were rejected on cells and after an upgrade](bug-right-versions-rejected.md)
- [`rollout X || rollback` withdrew good data](bug-rollback-after-failed-rollout.md)
- [The rollback of a bad nightly version kept it after a refresh](bug-rollback-after-refresh.md)
- [`activate X || rollback` withdrew good data](bug-rollback-after-refused-activation.md)
- [A return to a version forgot its upserts and its predecessor](bug-rollback-after-return.md)
- [After the rollback of a refresh, `rollback --past-upserts` left the bad build active](bug-rollback-after-withdrawn-refresh.md)
- [`rollback` after a timed-out `rollout` withdrew a good upsert](bug-rollback-beside-staging-rollout.md)
- [A rollback undid changes that only a catch-up had](bug-rollback-drops-catch-up.md)
- [A rollback dropped an upsert that had been withdrawn and restored](bug-rollback-drops-restored-upsert.md)
- [The rollback after a refused rollout erases the refusal](bug-rollback-erases-refusal.md)
- [A rollback or an activation erased written ids and values](bug-rollback-erases-written-value.md)
- [A rollback freed a previous version that clients still used](bug-rollback-frees-version-in-use.md)
- [`rollback --from "" --past-upserts` withdrew whatever was active](bug-rollback-from-empty-name.md)
- [A rollback from a lost version was refused once its base was retired](bug-rollback-from-lost-version-refused.md)
- [The rollback guards misjudged returns](bug-rollback-guards-after-return.md)
- [A rollback to a retired version hung while the store was down](bug-rollback-hangs-without-store.md)
- [A rollback activates a version that was never active, or misses one that is served](bug-rollback-misreads-the-lineage.md)
- [The refusal of a rollback waited for the store](bug-rollback-refusal-waits-for-store.md)
- [The rollback of a version with an exact catch-up was refused](bug-rollback-refused-after-exact-catch-up.md)
- [The rollback of an exact catch-up was refused if the build encoded its items again](bug-rollback-refused-after-reencoding.md)
- [Right rollbacks were refused after an upgrade from 0.2.0](bug-rollback-refused-after-upgrade.md)
- [The rollback of an exact catch-up was refused after a withdrawal during its hold](bug-rollback-refused-after-withdrawal.md)
- [A rollback to the active version crashed every controller](bug-rollback-to-active-version.md)
- [A rollback to the resident version hung after a node died](bug-rollback-waits-for-memory.md)
- [A rollout at 1.4 times the memory refused writes, or was refused for the changes](bug-rollout-beside-changes.md)
- [The gate admitted a rollout that displaced a needed auxiliary copy](bug-rollout-displaces-needed-auxiliary-copy.md)
- [Nothing refused a rollout that could not carry the peak with one node down (O9)](bug-rollout-ignores-peak.md)
- [A router kept every node name that it had seen](bug-router-node-list-grows.md)
- [A router answered at a lower log position than before](bug-router-position-decreases.md)
- [A router was ready before it could answer (O20)](bug-router-ready-too-early.md)
- [A router that registers before etcd's refill is not bound to the visible writes](bug-router-registers-before-the-refill.md)
- [A router with a new lease answers without a visible write](bug-router-rejoins-behind-a-visible-write.md)
- [Routers were unready after a rollback from a lost refresh](bug-routers-unready-for-lost-version.md)
- [S3: a wrong range crashed `build`, and credentials stalled takedowns (O6)](bug-s3-ranges-and-credentials.md)
- [A slow completion or an invalid listing failed a build on S3](bug-s3-slow-or-invalid-response.md)
- [A sample of the shards gave the wrong recall](bug-sampled-calibration.md)
- [A server that was killed just after a restart did not answer with only the store](bug-saved-table-blocks-restart.md)
- [A second cluster took the identity of a running one](bug-second-cluster-resumes-running-one.md)
- [A second skip of epochs discarded acknowledged upserts](bug-second-epoch-skip-discards-upsert.md)
- [A replaced server that still served was forgotten](bug-serving-server-forgotten.md)
- [A shard's recall depended on its index in the merged lists](bug-shard-recall-depends-on-merge-order.md)
- [Searches by the ids of shifted rows miss the recall](bug-shifted-rows-of-a-full-build.md)
- [3.5 MB of attributes took 21 fetches](bug-short-attributes-take-many-fetches.md)
- [A short page with `group_limit` was not the last](bug-short-page-with-group-limit.md)
- [The router skipped shards of cells that held long rows](bug-skipped-shards-with-long-rows.md)
- [A slight overload held a long queue, and failed calls with short timeouts (Q26, P11)](bug-slight-overload-holds-a-queue.md)
- [One slow append counted as a loss of etcd](bug-slow-append-counted-as-etcd-loss.md)
- [A validation of over 60 s never started its rollout beside upserts](bug-slow-validation-never-starts-beside-upserts.md)
- [A rollout could never start on a slow store](bug-slow-validation-never-starts.md)
- [Four small faults of the command line](bug-small-command-line-faults.md)
- [Queries for a topic with fewer than k items missed the recall](bug-small-topic-with-large-k.md)
- [A small upsert from another model passed under the base's space name](bug-small-upsert-from-other-model.md)
- [A small upsert with a false space name passed (partly open)](bug-small-upsert-with-false-space.md)
- [A smaller `up` after a crash blocked takedowns](bug-smaller-resume-after-crash.md)
- [`space create` accepted probes of another model than the active version's](bug-space-probes-contradict-version.md)
- [A split build of an earlier release failed after all of its shards](bug-split-build-across-upgrade.md)
- [A split build mixed inputs](bug-split-build-mixed-inputs.md)
- [A split build with a lost log position undid later writes](bug-split-build-with-lost-position.md)
- [`publish` skipped the sample if no step had ids](bug-split-build-without-ids-skips-sample.md)
- [The worker of a small shard was refused with the right model](bug-split-worker-of-small-shard-refused.md)
- [A worker's partly overwritten file mixed two models](bug-split-worker-with-partly-stale-file.md)
- [A split build accepted another model from the worker of a small shard](bug-split-worker-with-small-shard.md)
- [Workers with disjoint rows mixed two models](bug-split-workers-with-disjoint-rows.md)
- [A staged rebuild brought back a withdrawn upsert](bug-staged-rebuild-undoes-rollback.md)
- [A staged rollback target answered with an epoch](bug-staged-rollback-target-has-epoch.md)
- [A staged version answered before it was warm](bug-staged-version-answers-partially.md)
- [Staging time grew with the square of a node's replicas](bug-staging-time-is-quadratic.md)
- [One slow reply stopped all hedges to its node](bug-stale-estimate-blocks-hedges.md)
- [Stalled hosts made routers shed queries far below the capacity (P8)](bug-stalls-shed-queries.md)
- [A starting server told a recovering leader that it had no table](bug-starting-server-answers-empty-table.md)
- [A starved leader reads the log again](bug-starved-leader-reads-the-log-again.md)
- [`status` omitted a stopped router of 0.2.0 that failed takedowns](bug-status-hides-router-of-previous-release.md)
- [`status` omitted a stopped standby, a cause and a time](bug-status-omits-causes.md)
- [The status page hid a dead router and a rejected version (N1)](bug-status-page-hides-faults.md)
- [`status` showed a log position before an acknowledged write](bug-status-position-preceded-a-write.md)
- [Stock gRPC clients never left a hung router (O5)](bug-stock-clients-stay-on-hung-router.md)
- [Stock gRPC clients never left an unready router (O5)](bug-stock-clients-stay-on-unready-router.md)
- [A repeated build did not sync its version's directory](bug-store-directory-sync.md)
- [A controller did not exit while its store hung](bug-store-outage-delays-exit.md)
- [After a restore of the store, no version could be rolled out (O17)](bug-store-restore-blocks-rollouts.md)
- [An applied write was reported as failed after a stream reset](bug-stream-reset-hides-applied-write.md)
- [A takedown of many similar string ids failed a running batch](bug-string-takedown-fails-batch.md)
- [STS's throttling ends a build](bug-sts-throttling-ends-a-build.md)
- [A failed save was never retried, and a hung one kept a server stale (W11)](bug-table-save-not-retried.md)
- [An upsert or a refresh of one tag field erased other tags](bug-tag-field-erases-other-tags.md)
- [A removal of absent tags bypassed the tag limit](bug-tag-limit-bypass.md)
- [Tags of one hashed shard needed more memory than a node counted](bug-tag-memory-undercounted.md)
- [One removal of tags stopped the log on every node](bug-tag-removal-stalls-every-node.md)
- [A tag update rewrote all tags of its item](bug-tag-update-rewrites-all-tags.md)
- [An outdated digest confirmed a takedown (W10)](bug-takedown-confirmed-by-old-digest.md)
- [A takedown during the restore of an etcd snapshot exited with 0 unconfirmed](bug-takedown-confirmed-by-stale-mirror.md)
- [A running batch returned a blocked item (W8)](bug-takedown-during-batch.md)
- [A takedown missed its item under another spelling (W2, W9)](bug-takedown-names-other-id.md)
- [A takedown succeeded while a process of a node could still return the item](bug-takedown-skips-running-process.md)
- [`blocklist add` exited with 0 beside a router that returned the item (W3)](bug-takedown-unconfirmed-routers.md)
- [A takedown before a recovery was lost (L14)](bug-takedown-under-temporary-cluster-id.md)
- [A series of takedowns kept a large batch from being answered](bug-takedowns-starve-batches.md)
- [The backup command failed beside a large write](bug-temporary-parts-fail-a-backup.md)
- [A truncated refresh of cells became active](bug-truncated-refresh-of-cells.md)
- [A version's types refused or hid values](bug-types-refuse-or-hide-values.md)
- [Unblocking one id exposed another (W2)](bug-unblock-exposes-other-item.md)
- [`blocklist remove` returned before the item was back (W7)](bug-unblock-returns-early.md)
- [Large replies closed connections and exceeded the router's memory](bug-unbounded-replies.md)
- [A lost rollout replaced a later command that had changed nothing](bug-unchanged-command-had-no-order.md)
- [The version before a build was wrong or unknown after a return](bug-unknown-version-before-build.md)
- [An active version that no node could load blocked its own rollback](bug-unloadable-version-blocks-rollback.md)
- [Short-lived clients made the log forget a named producer](bug-unnamed-clients-evict-producers.md)
- [An unreachable process with a newer table stopped the leader (O7)](bug-unreachable-process-blocks-leader.md)
- [A recovery discarded the last takedown if its blob or record was damaged](bug-unreadable-takedown-discarded.md)
- [`activate` during a store outage counted as a failed rollout](bug-unsaved-activation-counts-as-failed.md)
- [Unused slots hid a narrow filter](bug-unused-slots-hide-a-narrow-filter.md)
- [A resumed `up` blocked takedowns, or did not start](bug-up-cannot-resume.md)
- [`up` forgot `--etcd-binary`](bug-up-forgets-etcd-binary.md)
- [A resumed `up` overwrote its saved settings](bug-up-resume-overwrites-settings.md)
- [Upserts lost their protection across the upgrade from 0.2.0](bug-upgrade-drops-guards.md)
- [A new leader trusted the upsert checks of release 0.2.0](bug-upgrade-skips-upsert-comparison.md)
- [After an upgrade, `rollback --to` activated a rejected base](bug-upgraded-cluster-activates-rejected-base.md)
- [An upsert stored other attribute values than it was given](bug-upsert-changes-attribute-values.md)
- [An upsert wrote the previous model's vectors into a new space (W1)](bug-upsert-from-previous-model.md)
- [Release 0.2.0 read a new upsert log as empty](bug-upsert-log-across-releases.md)
- [The capacity gate judged an upsert by some of its shards, or not at all](bug-upsert-measured-in-part.md)
- [An upsert accepted another model beside edited items](bug-upsert-mixes-other-model-with-edits.md)
- [An upsert of the previous version is busy while a client uses that version (open)](bug-upsert-of-previous-version-is-busy.md)
- [Edited products with variants were refused as another model](bug-upsert-of-variants-refused.md)
- [One lagging node blocked every upsert](bug-upsert-waits-for-lagging-node.md)
- [An upsert without vectors crashed on `ivf` (O1)](bug-upsert-without-vectors-crash.md)
- [`ivf` missed upserted rows](bug-upserted-rows-missed.md)
- [A held version or one full node blocked upserts](bug-upserts-blocked-by-held-version.md)
- [Frequent upserts kept an unused previous version](bug-upserts-keep-previous-version.md)
- [Values changed silently, and ordinary input was refused (W5, O12)](bug-values-change-silently.md)
- [Values changed their type in refreshes and upserts](bug-values-change-type.md)
- [Some values and files meant different things in different interfaces](bug-values-differ-between-interfaces.md)
- [Queries timed out while a distant client's flow-control window grew](bug-window-starts-slowly.md)
- [A discarded upsert log expired early](bug-withdrawn-log-expires-early.md)
- [A version becomes active after its withdrawal has succeeded](bug-withdrawn-rollout-activates-after-failover.md)
- [A write after the build lost or changed an item](bug-write-after-the-build.md)
- [A write was acknowledged and dropped because of its sequence](bug-write-dropped-by-its-sequence.md)
- [One fast writer made answers stale without bound, and then failed searches](bug-writer-outruns-nodes.md)
- [Writers stayed on a cut-off or paused router](bug-writers-stay-on-cut-off-router.md)
- [Writes switched the content gate off](bug-writes-switch-off-content-gate.md)
- [Written rows lowered the recall](bug-written-best-hits.md)
- [A written 19.99 failed `min=19.99`, and integers were rounded](bug-written-number-is-rounded.md)

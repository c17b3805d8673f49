# The bugs of release 0.2.0, by id

L is lost data, W a wrong answer, O an outage, and N a false status or a needless refusal. *Fixed* means that the reported case no
longer shows. The last column also names the variants that later testers found and that remain among the
[known issues](../docs/known-issues.md). Bugs without an id are in [the index](README.md#bugs).

| Id | Entries | State |
|---|---|---|
| L1 | [lost upserts sampled](bug-lost-upserts-sampled.md), [previous release upserts sampled](bug-previous-release-upserts-sampled.md), [derived logs missed or replaced](bug-derived-logs-missed-or-replaced.md) | Fixed; open after an attempt: unsampled changes of 0.2.0 whose bases are deleted |
| L2 | [parquet upsert erases tags](bug-parquet-upsert-erases-tags.md) | Fixed |
| L3 | [damaged versions pass](bug-damaged-versions-pass.md) | Fixed; open after an attempt: a shuffled tag field beside an intact one, or without a `NAME=` |
| L4 | [etcd member on old disk](bug-etcd-member-on-old-disk.md) | Fixed |
| L5 | [activation lost with all disks](bug-activation-lost-with-all-disks.md) | Fixed |
| L6 | [replace erases concurrent takedown](bug-replace-erases-concurrent-takedown.md) | Fixed |
| L7 | [retried command acts twice](bug-retried-command-acts-twice.md) | Fixed |
| L8 | [rollback after failed rollout](bug-rollback-after-failed-rollout.md) | Fixed |
| L9 | [held refresh skips upsert check](bug-held-refresh-skips-upsert-check.md) | Fixed |
| L10 | [old value in another type](bug-old-value-in-another-type.md) | Fixed |
| L11 | [rollback after refresh](bug-rollback-after-refresh.md) | Fixed; open after an attempt: the version before a build is unknown after some returns |
| L12 | [command acts on unchosen target](bug-command-acts-on-unchosen-target.md) | Fixed |
| L13 | [etcd recovery loses commands](bug-etcd-recovery-loses-commands.md) | Fixed; open after an attempt: commands on both sides of a restore of etcd and the store |
| L14 | [takedown under temporary cluster id](bug-takedown-under-temporary-cluster-id.md), [early takedown lost with etcd](bug-early-takedown-lost-with-etcd.md) | Fixed; open after an attempt: a recovery in a second etcd |
| L15 | [inheritance skipped after takedown](bug-inheritance-skipped-after-takedown.md) | Fixed |
| L16 | [recovery drill takes over cluster](bug-recovery-drill-takes-over-cluster.md) | Fixed |
| L17 | [gc deletes needed version](bug-gc-deletes-needed-version.md) | Fixed |
| L18 | [store directory sync](bug-store-directory-sync.md) | Fixed |
| L19 | [truncated refresh of cells](bug-truncated-refresh-of-cells.md) | Fixed |
| L20 | [content gate dead rows](bug-content-gate-dead-rows.md) | Fixed |
| L21 | [parquet dropped input](bug-parquet-dropped-input.md) | Fixed |
| L22 | [id names other item](bug-id-names-other-item.md) | Fixed |
| W1 | [upsert from previous model](bug-upsert-from-previous-model.md), [small upsert with false space](bug-small-upsert-with-false-space.md) | Fixed; open after an attempt: under 9 replaced rows; [whole topics](bug-large-upsert-of-clustered-model.md); not attempted: models with a few dominant axes |
| W2 | [takedown names other id](bug-takedown-names-other-id.md), [unblock exposes other item](bug-unblock-exposes-other-item.md), [restore serves old blocklist](bug-restore-serves-old-blocklist.md) | Fixed |
| W3 | [takedown unconfirmed routers](bug-takedown-unconfirmed-routers.md), [takedown during batch](bug-takedown-during-batch.md), [lost list has equal sequence](bug-lost-list-has-equal-sequence.md) | Fixed; open after an attempt: an unknown router; a router paused through a restore, with an earlier release or a fast clock |
| W4 | [restarted server old epoch](bug-restarted-server-old-epoch.md) | Fixed |
| W5 | [values change silently](bug-values-change-silently.md) | Fixed |
| W6 | [upserted rows missed](bug-upserted-rows-missed.md), [drifted query recall](bug-drifted-query-recall.md), [shifted rows of a full build](bug-shifted-rows-of-a-full-build.md) | Fixed; open after an attempt: a few hundred shifted rows with ordinary norms |
| W7 | [abort returns early](bug-abort-returns-early.md), [unblock returns early](bug-unblock-returns-early.md) | Fixed |
| W8 | [takedown during batch](bug-takedown-during-batch.md) | Fixed |
| W9 | [takedown names other id](bug-takedown-names-other-id.md) | Fixed |
| W10 | [takedown confirmed by old digest](bug-takedown-confirmed-by-old-digest.md) | Fixed |
| W11 | [table save not retried](bug-table-save-not-retried.md) | Fixed |
| W12 | [data directory of another cluster](bug-data-directory-of-another-cluster.md) | Fixed |
| W13 | [mixed releases](bug-mixed-releases.md), [first release not refused](bug-first-release-not-refused.md) | Fixed |
| W16 | [other model on cells](bug-other-model-on-cells.md) | Fixed |
| W17 | [split build mixed inputs](bug-split-build-mixed-inputs.md), [split worker with partly stale file](bug-split-worker-with-partly-stale-file.md) | Fixed |
| W18 | [values change type](bug-values-change-type.md) | Fixed |
| W19 | [python wrong containers](bug-python-wrong-containers.md) | Fixed |
| W24 | [client stale epoch](bug-client-stale-epoch.md) | Fixed |
| W25 | [python filter iterator](bug-python-filter-iterator.md) | Fixed |
| W26 | [recall on many nodes](bug-recall-on-many-nodes.md), [skipped shards with long rows](bug-skipped-shards-with-long-rows.md) | Fixed; open after an attempt: the first percentile in earlier builds of cells with long rows |
| W27 | [order and id types](bug-order-and-id-types.md) | Fixed |
| O1 | [upsert without vectors crash](bug-upsert-without-vectors-crash.md) | Fixed |
| O2 | [cutover sheds queries](bug-cutover-sheds-queries.md) | Fixed |
| O3 | [costly client delays others](bug-costly-client-delays-others.md) | Fixed |
| O4 | [etcd new name loses quorum](bug-etcd-new-name-loses-quorum.md) | Fixed |
| O5 | [stock clients stay on hung router](bug-stock-clients-stay-on-hung-router.md), [stock clients stay on unready router](bug-stock-clients-stay-on-unready-router.md) | Fixed |
| O6 | [s3 ranges and credentials](bug-s3-ranges-and-credentials.md) | Fixed |
| O7 | [unreachable process blocks leader](bug-unreachable-process-blocks-leader.md) | Fixed |
| O8 | [clock step ends retention](bug-clock-step-ends-retention.md) | Fixed |
| O9 | [rollout ignores peak](bug-rollout-ignores-peak.md), [live recall on busy host](bug-live-recall-on-busy-host.md), [upsert measured in part](bug-upsert-measured-in-part.md) | Fixed |
| O10 | [killed gc loses name](bug-killed-gc-loses-name.md) | Fixed |
| O11 | [node exceeds lowered limit](bug-node-exceeds-lowered-limit.md) | Fixed |
| O12 | [values change silently](bug-values-change-silently.md) | Fixed |
| O13 | [rollback to active version](bug-rollback-to-active-version.md) | Fixed |
| O14 | [unbounded replies](bug-unbounded-replies.md) | Fixed |
| O15 | [request strings stall](bug-request-strings-stall.md) | Fixed |
| O16 | [rollback waits for memory](bug-rollback-waits-for-memory.md) | Fixed |
| O17 | [store restore blocks rollouts](bug-store-restore-blocks-rollouts.md) | Fixed |
| O18 | [node restart without control plane](bug-node-restart-without-control-plane.md) | Fixed |
| O19 | [etcd member replacement](bug-etcd-member-replacement.md) | Fixed |
| O20 | [router ready too early](bug-router-ready-too-early.md) | Fixed |
| O21 | [right versions rejected](bug-right-versions-rejected.md) | Fixed; open after an attempt: common variants; moves between topics; redrawn or residual tags; a refresh of cells after outliers |
| O22 | [oversized manifest](bug-oversized-manifest.md) | Fixed |
| O23 | [calibration memory](bug-calibration-memory.md) | Fixed |
| O24 | [encode and search retries](bug-encode-and-search-retries.md) | Fixed |
| O25 | [failures on healthy cluster](bug-failures-on-healthy-cluster.md) | Fixed |
| O26 | [previous version freed in use](bug-previous-version-freed-in-use.md) | Fixed |
| O27 | [upserts keep previous version](bug-upserts-keep-previous-version.md) | Fixed |
| O28 | [no repair while held](bug-no-repair-while-held.md) | Fixed |
| O29 | [slow validation never starts](bug-slow-validation-never-starts.md), [s3 slow or invalid response](bug-s3-slow-or-invalid-response.md), [slow validation never starts beside upserts](bug-slow-validation-never-starts-beside-upserts.md) | Fixed |
| N1 | [status page hides faults](bug-status-page-hides-faults.md), [full store not reported](bug-full-store-not-reported.md) | Fixed |
| N2 | [capacity not monotonic](bug-capacity-not-monotonic.md), [up forgets etcd binary](bug-up-forgets-etcd-binary.md) | Fixed |
| N3 | [held rollout status](bug-held-rollout-status.md) | Fixed |
| N4 | [python build messages](bug-python-build-messages.md), [split build across upgrade](bug-split-build-across-upgrade.md) | Fixed |
| N5 | [documents contradict programs](bug-documents-contradict-programs.md) | Fixed |

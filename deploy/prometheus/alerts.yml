# docs/operations/monitoring.md says what to do about each alert. A standby controller exports zeros, so
# cluster-wide gauges are read with max().
groups:
  - name: lockstep-queries
    rules:
      - alert: LockstepQueriesFailing
        expr: |
          sum(rate(lockstep_router_queries_total{code=~"UNAVAILABLE|DEADLINE_EXCEEDED|INTERNAL"}[1m]))
            > 0.001 * sum(rate(lockstep_router_queries_total[1m]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: More than 0.1% of queries fail
      - alert: LockstepSheddingLoad
        expr: sum(rate(lockstep_router_queries_total{code="RESOURCE_EXHAUSTED"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Routers shed {{ $value | humanize }} queries per second
      - alert: LockstepQueriesInWrongSpace
        expr: sum(rate(lockstep_router_queries_total{code="FAILED_PRECONDITION"}[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Clients send vectors in a space that no resident version has
      - alert: LockstepRequestsRejected
        expr: |
          sum(rate(lockstep_router_queries_total{code="INVALID_ARGUMENT"}[1m]))
            + sum(rate(lockstep_refused_requests_total{reason!="unknown_method"}[1m]))
            > 0.01 * sum(rate(lockstep_router_queries_total[1m]))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} requests per second are rejected for their token, size or content"
      - alert: LockstepRecallLow
        expr: max(lockstep_controller_problems{name="recall_low"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The recall of real queries is below the target
      - alert: LockstepLatencyHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(lockstep_router_query_seconds_bucket[1m]))) > 0.03
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The p99 latency is {{ $value | humanizeDuration }}
      - alert: LockstepInvalidReplies
        expr: increase(lockstep_router_invalid_replies_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} discarded a node's reply that failed its checks"

  - name: lockstep-cluster
    rules:
      - alert: LockstepProcessDown
        expr: up{job=~"lockstep.*"} == 0 or max(lockstep_controller_problems{name="routers_down"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ with $labels.instance }}{{ . }} does not answer{{ else }}A router holds no lease{{ end }}"
      - alert: LockstepNoLeader
        expr: absent(lockstep_controller_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller is elected, so nothing is repaired or rolled out
      - alert: LockstepNoRouter
        expr: max(lockstep_controller_problems{name="no_routers"}) > 0 or absent(lockstep_router_epoch)
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: No router holds a lease or answers a scrape, so queries get no answer
      - alert: LockstepShardUnavailable
        expr: max(lockstep_controller_min_serving_replicas) == 0 and max(lockstep_controller_epoch) > 0
        labels: {severity: critical}
        annotations:
          summary: A shard of the active version has no serving replica
      - alert: LockstepReplicasBelowFloor
        expr: |
          max(lockstep_controller_min_serving_replicas) < max(lockstep_controller_min_replicas)
            and max(lockstep_controller_epoch) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A shard of the active version has only {{ $value }} serving replicas
      - alert: LockstepReplicasMissing
        expr: max(lockstep_controller_problems{name="replicas_missing"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Shards of the active version lack replicas, and the repair has not restored them
      - alert: LockstepReplicaErrors
        expr: max(lockstep_controller_problems{name="replica_errors"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Nodes cannot load replicas
      - alert: LockstepDiskFull
        expr: max(lockstep_controller_problems{name="disk_full"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk of a node is full
      - alert: LockstepNodeMissing
        expr: max(lockstep_controller_nodes{state="missing"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes hold no lease"
      - alert: LockstepRouterBehind
        expr: lockstep_router_epoch < scalar(max(lockstep_controller_epoch))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still at epoch {{ $value }}"

  - name: lockstep-change-log
    rules:
      - alert: LockstepRestoreNeeded
        expr: max(lockstep_controller_problems{name=~"restore_needed|log_diverged|log_damaged"}) > 0
        labels: {severity: critical}
        annotations:
          summary: The store has lost part of the log; run lockstep restore
      - alert: LockstepWritesFailing
        expr: |
          sum(rate(lockstep_router_writes_total{code!="OK"}[1m])) > 0.01 * sum(rate(lockstep_router_writes_total[1m]))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} writes per second fail"
      - alert: LockstepMemoryFull
        expr: max(lockstep_controller_problems{name="memory_full"}) > 0
        labels: {severity: critical}
        annotations:
          summary: A node has no memory for more changes, so writes are refused
      - alert: LockstepNodeLagging
        expr: max(lockstep_controller_problems{name="log_lagging"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node lags behind the change log
      - alert: LockstepVectorsMissing
        expr: max(lockstep_controller_problems{name="vectors_missing"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The active version omits items that have no vector in its space

  - name: lockstep-dependencies
    rules:
      - alert: LockstepStoreUnwritable
        expr: max(lockstep_controller_problems{name=~"store_unwritable|store_error"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A controller cannot write the store, so writes, takedowns and commands fail
      - alert: LockstepVersionLost
        expr: max(lockstep_controller_problems{name="version_lost"}) > 0
        labels: {severity: warning}
        annotations:
          summary: The store lacks a version that the cluster serves
      - alert: LockstepEtcdOutOfSpace
        expr: max(lockstep_controller_problems{name="etcd_out_of_space"}) > 0
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: etcd's NOSPACE alarm is raised, so commands fail
      - alert: LockstepEtcdMemberDown
        expr: max(lockstep_controller_problems{name="etcd_members_down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An etcd member is unavailable

  - name: lockstep-rollouts
    rules:
      - alert: LockstepRolloutRefused
        expr: max(lockstep_controller_refused_rollouts) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A rollout, an activation or a rollback was refused, and has not succeeded for its alias since
      - alert: LockstepRolloutRejected
        expr: max(lockstep_controller_rollout_phase{phase="rejected"}) == 1
        labels: {severity: warning}
        annotations:
          summary: The latest rollout was rejected, and the earlier version keeps serving
      - alert: LockstepRolloutSlow
        expr: max(lockstep_controller_rollout_phase{phase=~"validating|staging"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The latest rollout has been staging for 30 minutes
      - alert: LockstepPreviousVersionInUse
        expr: max(lockstep_controller_fallback_qps) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Clients on the old encoder keep the previous version resident
      - alert: LockstepVersionStale
        expr: |
          max by (alias) (lockstep_controller_activation_epoch)
            == max by (alias) (lockstep_controller_activation_epoch offset 3h)
        labels: {severity: warning}
        annotations:
          summary: No version of alias {{ $labels.alias }} has been activated for 3 hours

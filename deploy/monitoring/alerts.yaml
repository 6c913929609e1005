# Prometheus rules. They take the nodes that share a job and a namespace to be one cluster.
groups:
  - name: tenure
    rules:
      - alert: TenureSlotsUnserved
        expr: max by (job, namespace) (tenure_partitions_unserved) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: Some keys have no owner.
          description: A takeover usually needs under a second. Run `tenure status`.
      - alert: TenureMemoryNodeUnreachable
        expr: max by (job, namespace) (tenure_pool_members_unreachable) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A memory node is down or refused.
          description: With one copy its keys wait for it. With two, no other can be spared.
      - alert: TenureCopyMissing
        expr: sum by (job, namespace) (tenure_single_copy_bytes) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: Some data has only one copy.
          description: Run `tenure repair`.
      - alert: TenureDataExposed
        expr: sum by (job, namespace) (tenure_exposed_bytes) > 0
        for: 30m
        labels: {severity: page}
        annotations:
          summary: Some data has had only one copy in reach for half an hour.
          description: Bring the memory node back, or run `tenure repair --lost`. If `repair --after` is set, the planner's log says why it has not acted.
      - alert: TenureCannotLoseAZone
        expr: >-
          max by (job, namespace) (tenure_pool_zones) > 1 and (
          sum by (job, namespace) (tenure_live_bytes) > max by (job, namespace) (tenure_pool_capacity_without_a_zone_bytes)
          or sum by (job, namespace) (tenure_same_zone_bytes) > 0
          or max by (job, namespace) (tenure_pool_zones_in_doubt) > 0)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The loss of a zone would stop writes, or cost data.
          description: "`tenure status` says what to add, or to run `tenure repair`."
      - alert: TenurePoolFull
        expr: max by (job, namespace) (tenure_pool_full) > 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: Puts are being refused.
          description: Delete keys, or add two memory nodes, since a write needs room on two.
      - alert: TenurePoolFilling
        expr: sum by (job, namespace) (tenure_live_bytes) / max by (job, namespace) (tenure_pool_capacity_bytes) > 0.67
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Live data takes over two thirds of the pool.
          description: Cleaning costs more from here on. Add a memory node now, or two once the pool is full.
      - alert: TenurePartitionFilling
        expr: tenure_fullest_partition_keys / tenure_partition_key_limit > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A partition nears its limit on keys.
          description: Use more hash tags.
      - alert: TenureSpaceStranded
        expr: max by (job, namespace) (tenure_pool_stranded_bytes / tenure_pool_capacity_bytes) > 0.003
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Crashes have stranded space, and a little more will make writes costlier.
          description: Restart the memory nodes in turn.
      - alert: TenureWorkerSaturated
        expr: rate(tenure_worker_busy_seconds_total[2m]) > 0.75 unless on (job, instance) tenure_routes_age_ms
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A worker is near its capacity.
          description: Add compute nodes. If only one is busy, run `tenure costs`.
      - alert: TenureTooFewNodes
        expr: sum by (job, namespace) (tenure_nodes_needed) > 1.1 * count by (job, namespace) (tenure_nodes_needed)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The load needs more compute nodes than are running.
          description: The scaler has failed, or has reached its limit. If the load is unexpected, run `tenure costs`.
      - alert: TenureGatewaySaturated
        expr: rate(tenure_worker_busy_seconds_total[2m]) > 0.75 and on (job, instance) tenure_routes_age_ms
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A gateway is near its capacity.
          description: It has one thread. Share its clients among more gateways.
      - alert: TenureGatewayCutOff
        expr: tenure_routes_age_ms > 10000
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A gateway reaches no compute node.
          description: Its log says why.
      - alert: TenureRequestsSlow
        expr: histogram_quantile(0.99, sum by (job, namespace, command, le) (rate(tenure_command_duration_seconds_bucket{command=~"get|set"}[2m]))) > 0.032
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One {{ $labels.command }} in a hundred takes over 32 ms.
          description: Run `tenure costs`. Look at how busy the workers are, and at the commit times of the memory nodes.
      - alert: TenureDiskTooSlow
        expr: rate(tenure_memory_journal_stalls_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Commits keep waiting for room in a journal.
          description: The disk is too slow for the writes. Add a memory node, or use a faster disk.
      - alert: TenureClockWrong
        expr: max by (job, namespace) (tenure_clocks_wrong) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A clock is over a second from the time of the cluster.
          description: Set the clock that the log names. With fewer than three machines, keys may expire late meanwhile.
      - alert: TenureTakeoversRecur
        expr: sum by (job, namespace) (increase(tenure_takeovers_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Partitions keep being taken over.
          description: Nodes are crashing or freezing, or their links to the pool are cut or stalling. The log explains each takeover.
      - alert: TenureWritesInDoubt
        expr: sum by (job, namespace) (increase(tenure_unknown_outcomes_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Clients got UNKNOWN, so their writes may or may not have been applied.
          description: A client that sent one again without reading first may have applied it twice.
      - alert: TenureClientsTurnedAway
        expr: rate(tenure_rejected_connections_total[2m]) + rate(tenure_evicted_clients_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Clients are over a limit on connections or buffers.
          description: Look at CLIENT LIST.
      - alert: TenureLoginsFailing
        expr: rate(tenure_failed_logins_total[2m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Someone keeps giving wrong passwords.
          description: Look at CLIENT LIST for connections whose cmd is auth or hello.

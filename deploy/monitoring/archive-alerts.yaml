# Prometheus rules for a cluster that runs `tenure archive`. With several such clusters, give the first rule each one's labels.
groups:
  - name: tenure-archive
    rules:
      - alert: TenureArchiverDown
        expr: absent(tenure_archive_lag_seconds)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No archiver is running.
          description: No rewind can go to the seconds that it misses once the cluster has freed its logs, or after five minutes.
      - alert: TenureArchiveBehind
        expr: min by (job, namespace) (tenure_archive_lag_seconds unless tenure_archive_covered_until_seconds == 0) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The archive covers none of the last minute.
          description: The archiver's log says whether it waits for the store or for the cluster.
      - alert: TenureArchiveEmpty
        expr: max by (job, namespace) (tenure_archive_covered_until_seconds) == 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: The archive's first copy of the keys is not finished.
          description: If tenure_archive_partitions_to_copy falls slowly, raise the archiver's --rate.
      - alert: TenureArchiveGap
        expr: max by (job, namespace) (increase(tenure_archive_gaps_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Some changes were freed before the archiver had read them.
          description: The archiver was away or too slow, or the pool is short of room. `tenure status --archive URL` shows the times that are covered.

# Prometheus rules for a cluster that `tenure standby` keeps. With several such clusters, give the first rule each one's labels.
groups:
  - name: tenure-standby
    rules:
      - alert: TenureStandbyDown
        expr: absent(tenure_standby_lag_seconds)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Nothing keeps the standby up to date.
          description: The log of `tenure standby` says why it exits. After a promotion, remove it and these rules.
      - alert: TenureStandbyBehind
        expr: min by (job, namespace) (tenure_standby_lag_seconds - tenure_standby_delay_seconds unless tenure_standby_until_seconds == 0) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The standby is over a minute further behind than its delay.
          description: If the archive is not behind too, raise --rate or --jobs, or add compute nodes to the standby.
      - alert: TenureStandbyNotWhole
        expr: max by (job, namespace) (tenure_standby_until_seconds) == 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: Some of the standby's partitions are still being copied, so it cannot be promoted at once.
          description: If tenure_standby_partitions_to_copy falls slowly, raise --rate.

# Values for the prometheus-adapter chart, which give the autoscaler its metric. Scrape every 10 s or more often.
rules:
  custom:
    - seriesQuery: tenure_worker_busy_seconds_total{namespace!="",pod!=""}
      resources: {overrides: {namespace: {resource: namespace}, pod: {resource: pod}}}
      name: {as: tenure_worker_busy_share}
      metricsQuery: avg by (<<.GroupBy>>) (rate(<<.Series>>{<<.LabelMatchers>>}[30s]))

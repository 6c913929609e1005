# Values for the prometheus-adapter chart, which give the autoscaler its metric.
rules:
  custom:
    - seriesQuery: tenure_nodes_needed{namespace!="",pod!=""}
      resources: {overrides: {namespace: {resource: namespace}, pod: {resource: pod}}}
      name: {as: tenure_nodes_needed}
      metricsQuery: max by (<<.GroupBy>>) (<<.Series>>{<<.LabelMatchers>>})

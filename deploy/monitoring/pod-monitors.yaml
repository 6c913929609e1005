# For the Prometheus Operator, which ignores the pods' annotations. Apply it in the cluster's namespace.
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: tenure}
spec:
  selector: {matchExpressions: [{key: app, operator: In, values: [tenure-compute, tenure-memory]}]}
  podMetricsEndpoints: [{port: metrics, interval: 10s}]
---
# Only gateways know of their own clients' logins, limits and UNKNOWN replies.
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: tenure-gateways}
spec:
  selector: {matchLabels: {tenure-gateway: "true"}}
  podMetricsEndpoints: [{port: tenure-metrics, interval: 30s}]

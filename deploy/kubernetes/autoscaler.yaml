# A join copies no data, so the fleet may grow at once. It shrinks slowly, because a leaver's cache goes with it.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: tenure-compute}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: tenure-compute}
  minReplicas: 3  # One for each zone.
  maxReplicas: 96
  metrics:
    # Each pod gives its share, so this runs their sum. ../monitoring/prometheus-adapter.yaml provides it.
    - type: Pods
      pods:
        metric: {name: tenure_nodes_needed}
        target: {type: AverageValue, averageValue: "1"}
  behavior:
    scaleUp:
      stabilizationWindowSeconds: 0
      policies: [{type: Percent, value: 100, periodSeconds: 15}]
    scaleDown:
      stabilizationWindowSeconds: 120
      policies: [{type: Percent, value: 25, periodSeconds: 30}]

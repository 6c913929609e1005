# A join copies no data, so the fleet may grow at once. It shrinks slowly, because a leaver's cache goes with it.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: tenure-compute}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: tenure-compute}
  minReplicas: 2
  maxReplicas: 96
  metrics:
    # Not CPU use, which is high at any load. ../monitoring/prometheus-adapter.yaml provides this.
    - type: Pods
      pods:
        metric: {name: tenure_worker_busy_share}
        target: {type: AverageValue, averageValue: 550m}  # About 70% of capacity.
  behavior:
    scaleUp:
      stabilizationWindowSeconds: 0
      policies: [{type: Percent, value: 100, periodSeconds: 15}]
    scaleDown:
      stabilizationWindowSeconds: 120
      policies: [{type: Percent, value: 25, periodSeconds: 30}]

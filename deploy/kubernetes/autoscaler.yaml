# A join copies no data, so the fleet may grow at once. It shrinks slowly, because a leaver's cache goes with it.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: tenure-compute}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: tenure-compute}
  minReplicas: 2
  maxReplicas: 32
  metrics:
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: 70}}
  behavior:
    scaleUp:
      stabilizationWindowSeconds: 0
      policies: [{type: Percent, value: 100, periodSeconds: 15}]
    scaleDown:
      stabilizationWindowSeconds: 120
      policies: [{type: Percent, value: 25, periodSeconds: 30}]

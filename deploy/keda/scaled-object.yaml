# It runs as many nodes as the greater of its two triggers asks for.
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: tenure-compute
  annotations: {scaledobject.keda.sh/transfer-hpa-ownership: "true"}
spec:
  scaleTargetRef: {name: tenure-compute}
  minReplicaCount: 3
  maxReplicaCount: 96
  triggers:
    - type: prometheus
      metadata:
        serverAddress: http://prometheus-operated.monitoring:9090
        query: sum(tenure_nodes_needed{namespace="default"})
        threshold: "1"
        # With no figure, the fleet does not shrink.
        ignoreNullValues: "false"
    # Begin a few minutes before the peak, so that machines have come and caches are warm.
    - type: cron
      metadata: {timezone: Etc/UTC, start: 45 17 * * *, end: 0 22 * * *, desiredReplicas: "6"}
  advanced:
    horizontalPodAutoscalerConfig:
      name: tenure-compute
      behavior:
        scaleUp:
          stabilizationWindowSeconds: 0
          policies: [{type: Pods, value: 96, periodSeconds: 15}]
        scaleDown:
          stabilizationWindowSeconds: 120
          policies: [{type: Percent, value: 25, periodSeconds: 30}]

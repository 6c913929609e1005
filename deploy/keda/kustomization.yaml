# The same cluster, scaled by the clock as well as by its load. It needs KEDA, and no prometheus-adapter.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../kubernetes, scaled-object.yaml]
patches:
  - patch: '{$patch: delete, apiVersion: autoscaling/v2, kind: HorizontalPodAutoscaler, metadata: {name: tenure-compute}}'

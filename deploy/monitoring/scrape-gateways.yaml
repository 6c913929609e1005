# For prometheus.yml, without the Operator. A pod's annotations name one port, and that is the application's.
scrape_configs:
  - job_name: tenure-gateways
    scrape_interval: 30s
    kubernetes_sd_configs: [{role: pod, selectors: [{role: pod, label: tenure-gateway=true}]}]
    relabel_configs:
      - {source_labels: [__meta_kubernetes_pod_container_port_name], regex: tenure-metrics, action: keep}
      - {source_labels: [__meta_kubernetes_namespace], target_label: namespace}
      - {source_labels: [__meta_kubernetes_pod_name], target_label: pod}

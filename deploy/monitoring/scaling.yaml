# A Prometheus rule: the compute processes to run now, for a scaler that takes a number.
groups:
  - name: tenure-scaling
    interval: 5s
    rules:
      # It rises at once. It falls only after two minutes, because a leaver's cache goes with it.
      - record: tenure:nodes_needed
        expr: ceil(max_over_time(sum by (job, namespace) (tenure_nodes_needed)[2m:5s]))

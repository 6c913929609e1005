# Cluster clients start here, and then connect to the pods.
apiVersion: v1
kind: Service
metadata: {name: tenure}
spec:
  selector: {app: tenure-compute}
  ports:
    - {name: cluster, port: 7000}
    - {name: any-key, port: 6379}
---
# The autoscaler sets the replicas.
apiVersion: apps/v1
kind: Deployment
metadata: {name: tenure-compute}
spec:
  strategy: {rollingUpdate: {maxSurge: 25%, maxUnavailable: 0}}
  selector: {matchLabels: {app: tenure-compute}}
  template:
    metadata:
      labels: {app: tenure-compute}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7200"}
    spec:
      # It serves each partition until another node has it. A leave usually takes seconds.
      terminationGracePeriodSeconds: 300
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: tenure-compute}}
      volumes:
        - {name: secrets, secret: {secretName: tenure}}
      containers:
        - name: compute
          image: tenure
          envFrom: [{configMapRef: {name: tenure}}]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            # Pools in other namespaces have the same host names, and their pods reuse this one's addresses.
            - {name: TENURE_POOL_NAME, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            # Empty unless the cluster copies this label from nodes to their pods.
            - {name: TENURE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          args:
            - compute
            - --listen=[$(POD_IP)]:7000
            - --any-key-listen=[$(POD_IP)]:6379
            - --metrics-listen=[$(POD_IP)]:7200
            - --cache=256MiB
          ports:
            - {name: cluster, containerPort: 7000}
            - {name: any-key, containerPort: 6379}
            - {name: metrics, containerPort: 7200}
          # No CPU limit: throttling is a freeze, and a node that is frozen for 150 ms is taken over.
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          # The Service stops sending new clients here before the node begins to leave.
          lifecycle: {preStop: {exec: {command: [sleep, "5"]}}}
          readinessProbe: {httpGet: {path: /ready, port: metrics}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /health, port: metrics}, periodSeconds: 10}
          volumeMounts: [{name: secrets, mountPath: /etc/tenure, readOnly: true}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tenure-compute}
spec:
  maxUnavailable: 25%
  selector: {matchLabels: {app: tenure-compute}}

apiVersion: v1
kind: Service
metadata: {name: tenure-memory}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tenure-memory}
  ports: [{name: pool, port: 7100}]
---
# Before lowering the replicas, drain the last one with `tenure repair --drain`. Two copies need three.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tenure-memory}
spec:
  replicas: 3
  serviceName: tenure-memory
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: tenure-memory}}
  template:
    metadata:
      labels: {app: tenure-memory}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7200"}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: tenure-memory}}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: tenure-memory}}
      volumes:
        - {name: secrets, secret: {secretName: tenure}}
      containers:
        - name: memory
          image: tenure
          envFrom: [{configMapRef: {name: tenure}}]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env: [{name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}]
          args:
            - memory
            - --listen=[$(POD_IP)]:7100
            - --metrics-listen=[$(POD_IP)]:7200
            - --dir=/data/node
            - --size=4GiB
          ports: [{name: pool, containerPort: 7100}, {name: metrics, containerPort: 7200}]
          resources:
            requests: {cpu: "1", memory: 5Gi}
            limits: {memory: 5Gi}
          readinessProbe: {httpGet: {path: /ready, port: metrics}, periodSeconds: 2}
          volumeMounts:
            - {name: secrets, mountPath: /etc/tenure, readOnly: true}
            - {name: data, mountPath: /data}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 6Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tenure-memory}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tenure-memory}}

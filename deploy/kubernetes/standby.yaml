# For the standby's cluster. Set the URL, make the secret tenure-archive with the store's variables, such as AWS_REGION, and add this file to kustomization.yaml.
apiVersion: apps/v1
kind: Deployment
metadata: {name: tenure-standby}
spec:
  # One writes. The other goes on within seconds of its falling silent.
  replicas: 2
  selector: {matchLabels: {app: tenure-standby}}
  template:
    metadata:
      labels: {app: tenure-standby}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "7401"}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: tenure-standby}}
      volumes:
        # Copies and large collections wait here.
        - {name: tmp, emptyDir: {}}
        - name: secrets
          secret:
            secretName: tenure
            # Without TLS, leave out the second.
            items: [{key: password, path: password}, {key: ca.pem, path: ca.pem}]
      containers:
        - name: standby
          image: tenure
          envFrom: [{configMapRef: {name: tenure}}, {secretRef: {name: tenure-archive}}]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env: [{name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}]
          args:
            - standby
            - --from=s3://BUCKET/PATH
            - --cluster=tenure:7000
            - --metrics-listen=[$(POD_IP)]:7401
          ports: [{name: metrics, containerPort: 7401}]
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          readinessProbe: {httpGet: {path: /ready, port: metrics}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /health, port: metrics}, periodSeconds: 10}
          volumeMounts: [{name: secrets, mountPath: /etc/tenure, readOnly: true}, {name: tmp, mountPath: /tmp}]

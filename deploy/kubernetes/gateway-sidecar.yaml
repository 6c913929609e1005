# Gives an application's pods a gateway at 127.0.0.1:6379. Name your image below, and then, with Kubernetes 1.29 or later:
#   kubectl patch deployment YOURS --patch-file gateway-sidecar.yaml
spec:
  template:
    # So that ../monitoring/ finds it.
    metadata: {labels: {tenure-gateway: "true"}}
    spec:
      volumes:
        # Neither the cluster's secret nor a node's key.
        - name: tenure-login
          secret: {secretName: tenure, items: [{key: password, path: password}, {key: ca.pem, path: ca.pem}]}
      initContainers:
        - name: tenure-gateway
          image: tenure:0.5.0
          # So it starts before the application, and stops after it.
          restartPolicy: Always
          securityContext:
            {runAsNonRoot: true, allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          args:
            - gateway
            - --cluster=tenure:7000
            - --metrics-listen=[$(POD_IP)]:7300
            - --password-file=/etc/tenure/password
            - --tls-ca=/etc/tenure/ca.pem
            - --tls-name=tenure.internal
            - --log-format=json
          ports: [{name: tenure-metrics, containerPort: 7300}]
          resources:
            requests: {cpu: 50m, memory: 32Mi}
            # The most that its one thread takes (docs/production.md).
            limits: {memory: 768Mi}
          startupProbe: {httpGet: {path: /ready, port: 7300}, periodSeconds: 1, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /health, port: 7300}, periodSeconds: 10}
          volumeMounts: [{name: tenure-login, mountPath: /etc/tenure, readOnly: true}]

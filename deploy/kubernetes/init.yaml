# Runs once. Remove it from kustomization.yaml when it has completed: a Job's image cannot be changed.
apiVersion: batch/v1
kind: Job
metadata: {name: tenure-init}
spec:
  template:
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      volumes:
        - {name: secrets, secret: {secretName: tenure}}
      containers:
        - name: init
          image: tenure
          envFrom: [{configMapRef: {name: tenure}}]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env: [{name: TENURE_POOL_NAME, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}]
          # With over three memory pods, or for compute pods to read in their own zones, add --zones=NAME,... with each pod's zone.
          args: [init, --wait=10m]
          volumeMounts: [{name: secrets, mountPath: /etc/tenure, readOnly: true}]

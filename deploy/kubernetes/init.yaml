# These run once. Remove this file from kustomization.yaml when they have completed: a Job's image cannot be changed.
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
        # It waits for name-zones.sh to make tenure-zones.
        - name: init
          image: tenure
          envFrom: [{configMapRef: {name: tenure}}, {configMapRef: {name: tenure-zones}}]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env: [{name: TENURE_POOL_NAME, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}]
          args: [init, --wait=10m]
          volumeMounts: [{name: secrets, mountPath: /etc/tenure, readOnly: true}]
---
apiVersion: batch/v1
kind: Job
metadata: {name: tenure-standing-order}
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
        # A memory node that stays away is then repaired with nobody awake.
        - name: standing-order
          image: tenure
          envFrom: [{configMapRef: {name: tenure}}]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          env: [{name: TENURE_POOL_NAME, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}]
          args: [repair, --after=10m, --wait=10m]
          volumeMounts: [{name: secrets, mountPath: /etc/tenure, readOnly: true}]

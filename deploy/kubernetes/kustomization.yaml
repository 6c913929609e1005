apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [memory.yaml, init.yaml, compute.yaml, autoscaler.yaml]

# Set newName to where you pushed the image.
images:
  - {name: tenure, newName: tenure, newTag: 0.5.0}

# Editing the settings must not restart the memory nodes, nor run init again.
generatorOptions: {disableNameSuffixHash: true}
configMapGenerator:
  - name: tenure
    literals:
      - TENURE_POOL=tenure-memory-0.tenure-memory:7100,tenure-memory-1.tenure-memory:7100,tenure-memory-2.tenure-memory:7100
      - TENURE_SECRET_FILE=/etc/tenure/secret
      - TENURE_PASSWORD_FILE=/etc/tenure/password
      - TENURE_ADMIN_PASSWORD_FILE=/etc/tenure/admin-password
      - TENURE_LOG_FORMAT=json
      # For users, add users.acl to the secret, and to the items of each sidecar, with its --acl-file.
      # - TENURE_ACL_FILE=/etc/tenure/users.acl
      # To do without TLS, put TENURE_NO_TLS=true in place of these four.
      - TENURE_TLS_CERT=/etc/tenure/node.pem
      - TENURE_TLS_KEY=/etc/tenure/node.key
      - TENURE_TLS_CA=/etc/tenure/ca.pem
      - TENURE_TLS_NAME=tenure.internal

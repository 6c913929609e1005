#!/bin/sh
# Tells init.yaml in which zone each memory pod is. Their volumes then keep them there. Arguments go to kubectl.
set -eu

pool=$(kubectl "$@" get configmap tenure --output 'jsonpath={.data.TENURE_POOL}')
zones=
for address in $(echo "$pool" | tr , ' '); do
    pod=${address%%.*}
    kubectl "$@" wait --for condition=PodScheduled --timeout 10m "pod/$pod"
    node=$(kubectl "$@" get pod "$pod" --output 'jsonpath={.spec.nodeName}')
    zone=$(kubectl "$@" get node "$node" --output 'jsonpath={.metadata.labels.topology\.kubernetes\.io/zone}')
    zones=$zones,$zone
done
zones=${zones#,}
case ,$zones, in
    *,,*) echo "a machine has no zone label, so each memory pod counts as a zone" >&2 && zones= ;;
esac
kubectl "$@" create configmap tenure-zones --from-literal "TENURE_ZONES=$zones"

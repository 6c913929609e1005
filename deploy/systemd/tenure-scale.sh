#!/bin/sh
# Starts this machine's compute node if the clock or the load calls for it, and stops it if neither does.
# Its settings are in scale.env. It needs curl. If Prometheus gives no figure, it fails and stops nothing.
set -eu

for name in SCALE_NUMBER SCALE_LEAST SCALE_PEAK_LEAST; do
    printenv "$name" | grep -Eqx '[1-9][0-9]{0,5}' || { echo "$name must be a number, from 1" >&2; exit 2; }
done
minutes() {
    printenv "$1" | grep -Eqx '([01]?[0-9]|2[0-3]):[0-5][0-9]' || { echo "$1 must be a time, such as 17:45" >&2; exit 2; }
    printenv "$1" | awk -F: '{ print $1 * 60 + $2 }'
}
from=$(minutes SCALE_PEAK_FROM)
until=$(minutes SCALE_PEAK_UNTIL)
now=$(export NOW && NOW=$(date +%H:%M) && minutes NOW)

# The peak may pass midnight.
in_peak=$(((now - from + 1440) % 1440 < (until - from + 1440) % 1440))
if [ $((SCALE_NUMBER <= SCALE_LEAST || in_peak && SCALE_NUMBER <= SCALE_PEAK_LEAST)) = 1 ]; then
    exec systemctl --no-block start tenure-compute
fi

answer=$(curl --fail --silent --show-error --max-time 5 --data-urlencode "query=$SCALE_QUERY" "${SCALE_PROMETHEUS%/}/api/v1/query")
needed=$(echo "$answer" | grep -o '"value":\[[^]]*' | cut -d '"' -f 4)
case $needed in
    '' | *[!0-9]*) echo "SCALE_QUERY must give one whole number, and gave: $answer" >&2 && exit 1 ;;
esac
if [ "$SCALE_NUMBER" -le "$needed" ]; then action=start; else action=stop; fi
exec systemctl --no-block $action tenure-compute

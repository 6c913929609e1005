"""An archiver is restarted while its store is silent. Nothing is archived, and no alert fires.

1. An archiver covers the present. The store freezes, and the archiver is killed.
2. It is started again a second after each exit, as tenure-archive.service does. Its metrics are read every 5 s, for 65 s.
3. promtool runs deploy/monitoring/archive-alerts.yaml on those readings, repeated for an hour.

Right: an alert of severity `page` fires within that hour. --control: the archiver is not killed. It needs promtool.
"""

import json
import signal
import time
import urllib.request
from pathlib import Path

import harness
from harness.archivers import start_archiver
from harness.bucket import Bucket
from harness.checks import check, judge
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.script import main

RULES = Path(next(iter(harness.__path__))).resolve().parents[2] / "deploy/monitoring/archive-alerts.yaml"
NAMES = ["tenure_archive_lag_seconds", "tenure_archive_covered_until_seconds"]
PERIOD, READINGS = 5, 13


def scrape(address):
    try:
        lines = urllib.request.urlopen(f"http://{address}/metrics", timeout=2).read().decode().splitlines()
    except OSError:
        return {}
    return dict(line.split() for line in lines if not line.startswith("#"))


def case(lab, control):
    cluster, bucket, port = Cluster(lab, compute=1, partitions=8), Bucket(lab), text(free_address())
    archiver = start_archiver(lab, cluster, bucket.url, "--metrics-listen", port, env=bucket.settings)
    bucket.signal(signal.SIGSTOP)
    if not control:
        archiver.kill()
    readings, starts, began = [], 0, time.time()
    while len(readings) < READINGS:
        if archiver.poll() is not None:
            time.sleep(1)
            archiver, starts = lab.spawn(*archiver.args, env=bucket.settings, stderr=(lab.folder / "log").open("a")), starts + 1
        if time.time() >= began + PERIOD * (len(readings) + 1):
            readings.append(scrape(port))
        time.sleep(0.1)
    # A process that was never restarted goes on counting.
    def later(name, lap):
        return 0 if starts or name != NAMES[0] else lap * PERIOD * READINGS
    def values(name):
        return [str(int(it[name]) + later(name, lap)) if name in it else "stale" for lap in range(56) for it in readings]
    series = [{"series": name + '{job="archive"}', "values": " ".join(values(name))} for name in NAMES]
    pages = 'count(count_over_time(ALERTS{alertstate="firing",severity="page"}[1h]))'
    test = {"interval": "5s", "input_series": series, "promql_expr_test": [{"expr": pages, "eval_time": "1h", "exp_samples": []}]}
    (lab.folder / "test.yaml").write_text(json.dumps({"rule_files": [str(RULES)], "evaluation_interval": "5s", "tests": [test]}))
    done = lab.attempt("promtool", "test", "rules", "test.yaml")
    said = done.stdout + done.stderr
    check("SUCCESS" in said or "got:" in said, said)
    seen = f"{starts} starts; lag and covered_until were {[tuple(map(it.get, NAMES)) for it in readings[::3]]}"
    return judge("SUCCESS" not in said, f"{'no' if 'SUCCESS' in said else 'a'} page in an hour; {seen}")


main(case)

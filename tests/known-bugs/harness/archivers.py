"""Starting an archiver, and waiting for it."""

import json
import subprocess
import time

from harness.checks import wait_for
from harness.network import text


def covered_until(lab, cluster, url, env=None):
    words = ["status", "--pool", cluster.pool, "--archive", url, "--json"]
    done = subprocess.run([lab.binary, *words], env=env or {}, capture_output=True, timeout=30)
    spans = (json.loads(done.stdout or "{}").get("archive") or {}).get("covered")
    return spans[-1][1] if spans else 0


def start_archiver(lab, cluster, url, *words, env=None):
    """Returns once the first copy is done."""
    words = ["archive", url, "--cluster", text(cluster.compute[0].listen), *words]
    archiver = lab.spawn(lab.binary, *words, env=env or {}, stderr=(lab.folder / "archiver.log").open("a"))
    catch_up(lab, cluster, url, env)
    return archiver


def catch_up(lab, cluster, url, env=None):
    now = time.time()
    wait_for(lambda: time.sleep(0.2) or covered_until(lab, cluster, url, env) > now, "the archive covers now", 40)

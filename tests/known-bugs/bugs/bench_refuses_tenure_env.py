"""Runs `tenure bench --address` with the variables of deploy/systemd/tenure.env that need no file, which "every tenure command
reads". Right outcome: it runs. --control leaves out TENURE_CACHE.
"""

from harness.checks import Bug
from harness.network import text
from harness.script import main
from harness.site import Site


def case(lab, control):
    site = Site(lab, lab.binary, [32] * 3)
    site.start_compute(1)
    variables = [
        f"TENURE_POOL={site.pool}",
        "TENURE_SIZE=4GiB",
        "TENURE_THREADS=1",
        *([] if control else ["TENURE_CACHE=256MiB"]),
    ]
    words = ["bench", "--address", text(site.live()[0].listen), "--keys", "1000", "--duration", "1s", "--rate", "500"]
    done = lab.attempt("env", *variables, lab.binary, *words)
    if done.returncode:
        raise Bug(f"bench exited {done.returncode}: {' '.join(done.stderr.split())[:100]}")
    return "bench ran"


main(case)

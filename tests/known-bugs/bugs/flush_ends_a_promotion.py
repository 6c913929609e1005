"""A standby is promoted. Its unit is left, so it exits 1 and restarts. An application then runs FLUSHALL.

Right: the unit exits 1 again, and writes nothing. With --old, the promotion was made by OLD_BINARY, which is 0.5.0.
--control deletes the key with DEL.
"""

import os
import subprocess
import sys
import time

from harness.archives import Archived
from harness.checks import check, expect, judge
from harness.script import main


def case(lab, control):
    first, standby = Archived(lab, mib=48), Archived(lab, mib=48)
    expect(first.client().call("SET", "trip:1", "stale"), "OK", "a write")
    first.archive()
    words, client = ("standby", "--from", first.url, *standby.node_flags), standby.client()
    lab.run(os.environ["OLD_BINARY"] if "--old" in sys.argv else lab.binary, *words, "--promote")
    check("has been promoted" in lab.attempt(lab.binary, *words).stderr, "the unit did not see the promotion")
    check(client.call(*(["DEL", "trip:1"] if control else ["FLUSHALL"])) in (1, "OK"), "the key was not deleted")
    unit = lab.spawn(lab.binary, *words, stderr=subprocess.DEVNULL)
    time.sleep(8)
    value = client.call("GET", "trip:1")
    return judge(value is None, f"the unit's exit status is {unit.poll()}, and the deleted key is {value}")


main(case)

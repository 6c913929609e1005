"""The first cluster's three machines have a memory node each. One's clock is a minute behind, and another is down, so the time
is in doubt. A standby takes a bad write, and the operator at once runs `--promote --delay 6s`.

Right: it is refused, since the standby has gone past that time. --control: no clock is wrong.
"""

import subprocess
import time

from harness.archives import Archived
from harness.checks import expect, judge, wait_for
from harness.script import main


def case(lab, control):
    first, standby = Archived(lab, compute=0, memory=[1, 2, 3], mib=48), Archived(lab, mib=48)
    machines = lab.machines(0, 0 if control else -60_000, 0)
    first.restart_memory_on(machines)
    first.add(env=machines[0])
    first.settle(30)
    client, reader = first.client(), standby.client()
    expect(client.call("SET", "trip", "good"), "OK", "a write")
    first.archive()
    first.wait_safe()
    words = lab.binary, "standby", "--from", first.url, *standby.node_flags
    lab.spawn(*words, stderr=subprocess.DEVNULL)
    first.memory[2].kill()
    time.sleep(12)
    expect(client.call("SET", "trip", "bad"), "OK", "the bad write")
    wait_for(lambda: reader.call("GET", "trip") == b"bad", "the standby takes it", 4)
    done, value = lab.attempt(*words, "--promote", "--delay", "6s"), reader.call("GET", "trip")
    return judge(done.returncode or value == b"good", f"it exited {done.returncode}, and the key is {value}")


main(case)

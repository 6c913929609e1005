"""One machine runs the first cluster. Its clock is an hour ahead for 3 s, and is then set right. A standby follows.

The writers are stopped, and the operator runs `--promote`. Right: it ends within 40 s.
With --status the archiver dies, and more writes are answered. Right: neither `status` nor `--promote` claims those.
With --feed, `tenure changes --until now` must print the last write, or fail.
--control: no step.
"""

import contextlib
import json
import struct
import subprocess
import sys
import time
from pathlib import Path

from harness.archives import Archived
from harness.checks import expect, judge, wait_for
from harness.script import main


def case(lab, control):
    first, standby, [machine] = Archived(lab, compute=0, mib=48), Archived(lab, mib=48), lab.machines(0)
    first.restart_memory_on([machine] * 3)
    first.add(env=machine)
    first.settle(30)
    archiver = first.archive(env=machine)
    words = lab.binary, "standby", "--from", first.url, *standby.node_flags
    lab.spawn(*words, stderr=subprocess.DEVNULL)
    feed = lab.binary, "changes", "--from", first.url, "--cursor-file", "cursor", "--until", "now"
    lab.run(*feed)
    for offset_ms in (0 if control else 3_600_000, 0):
        with Path(machine["MACHINE"], "offset").open("r+b") as offset:
            offset.write(struct.pack("q", offset_ms))
        time.sleep(3)
    client, reader = first.client(), standby.client()
    expect(client.call("SET", "trip:1", "paid"), "OK", "a write")
    wait_for(lambda: reader.call("GET", "trip:1"), "the standby follows", 30)
    if "--feed" in sys.argv:
        done = lab.attempt(*feed)
        return judge(
            done.returncode or "trip:1" in done.stdout, f"the feed exited {done.returncode} with {done.stdout}"
        )
    if "--status" not in sys.argv:
        promotion = lab.spawn(*words, "--promote", stderr=subprocess.DEVNULL)
        with contextlib.suppress(subprocess.TimeoutExpired):
            promotion.wait(40)
        return judge(promotion.poll() is not None, f"the promotion's exit status is {promotion.poll()}")
    archiver.kill()
    expect(client.call("SET", "trip:2", "paid"), "OK", "a later write")
    answered = time.time()
    time.sleep(8)
    status = json.loads(standby.tool("status", "--standby", "--json"))["standby"]
    said = lab.attempt(*words, "--promote").stderr.strip().splitlines()[-1]
    is_true = reader.call("GET", "trip:2") or status["until"] < answered
    claim = f"`until` is {status['until'] - answered:+.0f} s from a write that it lacks"
    return judge(is_true, f"{claim}, and the lag is {status['lag_seconds']} s. {said}")


main(case)

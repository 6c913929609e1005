"""Keeps a delayed standby from a bucket, with users, through faults, and then promotes it: BINARY [SEED] [SECONDS].

The standby may show no write that was sent less than the delay ago, no part of a transaction, and nothing older than before.
Once promoted, it must have every write that was answered before the time that it prints, and none that its delay bars.
Both tools run on machines with wrong clocks. The seed also picks the delay for the promotion.
"""

import contextlib
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from datetime import datetime

from harness.bucket import Bucket
from harness.checks import Crew, check, judge
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection, Error
from harness.script import main

DELAY, GROUPS = 12, 16
USERS = "user default on nopass ~* +@all -@admin\nuser ops on >ops-password ~* &* +@all\n"
seen = Counter()


class Site(Cluster):
    def ask_anywhere(self, commands):
        with contextlib.suppress(OSError, IndexError), Connection(random.choice(self.live()).any_key, 2) as connection:
            return connection.pipeline(commands)[-1]
        return Error("closed")

    def count_of(self, group):
        reply = self.ask_anywhere([("MULTI",), ("GET", f"{{{group}}}count"), ("LLEN", f"{{{group}}}list"), ("EXEC",)])
        if not isinstance(reply, list):
            return None
        judge(int(reply[0] or 0) == reply[1], f"group {group} has part of a transaction: {reply}")
        return reply[1]


class Tool:
    def __init__(self, lab, name, site, env, *words):
        log, self.name = (lab.folder / f"{name}.log").open("a"), name
        self.words = [name, "--cluster", ",".join(text(node.listen) for node in site.compute), *words]
        self.words += ["--user", "ops", "--password-file", str(lab.folder / "password")]
        self.spawn = lambda *more, **streams: lab.spawn(
            lab.binary, *self.words, *more, env=env, **{"stdout": log, "stderr": log} | streams
        )
        self.start()

    def start(self):
        self.process = self.spawn(*["--delay", f"{DELAY}s"] * (self.name == "standby"))

    def kill(self):
        judge(self.process.poll() is None, f"`{self.name}` exited {self.process.returncode}")
        self.process.kill()
        self.process.wait()

    def signal(self, number):
        self.process.send_signal(number)


def case(lab, _):
    seed, seconds = int([*sys.argv, 1][2]), int([*sys.argv, 50, 50][3])
    rng = random.Random(seed)
    (lab.folder / "users.acl").write_text(USERS)
    (lab.folder / "password").write_text("ops-password\n")
    bucket, with_users = Bucket(lab), ["--acl-file", str(lab.folder / "users.acl")]
    source, standby = (Site(lab, 2, mib=64, partitions=n, compute_args=with_users) for n in (8, 16))
    clocks = [machine | bucket.settings for machine in lab.machines(120_000, -120_000)]
    tools = [Tool(lab, "archive", source, clock, bucket.url) for clock in clocks]
    time.sleep(5)
    copiers = [Tool(lab, "standby", standby, clock, "--from", bucket.url) for clock in clocks]
    steps, newest = [[] for _ in range(GROUPS)], Counter()

    def write(group):
        sent = time.time()
        reply = source.ask_anywhere(
            [("MULTI",), ("INCR", f"{{{group}}}count"), ("RPUSH", f"{{{group}}}list", sent), ("EXEC",)]
        )
        seen["steps" if isinstance(reply, list) else "steps that failed"] += 1
        if isinstance(reply, list):
            steps[group].append((reply[0], sent, time.time()))

    def assert_old_enough(group, n, latest):
        young = next((sent for step, sent, _ in steps[group] if step <= n and sent > latest), None)
        judge(not young, f"group {group} is at {n}, with a write that came {(young or 0) - latest:.2f} s too late")

    def read():
        group = random.randrange(GROUPS)
        if (n := standby.count_of(group)) is not None:
            assert_old_enough(group, n, time.time() - DELAY)
            judge(n >= newest[group], f"group {group} went back from {newest[group]} to {n}")
            newest[group] = n
            seen["reads of the standby"] += 1

    with Crew() as writers:
        for group in range(GROUPS):
            writers.repeat(lambda group=group: write(group), 0.04)
        with Crew() as readers:
            readers.repeat(read, 0.003)
            end = time.time() + seconds
            while time.time() < end:
                site = rng.choice([source, standby])
                victim = rng.choice(
                    rng.choice([tools, tools, copiers, [bucket], site.compute, site.compute, site.memory])
                )
                kills = rng.random() < 0.5
                seen["faults"] += 1
                victim.kill() if kills else victim.signal(signal.SIGSTOP)
                time.sleep(rng.choice([0, 0.3, 1, 4]))
                victim.start() if kills else victim.signal(signal.SIGCONT)
                time.sleep(rng.uniform(0.2, 1))
                site.wait_safe()
        check(sum(newest.values()), "the standby took no write")
        delay = [DELAY, DELAY // 2, 0][seed % 3]
        promotion = copiers[0].spawn("--promote", *["--delay", f"{delay}s"] * (delay != DELAY), stderr=subprocess.PIPE)
        said, ended = promotion.communicate(timeout=90)[1], time.time()
        judge(promotion.returncode == 0, f"the promotion failed: {said[-500:]}")
        promoted = [standby.count_of(group) for group in range(GROUPS)]
        time.sleep(5)
    until = datetime.fromisoformat(re.search(r"answered before (\S+)\. ", said)[1]).timestamp()
    for group, n in enumerate(promoted):
        judge(standby.count_of(group) == n, f"group {group} changed after the promotion")
        assert_old_enough(group, n, ended - delay)
        least = max([newest[group], *(step for step, _, answered in steps[group] if answered < until)])
        judge(n >= least, f"group {group} was promoted at {n}, and not {least}")
    return f"promoted with a delay of {delay} s, {ended - until:.1f} s behind: {dict(seen)}"


main(case)

"""Loses more disks than the pool can bear, and follows the manual's "Accepting a loss", under a load and again and again.

The steps must end in a sound pool with every key. From then on each key must keep its value, through the stop of any node.
Settings are those of `operators`, and: single (1 for a pool of one copy), tls (1), before (steps of `operators` that may come
before each loss), disks (as empty,old), and gap (seconds after each kill, so that the first victim is suspended).
"""

import json
import signal
import time
from collections import Counter

from harness.checks import Bug, now
from harness.clients import Client
from harness.network import text
from harness.script import main
from harness.tools import Pool, say
from loads.operators import RANDOM, SET, Load, Operator


def use_tls(lab):
    """From now on every program gets its credentials from variables, as in production."""
    context = lab.certificates()
    (lab.folder / "secret").write_text("a long and random secret\n")
    files = {"TLS_CERT": "node.pem", "TLS_KEY": "node.key", "TLS_CA": "ca.pem", "SECRET_FILE": "secret"}
    settings = " ".join(f"TENURE_{name}={lab.folder / file}" for name, file in files.items())
    program = lab.folder / "tenure"
    program.write_text(f'#!/bin/sh\nTENURE_TLS_NAME=127.0.0.1 {settings} exec {lab.binary} "$@"\n')
    program.chmod(0o755)
    lab.binary = str(program)
    return context


class Losses(Operator):
    def __init__(self, lab):
        self.context = use_tls(lab) if "tls" in SET else None
        self.hosts = [int(host) for host in SET.get("hosts", "1,2,3,4").split(",")]
        self.sleepers, self.snapshots, self.is_single = [], {}, "single" in SET
        Pool.__init__(self, lab, self.hosts, int(SET.get("mib", "32")), ["--copies", "1"] * self.is_single)
        self.load = Load(self, int(SET.get("keys", "8000")))
        self.load.start()

    def start_pair(self):
        self.tls = self.context
        super().start_pair()

    def client_tool(self, *words):
        for _ in range(5):
            done = self.lab.attempt(
                self.lab.binary, *map(str, words), "--cluster", text(self.live()[0].listen), seconds=90
            )
            say(f"$ tenure {words[0]} -> exit {done.returncode}: {done.stderr.strip()[-300:]}")
            if "not ready" not in done.stderr:
                break
            time.sleep(1)
        if done.returncode:
            raise Bug(f"{words[0]} failed: {done.stderr[-400:]} {self.brief()}")

    def named_by_check(self):
        self.do("check", "--json", "--log", "off", seconds=70, lines=0)
        if "{" not in self.output:
            say("NOTE: check gave no report:", self.output[-300:])
            return []
        report = json.JSONDecoder().raw_decode(self.output[self.output.index("{") :])[0]
        say("check:", report["damaged_members"], report["problems"][:1], report["absences"][:1])
        if report["problems"] and not report["damaged_members"]:
            raise Bug(f"check names no member: {report['problems'][:2]}")
        return report["damaged_members"]

    def lose(self):
        backup, load = self.lab.folder / "backup", self.load
        backup.unlink(missing_ok=True)
        self.client_tool("backup", backup)
        victims = RANDOM.sample(self.memory, 1 if self.is_single else 2)
        numbers = [self.number(node) for node in victims]
        kinds = [RANDOM.choice(SET.get("disks", "empty,empty,old").split(",")) for _ in victims]
        for node, kind in zip(victims, kinds):
            if kind == "old":
                self.snapshot(node)
        time.sleep(1.6)
        is_stopped = RANDOM.random() < 0.25
        say("== lose", numbers, kinds, "compute stopped" * is_stopped)
        load.verify()
        judge, load.judge = load.judge, lambda *_: None
        for node in victims:
            node.kill()
            time.sleep(float(SET.get("gap", "0")))
        if is_stopped:
            self.stop_compute()
        for node, kind in zip(victims, kinds):
            self.destroy(node)
            if kind == "old":
                self.snapshots.pop(node).rename(node.disk)
            self.boot(node)
        time.sleep(RANDOM.random() * 2)
        say(self.brief())
        states = {it["id"]: it["state"] for it in self.look()["memory_nodes"]}
        numbers.sort(key=lambda number: states[number] != "refused")
        for _ in range(4):
            for number in numbers:
                self.roughly("accept-loss", "--member", number, kills=not is_stopped, harmless=("no loss to accept",))
            if not (numbers := self.named_by_check()):
                break
        else:
            raise Bug(f"check still names {numbers}")
        if is_stopped:
            self.add(), self.add()
            time.sleep(2)
        if not self.is_single:
            self.must("repair")
        time.sleep(1)  # Only a run that was not killed waits until owners have stopped refusing the node.
        self.client_tool("restore", backup, "--only-missing")
        with load.locks[0], load.locks[1], load.locks[2]:
            went_back = 0
            for key, got in zip(load.may, Client(self).many([("GET", key) for key in load.may])):
                if not isinstance(got, bytes) or not got.startswith(f"{key}/".encode()):
                    raise Bug(f"after the restore {key} is {got!r:.200}")
                version = int(got.split(b"/")[1])
                went_back += version not in load.may[key]
                load.may[key] = {version}
            load.judge = judge
        say(went_back, "keys went back")
        while self.sleepers:
            time.sleep(0.3)
            self.sleepers[-1].send_signal(signal.SIGCONT)
            self.end(self.sleepers.pop(), 20, 1)

    def inspect(self):
        if not self.is_single:
            return super().inspect()
        self.must("check")
        node = RANDOM.choice(self.memory)
        node.kill()
        self.crash()
        self.boot(node)
        return self.load.verify()


def case(lab, _):
    pool, deadline, done = Losses(lab), now() + int(SET.get("seconds", "120")), Counter()
    steps = SET.get("before", "add,move" if pool.is_single else "add,drain,lose,replace,wipe,move").split(",")
    while now() < deadline:
        if RANDOM.random() < 0.5:
            step = RANDOM.choice(steps)
            say("==", step)
            getattr(pool, "step_" + step)(RANDOM.choice(pool.memory))
            pool.inspect()
            done[step] += 1
        pool.lose()
        pool.inspect()
        done["loss"] += 1
    return f"{dict(done)}, {pool.load.count} requests"


if __name__ == "__main__":
    main(case)

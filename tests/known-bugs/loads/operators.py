"""An operator changes a pool at random under a checked load. Tools are interrupted and doubled, and compute nodes killed.

Each step has one fault, and follows the manual. After it `repair` and `check` must succeed, `status` must say safe, and
every key must be right with one memory node stopped. Settings are NAME=VALUE words: seed, seconds, hosts (as 1,2,3,3), keys,
mib, steps (as drain,add), ways (as killed,late), and old (an earlier release's program, which makes the pool) with copies.
"""

import json
import random
import shutil
import signal
import struct
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from harness.checks import Bug, Failure, now, wait_for
from harness.clients import Client, Unknown
from harness.network import free_address, text
from harness.script import main
from harness.tools import Pool, say

SET = dict(word.split("=") for word in sys.argv[2:] if "=" in word)
RANDOM = random.Random(int(SET.get("seed", "1")))


class Load:
    """Each thread owns some keys, and knows which versions each may have."""

    def __init__(self, pool, keys):
        self.pool, self.may = pool, {f"k{n}": {0} for n in range(keys)}
        self.locks, self.notes, self.count, self.longest = [threading.Lock() for _ in range(3)], [], 0, 0
        self.wrong, self.is_paused = [], False
        Client(pool).load({key: self.value(key, 0) for key in self.may})

    def start(self):
        for n in range(3):
            threading.Thread(target=self.run, args=(n,), daemon=True).start()

    @staticmethod
    def value(key, version):
        return f"{key}/{version}/".encode().ljust(1000, b".")

    def judge(self, key, got):
        if not any(got == self.value(key, version) for version in self.may[key]):
            self.wrong.append(f"{key} read {got!r:.80}, not one of {self.may[key]}")

    def run(self, n):
        client, keys = Client(self.pool), list(self.may)[n : len(self.may) // 2 : 3]
        for version in range(1, 1 << 60):
            time.sleep(0.05 if self.is_paused else 0.0005)
            if self.is_paused:
                continue
            key, start = random.choice(keys), now()
            with self.locks[n]:
                try:
                    if version % 3:
                        self.may[key].add(version)
                        got = client.call("SET", key, self.value(key, version))
                        if got == "OK":
                            self.may[key] = {version}
                    elif not isinstance(got := client.call("GET", key), str):
                        self.judge(key, got)
                    if isinstance(got, str) and got != "OK":
                        self.notes.append(got[:90])
                except Unknown:
                    self.notes.append("unknown")
                except Failure as failure:
                    self.notes.append(str(failure))
            self.count, self.longest = self.count + 1, max(self.longest, now() - start)

    def verify(self):
        with self.locks[0], self.locks[1], self.locks[2]:
            for key, got in zip(self.may, Client(self.pool).many([("GET", key) for key in self.may])):
                self.judge(key, got)
        say(f"{self.count} requests, longest {self.longest:.1f} s", Counter(self.notes).most_common(3))
        self.notes, self.longest = [], 0
        if self.wrong:
            raise Bug(f"{len(self.wrong)} wrong: {self.wrong[:3]}")


def records(path):
    data, at, found = Path(path).read_bytes(), 12, {}
    while length := struct.unpack_from("<I", data, at)[0]:
        at, end = at + 4, at + 4 + length
        while at < end:
            _, _, key, value = struct.unpack_from("<BQII", data, at)
            found[data[at + 17 : at + 17 + key].decode()] = data[at + 17 + key : at + 17 + key + value]
            at += 17 + key + value
        at += 8
    return found


class Operator(Pool):
    def __init__(self, lab):
        new, lab.binary = lab.binary, SET.get("old", lab.binary)
        self.hosts = [int(host) for host in SET.get("hosts", "1,2,3,4").split(",")]
        self.sleepers = []
        copies = ["--copies", SET["copies"]] if "copies" in SET else []
        super().__init__(lab, self.hosts, int(SET.get("mib", "32")), copies)
        self.load, self.snapshots = Load(self, int(SET.get("keys", "8000"))), {}
        self.load.start()
        if "old" in SET or copies:
            time.sleep(2)
            self.load.is_paused = True
            self.load.verify()
            self.stop_compute()
            self.snapshot(RANDOM.choice(self.memory))
            lab.binary = new
            for node in self.memory:
                node.kill()
                node.command[0] = new
                self.boot(node)
            self.roughly("migrate", "--copies", 2, kills=False)
            self.start_pair()
            self.load.is_paused = False
            self.must("repair")

    def snapshot(self, node):
        shutil.rmtree(node.disk.with_suffix(".copy"), ignore_errors=True)
        self.snapshots[node] = node.copy_disk()

    def must(self, *words):
        if self.do(*words, seconds=45, lines=3):
            raise Bug(f"{words[0]} failed: {self.output[-600:]} {self.brief()}")

    def roughly(self, *words, kills=True, harmless=("already",)):
        """Runs a tool, perhaps after an interrupted run, beside a rival or beside a crash."""
        how = RANDOM.choice(SET.get("ways", "plain,killed,killed,doubled,paused,late,crash,crash").split(","))
        delay = RANDOM.choice([0.02, 0.02, 0.05, 0.1, 0.4, 2]) * RANDOM.random()
        say(how, f"{delay:.3f}")
        first = self.begin(*words)
        time.sleep(delay)
        if how == "late":  # It wakes during a later step.
            first.send_signal(signal.SIGSTOP)
            self.sleepers.append(first)
            first = self.begin(*words)
        elif how == "killed":
            first.kill()
        elif how == "crash" and kills:
            self.crash()
        elif how in ("doubled", "paused"):
            first.send_signal(signal.SIGSTOP if how == "paused" else signal.SIGCONT)
            second = self.do(*words, seconds=45)
            first.send_signal(signal.SIGCONT)
            if 0 in (self.end(first, 45), second):
                return
        if how in ("doubled", "paused") or self.end(first, 45):
            if how != "killed":
                say("NOTE: it failed without being killed")
            if self.do(*words, seconds=45) and not any(word in self.output for word in harmless):
                raise Bug(f"{words} failed again: {self.output[-600:]} {self.brief()}")

    def crash(self):
        node = RANDOM.choice(self.compute)
        node.kill()
        node.start()

    def a_host(self):
        counts = Counter(int(node.listen[0].split(".")[3]) for node in self.memory)
        return min(set(self.hosts), key=lambda host: (counts[host], RANDOM.random()))

    def number(self, node):
        return next(it["id"] for it in self.look()["memory_nodes"] if it["address"] == text(node.listen))

    def forget(self, node):
        self.memory.remove(node)
        self.destroy(node)
        shutil.rmtree(self.snapshots.pop(node, "/nonexistent"), ignore_errors=True)

    def step_add(self, _):
        if len(self.memory) < 6:
            node = self.spare_on(self.a_host())
            self.roughly("add-memory", "--address", node)
            self.memory.append(node)

    def step_drain(self, node):
        if len(self.memory) <= len(self.hosts):
            self.step_add(node)
        self.roughly("repair", "--drain", self.number(node))
        self.forget(node)

    def is_member(self, node):
        return any(it["address"] == text(node.listen) for it in self.look()["memory_nodes"])

    def step_cancel(self, node):
        """The drain may have ended first."""
        if len(self.memory) <= len(self.hosts):
            self.step_add(node)
        drain = self.begin("repair", "--drain", self.number(node))
        time.sleep(RANDOM.choice([0.05, 0.3, 1, 3]) * RANDOM.random())
        drain.send_signal(RANDOM.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT]))
        self.roughly("repair", "--cancel")
        drain.send_signal(signal.SIGCONT)
        self.end(drain, 45)
        self.must("repair")
        if not self.is_member(node):
            self.forget(node)

    def step_abandon(self, node):
        """A node dies or freezes under a standing order, and may return as it is given up."""
        if len(self.memory) <= len(self.hosts):
            self.step_add(node)
        self.must("repair", "--after", "1s")
        node.signal(RANDOM.choice([signal.SIGKILL, signal.SIGSTOP]))
        time.sleep(RANDOM.uniform(1, 5))
        if RANDOM.random() < 0.5:
            self.crash()
        if RANDOM.random() < 0.5:
            node.signal(signal.SIGCONT) if node.running() else self.boot(node)
            time.sleep(3)
        else:
            wait_for(lambda: not self.is_member(node), "it is given up", 60)
        self.must("repair", "--after", "never")
        self.must("repair")
        if not self.is_member(node):
            self.forget(node)

    def step_lose(self, node):
        if len(self.memory) <= len(self.hosts):
            self.step_add(node)
        number = self.number(node)
        self.forget(node)
        self.roughly("repair", "--lost", number, "--wait", "1s")

    def step_replace(self, node):
        number = self.number(node)
        self.forget(node)
        spare = self.spare_on(self.a_host())
        self.roughly("repair", "--lost", number, "--address", spare)
        self.memory.append(spare)

    def step_wipe(self, node):
        self.destroy(node)
        self.boot(node)
        self.roughly("repair")

    def step_snapshot(self, node):
        self.snapshot(node)

    def step_rollback(self, node):
        if not self.snapshots:
            self.snapshot(node)
            time.sleep(1)
        node, copy = self.snapshots.popitem()
        self.destroy(node)
        copy.rename(node.disk)
        self.boot(node)
        time.sleep(RANDOM.random())
        self.roughly("repair", harmless=("empty directory",))
        if "empty directory" in self.output:
            self.step_wipe(node)

    def step_move(self, node):
        node.kill()
        self.memory.remove(node)
        node.listen = node.address = free_address(f"127.0.0.{self.a_host()}")
        self.boot(node)
        self.roughly("move-memory", "--address", node)
        self.memory.append(node)

    def step_backup(self, _):
        path = self.lab.folder / "backup"
        floor = {key: min(tuple(may)) for key, may in self.load.may.items()}
        words = ["backup", str(path), "--cluster", text(self.compute[0].listen), "--rate", "4MiB"]
        backup = self.lab.spawn(self.lab.binary, *words, env={})
        time.sleep(0.3)
        getattr(self, "step_" + RANDOM.choice(["wipe", "drain", "move"]))(RANDOM.choice(self.memory))
        if backup.wait(60):
            raise Bug("the backup failed")
        found = records(path)
        path.unlink()
        if bad := [key for key in floor if key not in found or int(found[key].split(b"/")[1]) < floor[key]]:
            raise Bug(f"the backup has {len(bad)} keys stale or missing")

    def inspect(self):
        for node in self.compute:  # The operator corrects TENURE_POOL.
            node.command[node.command.index("--pool") + 1] = ",".join(text(it.listen) for it in self.memory)
        self.must("repair")
        if self.do("check", "--json", "--log", "off", lines=0):
            report = json.JSONDecoder().raw_decode(self.output[self.output.index("{") :])[0]
            say("NOTE: check failed:", {name: it for name, it in report.items() if name != "space"})
            self.must("check")
        try:
            self.await_safe(12)
        except Failure:
            say("NOTE: not safe:", self.brief(), self.look().get("host_warning"))
            return self.load.verify()
        node = RANDOM.choice(self.memory)
        node.kill()
        self.crash()
        self.load.verify()
        self.boot(node)
        self.await_safe()
        return None


def case(lab, _):
    pool, deadline, done = Operator(lab), now() + int(SET.get("seconds", "120")), Counter()
    steps = SET.get("steps", "add,drain,cancel,abandon,lose,replace,wipe,snapshot,rollback,move,backup").split(",")
    while now() < deadline:
        step, node = RANDOM.choice(steps), RANDOM.choice(pool.memory)
        say("==", step, text(node.listen))
        getattr(pool, "step_" + step)(node)
        for sleeper in pool.sleepers[:-2]:
            pool.sleepers.remove(sleeper)
            sleeper.send_signal(signal.SIGCONT)
            pool.end(sleeper, 20, 1)
        pool.inspect()
        done[step] += 1
    return f"{dict(done)}, {pool.load.count} requests"


if __name__ == "__main__":
    main(case)

"""Runs steps that are given as words on a pool of several hosts, under a checked load, and reports waits and errors.

Settings are NAME=VALUE words: seed, hosts (as 1,1,2), zones, keys, mib, compute, gently (seconds between
random changes), and old (an earlier release's program, which makes the
pool). Each other word is a step, as `add:4 sleep:3 host:1 crash verify`: see the `step_` methods. Members go by their numbers.
"""

import signal
import sys
import time

from harness.checks import Bug, Failure, wait_for
from harness.network import free_address, text
from harness.script import main
from harness.tools import Pool, say
from loads.operators import RANDOM, SET, Load


class Steps(Pool):
    def __init__(self, lab):
        self.new, lab.binary = lab.binary, SET.get("old", lab.binary)
        zones = ["--zones", SET["zones"]] if "zones" in SET else []
        super().__init__(lab, SET.get("hosts", "1,1,1").split(","), int(SET.get("mib", "32")), zones)
        self.members, self.faults = list(self.memory), []
        for _ in range(int(SET.get("compute", "3")) - 2):
            self.add()
        self.settle()
        self.load = Load(self, int(SET.get("keys", "3000")))
        self.load.start()

    def must(self, *words):
        if self.do(*words, seconds=45):
            self.faults.append(f"{words[0]} failed: {self.output[-300:]}")

    def step_sleep(self, seconds):
        time.sleep(float(seconds))

    def step_add(self, host, zone=None):
        node = self.spare_on(host)
        self.must("add-memory", "--address", node, *(["--zone", zone] if zone else []))
        self.memory.append(node)
        self.members.append(node)

    def step_kill(self, number):
        self.members[int(number)].kill()

    def step_freeze(self, number):
        self.members[int(number)].freeze()

    def step_thaw(self, number):
        self.members[int(number)].signal(signal.SIGCONT)

    def step_wipe(self, number):
        self.destroy(self.members[int(number)])
        self.boot(self.members[int(number)])

    def step_snapshot(self, *numbers):
        for number in numbers:
            self.members[int(number)].copy_disk()

    def step_rollback(self, *numbers):
        """Leaves those members stopped, on their snapshots."""
        for node in [self.members[int(number)] for number in numbers]:
            node.kill()
            node.replace_disk(node.disk.with_suffix(".copy"))

    def step_delay(self, number, delay):
        """From its next start."""
        self.members[int(number)].command += ["--delay", delay]

    def step_host(self, host):
        for node in self.memory:
            if node.listen[0] == f"127.0.0.{host}":
                node.kill()

    def step_boot(self):
        for node in self.memory:
            if not node.running():
                self.boot(node)

    def step_move(self, number, host):
        node = self.members[int(number)]
        node.kill()
        self.memory.remove(node)
        node.listen = node.address = free_address(f"127.0.0.{host}")
        self.boot(node)
        self.memory.append(node)
        self.must("move-memory", "--address", node)

    def forget(self, number):
        self.memory.remove(self.members[int(number)])
        self.destroy(self.members[int(number)])

    def step_drain(self, number):
        self.must("repair", "--drain", number)
        self.forget(number)

    def step_lost(self, number, seconds=None):
        """With `seconds`, it is interrupted then."""
        self.forget(number)
        words = ("repair", "--lost", number, "--wait", "1s")
        self.do(*words, seconds=float(seconds)) if seconds else self.must(*words)

    def step_replace(self, number, host):
        self.forget(number)
        self.members[int(number)] = self.spare_on(host)
        self.must("repair", "--lost", number, "--address", self.members[int(number)])
        self.memory.append(self.members[int(number)])

    def step_tool(self, *words):
        self.must(*words)

    def step_crash(self):
        self.live()[0].kill()

    def step_leave(self):
        self.live()[0].drain()

    def step_join(self):
        self.add()

    def step_stop(self):
        self.load.is_paused = True
        self.step_verify()
        self.stop_compute()

    def step_start(self):
        for _ in range(int(SET.get("compute", "3"))):
            self.add()
        time.sleep(2)
        self.load.is_paused = False

    def step_new(self):
        self.lab.binary = self.new

    def step_newmemory(self):
        for node in self.memory:
            self.await_safe()
            node.kill()
            node.command[0] = self.new
            self.boot(node)
        self.await_safe()

    def step_newcompute(self):
        """Restarts one compute node of the old release with the new one."""
        self.lab.binary = self.new
        node = next(node for node in self.live() if node.command[0] != self.new)
        say(f"it left in {node.drain():.1f} s")
        node.command[0] = self.new
        node.start()
        time.sleep(2)
        wait_for(lambda: self.look()["ok"], "ok", 20)

    def step_safe(self):
        self.await_safe()

    def step_random(self, seconds):
        """Bursts of changes, with compute nodes running, stopped or frozen. After each, `repair` runs and a host dies."""
        deadline = time.monotonic() + float(seconds)
        while time.monotonic() < deadline and not self.faults:
            mode = RANDOM.choice(["running", "stopped", "frozen", "crash"])
            sleeper = self.live()[0]
            say("--", mode, [f"{self.members.index(node)}@{node.listen[0][8:]}" for node in self.memory])
            if mode == "stopped":
                self.step_stop()
            elif mode == "frozen":
                sleeper.freeze()
            for turn in range(RANDOM.randint(1, 3)):
                number, host = self.members.index(RANDOM.choice(self.memory)), RANDOM.randint(1, 5)
                others = {node.listen[0] for node in self.memory if node is not self.members[number]}
                kinds = ["add"] * (len(self.memory) < 8) + ["move", "replace"] * (turn == 0 and mode != "stopped")
                kinds += ["drain", "lost"] * (len(self.memory) > 4 and len(others) > 2 and mode != "stopped")
                kind = RANDOM.choice(kinds or ["sleep"])
                words = {"add": [host], "move": [number, host], "replace": [number, host], "sleep": [0]}
                if kind == "lost" and turn:
                    continue
                getattr(self, "step_" + kind)(*words.get(kind, [number]))
                if kind == "move" or ("gently" in SET and mode == "stopped"):
                    break
                time.sleep(float(SET.get("gently", "0")))
            if mode == "stopped":
                self.step_start()
            elif mode == "frozen":
                sleeper.signal(signal.SIGCONT)
            elif mode == "crash":
                self.step_crash()
                self.add()
            time.sleep(1)
            self.step_verify()
            self.must("repair")
            self.must("check")
            hosts = sorted({node.listen[0][8:] for node in self.memory})
            if len(hosts) > 2 and self.is_safe():
                say("host", host := RANDOM.choice(hosts), "dies")
                self.step_host(host)
                self.step_crash()
                self.add()
                time.sleep(1)
                self.step_verify()
                self.step_boot()
                self.await_safe()

    def step_look(self):
        status = self.look() or {}
        say(self.brief(), status.get("host_warning"), "planner", status.get("planner"))
        for node in self.live():
            try:
                owners = {}
                for first, last, address in self.slots(node):
                    owners[address[1]] = owners.get(address[1], 0) + last - first + 1
                say(" ", text(node.listen), sorted(owners.items()))
            except OSError as error:
                say(" ", text(node.listen), error)

    def step_verify(self):
        # A request that is still stuck counts too.
        with self.load.locks[0], self.load.locks[1], self.load.locks[2]:
            if self.load.longest > 3 or len(self.load.notes) > 25:
                self.faults.append(f"a wait of {self.load.longest:.1f} s and {len(self.load.notes)} errors")
        self.load.verify()


def case(lab, _):
    pool = Steps(lab)
    for word in [word for word in sys.argv[2:] if "=" not in word] + ["verify"]:
        say("==", word)
        name, *words = word.split(":")
        try:
            getattr(pool, "step_" + name)(*words)
        except Failure as failure:
            pool.step_look()
            raise Bug(f"{word}: {failure} {pool.faults}") from failure
    if pool.faults:
        raise Bug("; ".join(pool.faults))
    return f"{pool.load.count} requests"


if __name__ == "__main__":
    main(case)

"""An operator works on a pool while one memory node is down, and then ends the outage in one of the manual's ways.

The load overwrites and deletes in pipelines, so that cleaning runs throughout. Settings and steps are those of `steps`, and
`outages:SECONDS` chooses them at random. It prints its choices, which can be given as steps to repeat a run.
`prefix={a}` puts nine keys in ten under one hash tag.
"""

import json
import random
import shutil
import signal
import sys
import time

from harness.checks import Bug, Failure, now
from harness.clients import Client
from harness.network import text
from harness.script import main
from harness.tools import say
from loads import steps
from loads.operators import RANDOM, SET, Load, records


class Batches(Load):
    """Every seventh version is a delete. A third of the keys is never written again."""

    def __init__(self, pool, keys):
        super().__init__(pool, 3)
        more = {f"{SET.get('prefix', 'k') if n % 10 else 'k'}{n}": {0} for n in range(keys)}
        Client(pool).load({key: self.value(key, 0) for key in more})
        self.may |= more

    @staticmethod
    def value(key, version):
        size = 40_000 if version % 997 == 1 else 300 + version % 5 * 350
        return None if version % 7 == 6 else f"{key}/{version}/".encode().ljust(size, b".")

    def run(self, n):
        client, keys, version = Client(self.pool), list(self.may)[n : len(self.may) * 2 // 3 : 3], 0
        while True:
            time.sleep(float(SET.get("pause", "0.03")))
            if self.is_paused:
                continue
            with self.locks[n]:
                batch, commands, start = {}, [], now()
                for key in random.sample(keys, 40):
                    batch[key] = version = version + 1
                    value = self.value(key, version)
                    commands += [("GET", key), ("SET", key, value) if value else ("DEL", key)]
                    self.may[key].add(version)
                try:
                    replies = client.many(commands)
                except Failure as failure:
                    self.notes.append(str(failure)[-200:])
                    replies = []
                for key, read, written in zip(batch, replies[::2], replies[1::2]):
                    self.notes += [it[:150] for it in (read, written) if isinstance(it, str) and it != "OK"]
                    if not isinstance(read, str):
                        self.judge(key, read)
                    if written in ("OK", 0, 1):
                        self.may[key] = {batch[key]}
                self.count, self.longest = self.count + len(replies), max(self.longest, now() - start)


class Outages(steps.Steps):
    def play(self, *words):
        for word in words:
            say("==", word)
            self.played.append(word)
            name, *rest = word.split(":")
            getattr(self, "step_" + name)(*rest)

    def add(self, *words, **settings):
        """The operator keeps TENURE_POOL right."""
        self.compute = [node for node in self.compute if node.running()]
        return super().add(*words, **settings)

    def step_restart(self, number):
        self.step_kill(number)
        self.boot(self.members[int(number)])

    def step_snapshot(self, number):
        shutil.rmtree(self.members[int(number)].disk.with_suffix(".copy"), ignore_errors=True)
        shutil.rmtree(self.members[int(number)].disk.with_suffix(".lost"), ignore_errors=True)
        super().step_snapshot(number)

    def step_try(self, seconds, *words):
        self.do(*words, seconds=float(seconds))

    def step_watch(self):
        self.watcher = self.begin("repair", "--watch", "--log", "error")

    def step_blackout(self):
        """Kills every process in mid-write."""
        for node in self.compute + self.memory:
            node.signal(signal.SIGKILL)
        self.load.is_paused = True
        self.step_halt()
        for node in self.memory:
            node.kill()

    def step_halt(self):
        self.load.is_paused = True
        self.stop_compute()

    def step_upgrade(self):
        """Of the stopped memory nodes, and of whatever is started from now on."""
        self.step_new()
        for node in self.memory:
            node.command[0] = self.new

    def step_excuse(self):
        """Forgets the waits and errors so far."""
        with self.load.locks[0], self.load.locks[1], self.load.locks[2]:
            say("excused:", len(self.load.notes), self.load.notes[:1], f"{self.load.longest:.1f} s")
            self.load.notes, self.load.longest = [], 0

    def step_fill(self):
        """Until puts are refused. These keys must stay."""
        self.load.is_paused, client = True, Client(self)
        for batch in range(1000):
            keys = [f"f{batch}:{n}" for n in range(500)]
            replies = client.many([("SET", key, self.load.value(key, 2)) for key in keys])
            self.load.may |= {key: {2} if reply == "OK" else {2, 6} for key, reply in zip(keys, replies)}
            if set(replies) != {"OK"}:
                return say(f"full after {batch // 2} MB")

    def step_empty(self):
        """Deletes every other key of the fill."""
        keys = [key for key in self.load.may if key[0] == "f"][::2]
        replies = Client(self).many([("DEL", key) for key in keys])
        self.load.may |= {key: {6} for key, reply in zip(keys, replies) if reply in (0, 1)}
        self.load.notes += [reply for reply in replies if reply not in (0, 1)]
        self.load.is_paused = False

    def step_readable(self):
        self.do("check", "--json", "--log", "off", lines=0)
        if "{" not in self.output:
            return self.faults.append(f"check gave no report: {self.output[-300:]}")
        if problems := json.JSONDecoder().raw_decode(self.output[self.output.index("{") :])[0]["problems"]:
            self.faults.append(f"check found {problems[:2]}")

    def step_backup(self, is_restored=False):
        path, load = self.lab.folder / "backup", self.load
        path.unlink(missing_ok=True)
        words = (str(path), "--cluster", text(self.live()[0].listen))
        with load.locks[0], load.locks[1], load.locks[2]:
            self.lab.run(self.lab.binary, "backup", *words)
            found = records(path)
            for key in load.may:
                load.judge(key, found.get(key))
            if is_restored:
                self.lab.run(self.lab.binary, "restore", "--overwrite", *words)

    def step_slowbackup(self, rate):
        """It runs beside the steps up to `backedup`."""
        path = self.lab.folder / "slow-backup"
        path.unlink(missing_ok=True)
        self.floor = {key: min(tuple(may)) for key, may in self.load.may.items()}
        words = ("backup", str(path), "--cluster", text(self.live()[0].listen), "--rate", rate)
        self.backup = self.lab.spawn(self.lab.binary, *words, env={})

    def step_backedup(self):
        if self.backup.wait(150):
            return self.faults.append("the backup failed")
        found, load = records(self.lab.folder / "slow-backup"), self.load
        for key, floor in self.floor.items():
            if key in found:
                version = int(found[key].split(b"/")[1])
                is_right = version >= floor and found[key] == load.value(key, version)
            else:
                is_right = max(tuple(load.may[key])) > floor or not load.value(key, floor)
            if not is_right:
                load.wrong.append(f"the backup has {found.get(key)!r:.30} for {key}, which had reached {floor}")

    def step_restore(self):
        self.step_backup(is_restored=True)

    def step_keep(self):
        """Takes a backup for `reload`."""
        self.step_backup()
        (self.lab.folder / "backup").rename(self.lab.folder / "kept")

    def step_reload(self):
        """Flushes, and restores that backup. The load is paused from then on."""
        self.load.is_paused = True
        self.step_excuse()
        path, node = self.lab.folder / "kept", self.live()[0]
        self.ask(node, "FLUSHALL")
        self.lab.run(self.lab.binary, "restore", str(path), "--cluster", text(node.listen))
        found = records(path)
        self.load.may |= {key: {int(found[key].split(b"/")[1]) if key in found else 6} for key in self.load.may}

    def step_outages(self, seconds):
        deadline = now() + float(seconds)
        while now() < deadline and not self.faults:
            down = self.members.index(RANDOM.choice(self.memory))
            self.play(f"snapshot:{down}", "sleep:0.5", f"kill:{down}", "sleep:3")
            for _ in range(RANDOM.randint(1, 4)):
                other = RANDOM.choice([n for n, it in enumerate(self.members) if it in self.memory and n != down])
                host = RANDOM.randint(1, 6)
                choices = [
                    f"restart:{other} sleep:2",
                    f"restart:{other} crash join sleep:2",
                    f"kill:{other} halt boot1:{other} start excuse",
                    f"move:{other}:{self.members[other].listen[0][8:]} sleep:2",
                    f"add:{host} sleep:3" if len(self.memory) < 6 else "sleep:1",
                    "crash join sleep:1",
                    "join sleep:1 leave",
                    "try:2:repair:--wait:0s",
                    f"try:2:repair:--drain:{other}",
                    RANDOM.choice(["backup", "restore", "readable"]),
                ]
                self.play(*RANDOM.choice(choices).split(), "verify")
            endings = ["boot", f"move:{down}:{RANDOM.randint(1, 6)}", f"wipe:{down}", f"rollback:{down} boot"]
            endings += [f"replace:{down}:{RANDOM.randint(1, 6)}"] + [f"lost:{down}"] * 2 * (len(self.memory) > 3)
            ending = RANDOM.choice(endings)
            if RANDOM.random() < 0.3 and not ending.startswith(("lost", "replace")):
                ending = f"halt {ending} start excuse"
            self.play(*ending.split(), "tool:repair", "tool:check", "verify")

    def step_boot1(self, number):
        self.boot(self.members[int(number)])


def case(lab, _):
    steps.Load = Batches
    pool = Outages(lab)
    pool.played = []
    try:
        pool.play(*[word for word in sys.argv[2:] if "=" not in word], "verify")
    except Failure as failure:
        pool.step_look()
        pool.faults.append(str(failure))
    if pool.faults:
        say(*pool.played)
        raise Bug("; ".join(pool.faults))
    return f"{len(pool.played)} steps, {pool.load.count} requests"


if __name__ == "__main__":
    main(case)

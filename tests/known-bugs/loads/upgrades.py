"""Gives a pool a history with an earlier release, upgrades it by the changelog, and compares every key, kind and deadline.

Settings are NAME=VALUE words: old (the earlier program), middle (0.3.0, if a pool of 0.2 is to pass through it), seed, hosts, mib
and keys. The other words are the history: see the `past_` methods. `next` goes on to the middle release.
"""

import signal
import sys
import time

from harness.backups import read_backup
from harness.checks import Bug, check
from harness.clients import Client
from harness.network import free_address, text
from harness.script import main
from harness.tools import Pool, say
from loads.operators import RANDOM, SET


class Upgrade(Pool):
    def __init__(self, lab):
        self.new, lab.binary = lab.binary, SET["old"]
        zones = ["--zones", SET["zones"]] if "zones" in SET else []
        copies = ["--copies", SET["copies"]] if "copies" in SET else []
        super().__init__(lab, SET.get("hosts", "1,2,3").split(","), int(SET.get("mib", "32")), zones + copies)
        self.members = list(self.memory)
        self.past_write()

    def must(self, *words):
        if self.do(*words, seconds=60, lines=1):
            raise Bug(f"{words[0]} failed: {self.output[-500:]} {self.brief()}")

    def past_write(self):
        commands, keys = [], int(SET.get("keys", "6000"))
        for n in RANDOM.sample(range(keys), keys * 2 // 3):
            value = RANDOM.randbytes(RANDOM.choice([0, 10, 1000, 2500]) if n % 1500 else 300_000)
            command = [
                ("SET", f"s{n}", value),
                ("SET", f"s{n}", value, "EX", 9000),
                ("HSET", f"h{n % 500}", n % 7, value),
            ]
            commands.append(RANDOM.choice([*command, command[0], ("DEL", f"s{n}"), ("EXPIRE", f"h{n % 500}", 9000)]))
        errors = {reply for reply in Client(self).many(commands) if isinstance(reply, str) and reply != "OK"}
        if errors:
            raise Bug(f"writes got {errors}")

    def past_fill(self):
        for n in range(1000):
            if set(Client(self).many([("SET", f"f{n}:{m}", b"x" * 1000) for m in range(1000)])) != {"OK"}:
                return say(f"full after {n} MB")

    def past_add(self, host, seconds=None):
        node = self.spare_on(host)
        self.do("add-memory", "--address", node, seconds=float(seconds or 30))
        self.members.append(node)
        self.memory.append(node)

    def past_move(self, number, host):
        node = self.members[int(number)]
        node.kill()
        node.listen = node.address = free_address(f"127.0.0.{host}")
        self.boot(node)
        self.must("move-memory", "--address", node)

    def past_wipe(self, number):
        self.destroy(self.members[int(number)])
        self.boot(self.members[int(number)])

    def past_gone(self, number):
        self.memory.remove(self.members[int(number)])
        self.destroy(self.members[int(number)])

    def past_tool(self, *words):
        self.must(*words)

    def past_cut(self, seconds, *words):
        self.do(*words, seconds=float(seconds))

    def past_stop(self):
        self.stop_compute()

    def past_start(self):
        self.add(), self.add()
        time.sleep(2)

    def past_next(self):
        self.saved = self.contents()
        self.restart(SET["middle"])

    def restart(self, binary):
        if RANDOM.random() < 0.5:
            for node in self.live():
                node.signal(signal.SIGTERM)
            time.sleep(1)
        self.stop_compute()
        self.lab.binary = binary
        for node in self.memory:
            node.kill()
            node.command[0] = binary
            self.boot(node)

    def contents(self):
        path = self.lab.folder / "backup"
        path.unlink(missing_ok=True)
        self.lab.run(self.lab.binary, "backup", str(path), "--cluster", text(self.live()[0].listen))
        records = list(read_backup(path))
        check(len(records) == len({record[0] for record in records}), "a key is in the backup twice")
        return set(records)

    def compare(self, what):
        time.sleep(1)
        found = self.contents()
        if found != self.saved:
            raise Bug(
                f"{what}: {len(self.saved - found)} keys are missing or changed, and {len(found - self.saved)} new"
            )


def case(lab, _):
    pool = Upgrade(lab)
    for word in [word for word in sys.argv[2:] if "=" not in word]:
        say("==", word)
        name, *words = word.split(":")
        getattr(pool, "past_" + name)(*words)
    if pool.live():
        time.sleep(1)
        pool.saved = pool.contents()
    say("== upgrade")
    pool.restart(pool.new)
    pool.must("migrate", *SET.get("migrate", "").split())
    pool.past_start()
    pool.compare("after the upgrade")
    is_double = pool.look()["copies"] == 2
    if is_double:
        pool.must("repair")
    pool.must("check")
    say(pool.brief(), pool.look()["host_warning"])
    pool.compare("after the repair")
    if is_double and pool.is_safe():
        node = RANDOM.choice(pool.memory)
        pool.destroy(node)
        pool.live()[0].kill()
        pool.add()
        time.sleep(1)
        pool.compare("without a node")
        pool.boot(node)
        pool.must("repair")
        pool.compare("with a new disk")
    if "fill" not in sys.argv:
        pool.past_write()
    return f"{len(pool.saved)} keys"


if __name__ == "__main__":
    main(case)

"""`storm`, with one memory node away for long while the others restart in turn: BINARY [name=value ...].

The first node's seats must be suspended by then, so no key may wait 5 s. `memory_faults` says how it goes away:
`stopped`, `wiped` or `silent`. With `rollback` or `loss` it is stopped, and another comes back with an old or empty disk.
Keys may then wait for the first, which needs `polite=0`, but no answer may be wrong. `long` is the time between steps.
"""

import shutil
import sys

from loads import storm

UNTIL_SILENT_IS_SUSPENDED = 45


class Outages(storm.Storm):
    def memory_fault(self, host):
        w, kind = self.w, self.dice.choice(self.o["memory_faults"].split(","))
        others = [other for other in w.memory if other is not host]
        rolled_back = self.dice.choice(others) if kind in ("rollback", "loss") else None
        snapshot_step = self.dice.choice([0, 1, 2])
        if rolled_back and snapshot_step == 0:
            self.snapshot(rolled_back)
            yield self.dice.random()
        host.pause(True) if kind == "silent" else host.kill()
        if kind == "wiped":
            shutil.rmtree(host.disk)
            host.start()
        w.say(f"{host.name} is {kind}")
        yield UNTIL_SILENT_IS_SUSPENDED * (kind == "silent") + self.o["long"]
        for step in range(1, 4):
            if rolled_back and step == snapshot_step:
                self.snapshot(rolled_back)
                yield self.dice.random()
            second = rolled_back if rolled_back and step == 2 else self.dice.choice(others)
            second.kill()
            w.say(f"kill {second.name}")
            if rolled_back and step == 2:
                shutil.rmtree(second.disk)
                old = second.disk.with_suffix(".old")
                old.rename(second.disk) if kind == "rollback" else shutil.rmtree(old)
                w.say(f"{second.name} suffers a {kind}")
            yield self.dice.choice([0, 0, 0.2, 0.6])
            second.start()
            w.say(f"start {second.name}")
            yield self.o["long"] if step < 3 else self.dice.choice([0, 0.05, 0.3, 2])
        if kind == "silent":
            host.pause(False)
        elif not host.up():
            host.start()
        w.say(f"{host.name} is back")
        if kind == "wiped" or rolled_back:
            yield 2
            repair = w.tool("repair", seconds=60)
            w.say(f"repair exited {repair.returncode} {repair.stderr[-300:]!r}")
            if repair.returncode:
                self.has_bad_disk, self.o["memory_at_once"] = True, 0
                return
        if not w.await_status("safe_to_stop_a_memory_node", 20):
            self.problems.append(f"not safe to stop a memory node 20 s after {host.name} came back")
            self.o["memory_at_once"] = 0
        w.say("safe")

    def snapshot(self, host):
        host.pause(True)
        storm.sh("cp", "-a", str(host.disk), str(host.disk.with_suffix(".old")))
        host.pause(False)
        self.w.say(f"snapshot {host.name}")


if __name__ == "__main__":
    storm.Storm = Outages
    sys.argv[2:2] = ["memory_faults=stopped", "long=3", "compute_faults=kill,leave,freeze"]
    sys.exit(storm.main())

"""`storm`, with memory nodes that stop for 5 to 50 ms again and again, so that faults meet open bridges: BINARY [name=value ...].

The memory fault `ambush` stops a member, and strikes a compute node while writes are bridged round it. It then kills
the member, which loses what it had not read. `ambush_empty` and `ambush_old` also spoil one member's disk at that moment.
Two members can then be down at once, so keys may wait over 5 s, but no answer may be wrong.
It needs `valkey-cli` to count the bridged batches, and fails if there was none.
"""

import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time

from loads import storm

SIGNALS = threading.RLock()


class Host(storm.Host):
    """The end of a stutter must not thaw a node that a fault has frozen."""

    def start(self):
        """Two faults may have killed it."""
        if not self.up():
            super().start()

    def pause(self, frozen):
        with SIGNALS:
            super().pause(frozen)

    def stutter(self, seconds):
        process = self.process
        if process and not self.frozen:
            process.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            with SIGNALS:
                if not self.frozen:
                    process.send_signal(signal.SIGCONT)


class Stutters(storm.Storm):
    def run(self):
        self.done, self.bridged = threading.Event(), {}
        threads = [threading.Thread(target=job, daemon=True) for job in (self.stutter, self.count)]
        for thread in threads:
            thread.start()
        super().run()
        self.done.set()
        for thread in threads:
            thread.join()
        print(f"  at least {sum(self.bridged.values())} batches were bridged", flush=True)
        if not any(self.bridged.values()):
            self.problems.append("no batch was bridged")

    def stutter(self):
        while not self.done.wait(random.uniform(0, 0.06)):
            random.choice(self.w.memory).stutter(random.uniform(0.005, 0.05))

    def count(self):
        while not self.done.wait(0.5):
            for host in self.w.compute:
                if process := host.process:
                    ask = ["timeout", "0.5", "valkey-cli", "-h", host.ip, "-p", str(storm.PORT), "info"]
                    info = subprocess.run(["ip", "netns", "exec", self.w.hub, *ask], capture_output=True, text=True)
                    if found := re.search(r"bridged_batches:(\d+)", info.stdout):
                        self.bridged[process.pid] = int(found[1])

    def memory_fault(self, host):
        w, dice = self.w, self.dice
        kind = dice.choice(self.o["memory_faults"].split(","))
        if not kind.startswith("ambush"):
            kinds, self.o["memory_faults"] = self.o["memory_faults"], kind
            fault = super().memory_fault(host)
            first = next(fault, 0)
            self.o["memory_faults"] = kinds
            yield first
            yield from fault
            return
        spoiled = None if kind == "ambush" else dice.choice(w.memory)
        if kind == "ambush_old":
            spoiled.pause(True)
            time.sleep(0.02)
            storm.sh("cp", "-a", str(spoiled.disk), str(spoiled.disk.with_suffix(".old")))
            spoiled.pause(False)
            yield 1 + dice.random()
        owners = [h for h in w.compute if h.up() and not (h.frozen or h.sick or h.leaving)]
        struck, how = (
            dice.sample(owners, min(len(owners), dice.choice([1, 1, 2]))),
            dice.choice(["kill", "kill", "freeze"]),
        )
        host.pause(True)
        time.sleep(dice.uniform(0.008, 0.055))
        for owner in struck:
            owner.kill() if how == "kill" else owner.pause(True)
        down = {host, spoiled or host}
        for member in down:
            member.kill()
        w.say(f"{kind} {host.name}: {how} {[h.name for h in struck]}, spoil {spoiled and spoiled.name}")
        if spoiled:
            spoiled.disk.rename(w.folder / "spoiled")  # Deleting it can take many seconds.
            if kind == "ambush_old":
                spoiled.disk.with_suffix(".old").rename(spoiled.disk)
        yield dice.choice([0, 0, 0.3, 1])
        for member in down:
            member.start()
        yield dice.choice([0, 0.3, 1])
        for owner in struck:
            owner.pause(False) if owner.up() else owner.start()
        w.say(f"{kind} is over")
        if spoiled:
            shutil.rmtree(w.folder / "spoiled")
            yield 1
            repair = w.tool("repair", seconds=60)
            w.say(f"repair exited {repair.returncode} {repair.stderr[-600:]!r}")
            self.has_bad_disk = bool(repair.returncode)
        yield 0.3
        if self.has_bad_disk or not w.await_status("safe_to_stop_a_memory_node", 40):
            self.problems.append(f"not safe to stop a memory node after {kind} of {host.name}")
            self.o["memory_at_once"] = 0
        w.say("safe")


if __name__ == "__main__":
    storm.Host, storm.Storm = Host, Stutters
    sys.argv[2:2] = ["tls=0", "long=2", "memory_faults=ambush,ambush,ambush,restart,freeze"]
    sys.exit(storm.main())

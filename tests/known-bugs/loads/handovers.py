"""`stutters`, with compute nodes that join and leave all the time, and fail in the middle of those moves: BINARY [name=value ...].

Each compute fault has a node leave, and then join. A moment into each, a giver or a receiver is killed, frozen or cut from the others.
Compute nodes also stop for up to 40 ms again and again, so that what a giver has sent is old when it is used.
It fails if no partition was handed over.
"""

import random
import sys
import time

from loads import storm, stutters


class Handovers(stutters.Stutters):
    def run(self):
        super().run()
        handovers = sum(host.log.read_text().count("received a partition") for host in self.w.compute)
        print(f"  {handovers} partitions were handed over", flush=True)
        if not handovers:
            self.problems.append("no partition was handed over")

    def stutter(self):
        while not self.done.wait(random.uniform(0, 0.08)):
            random.choice(self.w.memory + self.w.compute).stutter(random.uniform(0.005, 0.04))

    def strike_a_move(self):
        """Waits for a handover, since more are then under way."""
        w, dice, end = self.w, self.dice, time.time() + 3

        def handovers():
            return sum(host.log.read_bytes().count(b"received a partition") for host in w.compute)

        before = handovers()
        while handovers() == before and time.time() < end:
            yield 0
        victim = dice.choice([host for host in w.compute if host.up()])
        how = dice.choice(["kill", "freeze", "freeze", "cut", "spare"])
        if how == "cut":
            yield from self.cut(victim, [host for host in w.compute if host is not victim])
        elif how != "spare":
            victim.kill() if how == "kill" else victim.pause(True)
            w.say(f"{how} {victim.name}")
            yield dice.choice([0.05, 0.1, 0.3, 1])
            if how == "kill":
                victim.start()
            victim.pause(False)
            w.say(f"{victim.name} is back")

    def compute_fault(self, host):
        if host in self.w.gateways or not host.up():
            yield from super().compute_fault(host)
            return
        leaver, host.leaving = host.process, True
        leaver.terminate()
        self.w.say(f"leave {host.name}")
        yield from self.strike_a_move()
        # It may wait a minute for its clients, after its keys have gone.
        yield 0.7
        if host.process is leaver:
            host.kill()
            host.start()
            self.w.say(f"start {host.name}")
            yield from self.strike_a_move()
        yield 0.7


if __name__ == "__main__":
    storm.Host, storm.Storm = stutters.Host, Handovers
    usual = "tls=0 long=2 segment=32KiB compute=4 compute_at_once=1 gap=0.3 partitions=64 mib=128 memory_faults=restart,freeze,cut"
    sys.argv[2:2] = [*usual.split(), "log=info,tenure_control::mover=debug"]
    sys.exit(storm.main())

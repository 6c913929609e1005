"""`stutters`, on machines in three named zones, which fail a whole zone at a time: BINARY [name=value ...].

Each memory fault kills, freezes or cuts off every node of one zone. Clients still reach a zone that is cut off.
Other compute nodes fail meanwhile.
"""

import sys

from loads import storm, stutters

ZONES = "abc"


class World(storm.World):
    def build(self, memory, mib, compute, init, *rest):
        zones = ",".join(ZONES[n % len(ZONES)] for n in range(memory))
        super().build(memory, mib, compute, [*init, "--zones", zones], *rest)
        for n, host in enumerate(self.compute):
            host.words += ["--zone", ZONES[n % len(ZONES)]]


class Zones(stutters.Stutters):
    def memory_fault(self, host):
        w, first = self.w, self.w.memory.index(host) % len(ZONES)
        zone = w.memory[first :: len(ZONES)] + w.compute[first :: len(ZONES)]
        how, span = self.dice.choice(["kill", "freeze", "cut"]), self.span()
        for is_away in (True, False):
            for member in zone:
                if how == "kill":
                    member.kill() if is_away else member.start()
                elif how == "freeze":
                    member.pause(is_away)
            if how == "cut":
                for other in w.memory + w.compute:
                    strangers = [h.ip for h in w.memory + w.compute if (h in zone) != (other in zone)]
                    other.deafen(strangers * is_away)
                    other.sick = is_away and other in zone
            w.say(f"{how} zone {ZONES[first]}" if is_away else f"zone {ZONES[first]} is back")
            yield span if is_away else 0.3
        if not w.await_status("safe_to_stop_a_memory_node", 40):
            self.problems.append(f"not safe to stop a memory node 40 s after zone {ZONES[first]} came back")
            self.o["memory_at_once"] = 0
        w.say("safe")


if __name__ == "__main__":
    storm.Host, storm.World, storm.Storm = stutters.Host, World, Zones
    usual = "tls=0 memory=6 compute=6 threads=1 compute_at_once=1 compute_faults=kill,freeze,leave gateways=1 gap=1.5"
    sys.argv[2:2] = [*usual.split(), "segment=32KiB", "mib=64", "more_long=2"]
    sys.exit(storm.main())

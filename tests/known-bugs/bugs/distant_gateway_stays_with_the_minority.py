"""In a split, a gateway finds the larger side's better plan, and goes straight back to a nearer node of the lesser side.

Each of three zones has a memory node and two compute nodes. Three gateways stand in one zone, and reach the other zones' compute
nodes with a round trip of 120 ms, or of --trip MS. That zone's nodes are cut off from the other zones' for 15 s. The gateways
reach all nodes throughout.
Right: they serve every key within 5 s, as a node of the larger side does. --control has no delay. It needs root.
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import check, judge
from harness.fleet import Fleet
from harness.links import SlowLink
from harness.network import free_address
from harness.protocol import Connection, Error
from harness.script import main, unshare

SECONDS = 15
TRIP_MS = int(sys.argv[sys.argv.index("--trip") + 1]) if "--trip" in sys.argv else 120


class Marked(Fleet):
    """The packet filter knows a process's connections by its group id, which is its port."""

    def node(self, words, listen):
        node = super().node(words, listen)
        node.command[:0] = [shutil.which("setpriv"), "--regid", str(listen[1]), "--clear-groups"]
        return node


def zone_of(node):
    return (int(node.listen[0].rpartition(".")[2]) - 1) % 3


def split(lab, one, other):
    sides = [
        "{" + ",".join({str(at[1]) for it in side for at in (it.listen, it.address)}) + "}" for side in (one, other)
    ]
    rules = [f"add rule inet cut out meta skgid {a} tcp dport {b} drop" for a, b in (sides, sides[::-1])]
    chain = "add table inet cut; add chain inet cut out { type filter hook output priority 0; }"
    lab.run("nft", "; ".join([chain, *rules]))


def longest_wait(address, key, end):
    """With the last error."""
    served, longest, error = time.time(), 0, ""
    while time.time() < end:
        with Connection(address, 20) as connection:
            reply = connection.call("GET", key)
        longest = max(longest, time.time() - served)
        served, error = (served, reply) if isinstance(reply, Error) else (time.time(), error)
        time.sleep(0.05)
    return round(longest, 1), error


def case(lab, control):
    lab.run("ip", "link", "set", "lo", "up")
    fleet = Marked(lab, compute=0, memory=(1, 2, 3), mib=48, partitions=16, init_args=["--zones", "z0,z1,z2"])
    links = {}
    for host in range(4, 10):
        link = SlowLink(free_address(f"127.0.0.{host}"))
        lab.cleanup.callback(link.close)
        links[fleet.join(link.target, link.address, words=["--zone", f"z{(host - 1) % 3}"], any_key=True)] = link
    fleet.settle()
    zone = (zone_of(fleet.planner()) + 1) % 3
    lone = [node for node in fleet.memory + fleet.compute if zone_of(node) == zone]
    rest = [node for node in fleet.memory + fleet.compute if node not in lone]
    for node in set(rest) & set(links):
        links[node].delay = 0 if control else TRIP_MS / 2000
    gateways = [fleet.start_gateway(lone[-1].address) for _ in range(3)]
    keys = [fleet.keys_on(node, 1)[0] for node in fleet.compute]
    with ThreadPoolExecutor(64) as probes:
        end, ways = time.time() + 2 + SECONDS, [rest[-1].any_key] + [gateway.listen for gateway in gateways]
        waits = [[probes.submit(longest_wait, way, key, end) for key in keys] for way in ways]
        time.sleep(2)
        split(lab, lone, rest)
    direct, *others = [[wait.result() for wait in way] for way in waits]
    check(max(direct)[0] < 5, f"the larger side did not serve either: {max(direct)}")
    stopped = [max(way) for way in others if max(way)[0] > 5]
    late = [sum(wait > 5 for wait, _ in way) for way in others]
    return judge(
        not stopped,
        f"{len(stopped)} of {len(gateways)} gateways kept keys waiting for over 5 s: {late} of {len(keys)} keys, "
        f"{max(map(max, others))} at most. At a node of the larger side, no key waited over {max(direct)[0]} s",
    )


unshare("--net")
main(case)

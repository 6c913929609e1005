"""24 compute nodes start together, as after an upgrade or a full stop, on an empty pool of 4,096 partitions whose
links have --bandwidth 50Mbit. No client sends a request. After 20 s one more node joins.

Right: the idle fleet leaves the links nearly idle, and the joiner gets slots within 15 s.
--control starts one node first, and the others once it has every slot.
"""

import time

from harness.checks import Bug, now
from harness.fleet import Fleet
from harness.script import main

LINKS = 3 * 50e6 / 8


def case(lab, control):
    fleet = Fleet(lab, 0, 3, 256, 4096, ["--bandwidth", "50Mbit"], ["--segment-size", "4KiB"])
    for n in range(24):
        fleet.join()
        if control and n == 0:
            fleet.settle()
    time.sleep(20)
    joiner, began = fleet.join(), now()
    while now() - began < 15 and not fleet.share(joiner):
        time.sleep(0.5)
    joined = f"slots after {now() - began:.1f} s" if fleet.share(joiner) else None
    time.sleep(10)
    before, began = fleet.reading("pool_bytes_in"), now()
    time.sleep(5)
    used = (fleet.reading("pool_bytes_in") - before) / (now() - began) / LINKS
    text = f"the joiner had {joined or 'no slots after 15 s'}, and the idle fleet uses {used:.0%} of the pool's links"
    if not joined or used > 0.6:
        raise Bug(text)
    return text


main(case)

"""The board has four cells, four nodes have them, and a fifth node waits for one. All three memory nodes stall for 2 s,
up to ten times, each time just after the fifth node has logged that the board is full.

Right: a stall that strikes all deposes nobody: no running node loses its cell or a partition.
--control has no fifth node.
"""

import random
import signal
import time

from harness.checks import Bug
from harness.fleet import Fleet
from harness.script import main
from harness.sessions import Load


def case(lab, control):
    fleet = Fleet(lab, compute=4, init_args=["--cells", "4"])
    load = Load(fleet, timeout=8, pause=0.02)
    if not control:
        fleet.join()
    for stall in range(1, 11):
        time.sleep(2 + random.random())
        warnings = fleet.logged("the board is full")
        for _ in range(2000):
            if fleet.logged("the board is full", fleet.compute[-1:]) > warnings:
                break
            time.sleep(0.001)
        time.sleep(0.01)
        for node in fleet.memory:
            node.signal(signal.SIGSTOP)
        time.sleep(2)
        for node in fleet.memory:
            node.signal(signal.SIGCONT)
        time.sleep(1)
        if evicted := fleet.logged("lost its cell"):
            time.sleep(4)
            raise Bug(
                f"in stall {stall}, {evicted} live workers lost their cells, with {fleet.logged('took over')} takeovers: {load.take()}"
            )
    return f"ten stalls, {fleet.logged('took over')} takeovers"


main(case)

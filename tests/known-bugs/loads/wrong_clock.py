"""`storm`, while one machine's wall clock is stepped to and fro: BINARY [name=value ...].

WRONG_CLOCK names that machine: c0 by default, or another such as m0 or g0. Keys must still expire on time.
A node that hears only the wrong clock cannot outvote it, so with a memory node's, give compute_faults=kill,leave,freeze.
"""

import os
import random
import struct
import sys
import threading
import time
from pathlib import Path

from loads import storm

OFFSETS_MS = [0, 700, -700, 3000, -3000, 3_600_000, -3_600_000, -(10**12)]


class Host(storm.Host):
    def __init__(self, world, name, number):
        super().__init__(world, name, number)
        if name == os.environ.get("WRONG_CLOCK", "c0"):
            shim, source = world.folder / "clock.so", Path(__file__).parents[1] / "harness/clock.c"
            storm.sh("cc", "-w", "-shared", "-fPIC", "-O1", "-o", str(shim), str(source), "-ldl")
            (world.folder / "boot-id").write_text(self.boot_id.read_text())
            (world.folder / "offset").write_bytes(bytes(8))
            self.settings = [f"LD_PRELOAD={shim}", f"MACHINE={world.folder}"]


class WrongClock(storm.Storm):
    def run(self):
        done = threading.Event()
        threading.Thread(target=self.step_clock, args=(done,), daemon=True).start()
        super().run()
        done.set()

    def step_clock(self, done):
        with (self.w.folder / "offset").open("r+b", buffering=0) as file:
            while not done.wait(random.choice([0.05, 0.5, 2, 4])):
                os.pwrite(file.fileno(), struct.pack("q", offset := random.choice(OFFSETS_MS)), 0)
                self.w.events.append((time.time(), f"the wrong clock is {offset} ms ahead"))


if __name__ == "__main__":
    storm.Host, storm.Storm = Host, WrongClock
    sys.argv[2:2] = ["tls=0", "gateways=1"]
    sys.exit(storm.main())

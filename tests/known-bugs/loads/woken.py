"""`storm cross=1`, with fronts that are paused as virtual machines are: BINARY [name=value ...].

No clock of a frozen gateway or compute node counts the pause. A write that timed out may still undo no later one (S22, S280).
"""

import os
import struct
import sys
import time
from pathlib import Path

from harness.libraries import PROJECT
from loads import storm


class Host(storm.Host):
    def __init__(self, world, name, number):
        super().__init__(world, name, number)
        self.skew, self.stood_still_ns, self.stopped_at = world.folder / f"{name}.skew", 0, None
        self.skew.write_bytes(bytes(24))
        if not (shim := world.folder / "clock.so").exists():
            source = PROJECT / "crates/tenure/tests/audit/skewed_clock.c"
            storm.sh("cc", "-shared", "-fPIC", "-o", str(shim), str(source))
        if not name.startswith("m"):
            self.settings = [f"LD_PRELOAD={shim}", f"CLOCK_SKEW_FILE={self.skew}", "CLOCKS_MAY_STOP=1"]

    def start(self):
        """Its clock has been set right by then."""
        self.stood_still_ns = 0
        self.tell_clocks()
        super().start()

    def tell_clocks(self):
        with self.skew.open("r+b") as file:
            os.pwrite(file.fileno(), struct.pack("q", self.stood_still_ns), 16)

    def pause(self, frozen):
        if not frozen and self.stopped_at:
            self.stood_still_ns, self.stopped_at = self.stood_still_ns + time.monotonic_ns() - self.stopped_at, None
            self.tell_clocks()
        super().pause(frozen)
        if frozen and self.settings and self.up():
            # A thread that still ran would see its clock go back.
            while any("State:\tT" not in task.read_text() for task in self.tasks()) and self.up():
                time.sleep(0.001)
            self.stopped_at = time.monotonic_ns()

    def tasks(self):
        return Path(f"/proc/{self.process.pid}/task").glob("*/status")


if __name__ == "__main__":
    storm.Host = Host
    # Compute nodes' clocks are then wrong, and more than the one that deadlines allow for.
    usual = "cross=1 deadlines=false gateway_faults=freeze compute_faults=freeze,kill long=0.4 more_long=4 gap=0.3"
    sys.argv[2:2] = usual.split()
    sys.exit(storm.main())

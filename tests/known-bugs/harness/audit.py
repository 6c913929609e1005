"""The audit as a load, and random faults to set beside one."""

import contextlib
import signal
import subprocess
import time
from pathlib import Path

from harness.checks import judge, now, wait_for
from harness.network import text


@contextlib.contextmanager
def audited(lab, nodes, seconds, *flags):
    """Yields a function that says whether there is time for another fault. The audit's program must be beside tenure's."""
    program, addresses = Path(lab.binary).with_name("tenure-audit"), ",".join(text(node.address) for node in nodes)
    flags = ("--nodes", addresses, "--duration", f"{seconds}s", "--out", str(lab.folder / "record.json"), *flags)
    audit, end = lab.spawn(str(program), "run", *flags, stdout=subprocess.PIPE), now() + seconds
    yield lambda: now() < end - 3
    said = audit.communicate()[0]
    print(said[:6000], flush=True)
    judge(audit.returncode == 0, said.strip().rpartition("\n")[2])


def disturb(cluster, node, rng):
    """Kills, pauses or drains a node, and returns once it runs again and another of its kind may fail."""
    kind, seconds = rng.choice(["kill", "pause"] * 4 + ["leave"]), rng.choice([0, 0.05, 0.2, 0.6, 1.5, 3])
    print(f"{time.time():.2f} {kind} {node.log.stem} for {seconds} s", flush=True)
    {"kill": node.kill, "pause": node.freeze, "leave": node.drain}[kind]()
    time.sleep(seconds)
    node.signal(signal.SIGCONT) if kind == "pause" else node.start()
    time.sleep(rng.uniform(0.3, 1.5))
    if node in cluster.memory:
        wait_for(lambda: cluster.status()["safe_to_stop_a_memory_node"], "another memory node may stop", 60)

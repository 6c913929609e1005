"""A pool of three memory nodes has others added and drained again, 254 in all, as years of replaced machines would.

Right: the limit is 256 members, and the pool never has more than 23, so every `add-memory` works.
--control stops after 20. Needs and 500 MB of disk.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness.checks import Bug, Failure
from harness.network import text
from harness.script import main
from harness.site import Site, wait_listening


def case(lab, control):
    pool, added, wanted = Site(lab, lab.binary, [4] * 3), 0, 20 if control else 254
    pool.start_compute(1)
    while added < wanted:
        nodes = [pool.new_memory(4) for _ in range(min(20, wanted - added))]
        del pool.memory[3:]
        for node in nodes:
            wait_listening(node)
            try:
                pool.tool("add-memory", "--address", text(node.listen))
            except Failure as failure:
                members = len(pool.status()["memory_nodes"])
                raise Bug(f"after {added} additions, with {members} members: {str(failure)[-80:]}") from None
            added += 1
        numbers = {member["address"]: member["id"] for member in pool.status()["memory_nodes"]}
        with ThreadPoolExecutor(len(nodes)) as threads:
            drains = []
            for node in nodes:
                drains.append(threads.submit(pool.tool, "repair", "--drain", str(numbers[text(node.listen)])))
                time.sleep(0.1)
            for drain in drains:
                drain.result()
        for node in nodes:
            node.kill()
            shutil.rmtree(node.disk)
    return f"{added} memory nodes were added and drained"


main(case)

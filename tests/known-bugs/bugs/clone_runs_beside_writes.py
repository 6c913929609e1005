"""Three directories of four are copied and declared with `move-memory`. The copy then starts beside its original, under writes.

Right: the original calls nothing damaged, and every read gives a write that may be the last. It needs luck, and a busy machine.
--control: all four are copied.
"""

import contextlib
import itertools

from harness.checks import expect, judge, now
from harness.node import kill_together
from harness.protocol import Connection, Error
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, memory=4, mib=32)
    allowed = {key: {value} for key, value in pool.fill(40).items()}
    pool.stop_compute()
    originals = list(pool.memory)
    folders = [node.copy_disk() for node in originals[: 4 if control else 3]]
    kill_together(originals)
    pool.memory[:] = copies = [pool.spare(folder=folder) for folder in folders]
    for node in copies:
        expect(pool.do("move-memory", "--address", node), 0, "move-memory")
    pool.memory[:] = originals
    for node in originals:
        pool.boot(node)
    pool.start_pair()
    ports = [node.any_key for node in pool.live()]
    pool.await_safe(60)

    pool.join(pool=[node.listen for node in copies])
    wrong, end = [], now() + 10
    for turn, key in itertools.takewhile(lambda _: now() < end, enumerate(itertools.cycle(allowed))):
        with contextlib.suppress(OSError), Connection(ports[turn % len(ports)], 0.3) as link:
            read = link.call("GET", key)
            if "is damaged" in read if isinstance(read, Error) else read not in allowed[key]:
                wrong.append(read)
            allowed[key].add(value := str(turn).encode())
            if link.call("SET", key, value) == "OK" and len(allowed[key]) == 2:
                allowed[key] = {value}
    return judge(not wrong, f"{len(wrong)} replies were wrong: {wrong[:1]}")


main(case)

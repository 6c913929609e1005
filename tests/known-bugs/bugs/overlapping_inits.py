"""After two runs of `init` at once, whose lists overlap, no memory node may have to be emptied by hand.

Four empty memory nodes answer after 20 ms. One run lists the first three, and the other the last three. Tried up to 12 times.
`--control` gives both runs the same list.

Right: one run exits 0, and the node that is left over can be added to its pool.
"""

from harness.checks import Bug
from harness.lab import Lab
from harness.network import free_address, text
from harness.script import main
from harness.tools import Pool


def case(lab: Lab, control: bool) -> str:
    pool = Pool.__new__(Pool)
    pool.lab, pool.identity = lab, []
    for _ in range(12):
        folders = [lab.folder / f"disk-{next(lab.names)}" for _ in range(4)]
        nodes = [
            pool.node(["memory", "--dir", str(at), "--size", "16MiB", "--delay", "20ms"], free_address())
            for at in folders
        ]
        for node in nodes:
            pool.boot(node)
        lists = [
            ",".join(text(node.listen) for node in some) for some in (nodes[:3], nodes[:3] if control else nodes[1:])
        ]
        codes = [pool.end(run, 30, lines=1) for run in [pool.begin("init", "--pool", listed) for listed in lists]]
        if all(codes):
            raise Bug("both runs failed")
        winner = lists[codes.index(0)]
        left_over = next(node for node in nodes if text(node.listen) not in winner.split(","))
        if pool.do("add-memory", "--address", left_over, "--pool", winner, lines=1):
            raise Bug(f"the node that was left over cannot be added: {pool.output}")
        for node in nodes:
            pool.destroy(node)
    return "the node that was left over could be added, 12 times"


main(case)

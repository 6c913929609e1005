"""B1045: interrupts `repair --lost HOST` once it has declared the node lost, and runs the same command again.

Right: that finishes the repair, and exits 0. --control names the node by its number.
"""

from harness.checks import check, judge
from harness.script import main
from harness.tools import Pool


def case(lab, control):
    pool = Pool(lab, [1, 2, 3, 4])
    pool.fill(3000)
    pool.await_safe()
    pool.destroy(pool.memory[3])
    words = ["repair", "--lost", "3" if control else "127.0.0.4"]
    first = pool.begin(*words)
    check(any("is lost" in line for line in first.stdout), "the node is declared lost")
    first.terminate()
    first.wait()
    status = pool.do(*words, lines=0)
    return judge(status == 0, f"the second run exited {status}: {pool.output.splitlines()[-1]}")


main(case)

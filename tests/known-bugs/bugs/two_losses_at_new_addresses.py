"""Two of three machines are gone for good, and their empty replacements have other addresses. The operator runs
`accept-loss --member N --address NEW` for each, twice over, and then `repair`.

Right: the pool serves again. --control starts the replacements at the former addresses.
"""

from harness.checks import expect, judge
from harness.hosts import Hosts
from harness.script import main


def case(lab, control):
    pool = Hosts(lab, [1, 2, 3])
    values = pool.fill(3000)
    pool.await_safe()
    for number in (0, 1):
        pool.destroy(lost := pool.memory[number])
        pool.memory[number] = pool.spare(lost.listen) if control else pool.spare_on(4 + number)
    accepted, said = set(), ""
    for number in (0, 1, 0, 1):
        if number not in accepted:
            if pool.do("accept-loss", "--member", number, "--address", pool.memory[number], "--log", "off"):
                said = pool.output
            else:
                accepted.add(number)
    if len(accepted) == 2:
        expect(pool.do("repair"), 0, "repair")
    counts = pool.read(values, 5)
    return judge(
        counts["right"] + counts["absent"] == len(values),
        f"{len(accepted)} losses were accepted; {dict(counts)} {said}",
    )


main(case)

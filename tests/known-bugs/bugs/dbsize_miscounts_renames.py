"""B641: `DBSIZE` gives a number of keys that the store never had, while keys are renamed within their slots.

No node fails. Right: every `DBSIZE` is the same, since `RENAME` is atomic. The control renames nothing.
"""

from collections import Counter

from harness.checks import Crew, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

# Large values make the pages of a listing short.
STILL, MOVING, VALUE = 4000, 200, "v" * 10_000


def case(lab, control):
    cluster = Cluster(lab, compute=0, partitions=2)
    cluster.start_compute(1)
    counter, renamer = (Connection(cluster.compute[0].any_key) for _ in range(2))
    keys = [f"still{n}" for n in range(STILL)] + [f"{{{n}}}here" for n in range(MOVING)]
    for first in range(0, len(keys), 100):
        counter.pipeline([("SET", key, 1 if "{" in key else VALUE) for key in keys[first : first + 100]])

    def rename():
        for old, new in [] if control else [("here", "there"), ("there", "here")]:
            renamer.pipeline([("RENAME", f"{{{n}}}{old}", f"{{{n}}}{new}") for n in range(MOVING)])

    counts, end = Counter(), now() + 5
    with Crew() as crew:
        crew.repeat(rename, 0.001)
        while now() < end:
            counts[counter.call("DBSIZE")] += 1
    right = counts[len(keys)]
    judge(right == counts.total(), f"{right} of {counts.total()} counts were {len(keys)}; others: {sorted(counts)}")
    return f"all {right} counts were right"


main(case)

"""A default go-redis client has a node in its map, but has never connected to it. That node leaves, and the client then
sends a command for a key that it had.

Right: the command succeeds. --control has the client use that key before the leave, so that the leaver waits for its map.
"""

from harness.checks import expect, judge
from harness.fleet import Fleet
from harness.libraries import Steps
from harness.network import text
from harness.script import main


def case(lab, control):
    fleet = Fleet(lab)
    seed, leaver, _ = fleet.compute
    key, application = fleet.keys_on(leaver, 1)[0], Steps(lab, text(seed.address), "cluster")
    expect(application("incr", key if control else fleet.keys_on(seed, 1)[0]), "ok 1", "the first command")
    stayed = leaver.drain()
    answer = application("incr", key)
    return judge(answer.startswith("ok"), f"the leaver stayed {stayed:.1f} s, and the next command got: {answer}")


main(case)

"""A client pipelines 250 GETs of another node's key and a SET to an any-key port. That node is paused for 0.12 s, and
its link to the other stalls. The client times out after 0.2 s, hangs up, and sets its key to 1 and then 2 on a new
connection. A second later the link recovers.

Right: the key stays 2. --control leaves out the pause.

The pause is so near a takeover's 150 ms that busy cores can make it one, or bring a move. The new SETs may then have to
cross the stalled link, and fail. Such a round shows nothing, and another takes its place.
"""

import select
import signal
import time

from harness.checks import check, judge, wait_for
from harness.cluster import Cluster
from harness.network import Network, free_address
from harness.protocol import Connection, in_doubt, refused
from harness.script import main

ROUNDS, MOST_ATTEMPTS = 5, 15


def case(lab, control):
    cluster, listen = Cluster(lab, compute=0), free_address()
    link = lab.proxy(listen)
    front, owner = cluster.add(), cluster.add(listen, link.address)
    cluster.settle()
    network = Network(front.any_key)
    lab.cleanup.callback(network.close)

    def changes_of_owner():
        return sum(map(cluster.reading, ("takeovers", "moves_in", "moves_out")))

    undone = timed_out = rounds = 0
    settled = changes_of_owner()
    for n in range(MOST_ATTEMPTS):
        while (changes := changes_of_owner()) != settled:
            settled = changes
            cluster.settle(60)
        far, key = cluster.keys_on(owner, n + 1)[n], cluster.keys_on(front, n + 1)[n]
        with Connection(network.address) as first:
            first.call("GET", far)
            link.requests.clear()
            if not control:
                front.signal(signal.SIGSTOP)
            first.send([("GET", far)] * 250 + [("SET", key, 1)])
            time.sleep(0.12)
            front.signal(signal.SIGCONT)
            has_timed_out = not select.select([first.socket], [], [], 0.08)[0]
        with Connection(network.address) as client:
            replies = client.pipeline([("SET", key, 1), ("SET", key, 2)])
            if replies != ["OK", "OK"]:
                link.release()
                check(all(refused(it) or in_doubt(it) or it == "OK" for it in replies), f"the SETs got {replies}")
                wait_for(lambda was=settled: changes_of_owner() != was, f"a change of owner explains {replies}", 1)
                continue
            time.sleep(1)
            link.release()
            time.sleep(0.3)
            undone += client.call("GET", key) != b"2"
        timed_out, rounds = timed_out + has_timed_out, rounds + 1
        if rounds == ROUNDS:
            break
    seen = judge(not undone, f"an acknowledged SET was undone after {undone} of {timed_out} time-outs")
    check(rounds == ROUNDS, f"owners changed in {MOST_ATTEMPTS - rounds} rounds of {MOST_ATTEMPTS}")
    return f"{seen}, and {n + 1 - rounds} rounds were repeated"


main(case)

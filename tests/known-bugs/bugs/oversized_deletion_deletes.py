"""Through a gateway, one DEL names ten keys of several slots, and one name that is over the limit of 4 KiB.

Right: it gets an error, and changes nothing. --control gives all the names one hash tag.
"""

from harness.checks import check, judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main


def case(lab, control):
    client = Connection(Cluster(lab, compute=1, mib=48, partitions=8).start_gateway().listen)
    tag = "{trips}" if control else ""
    keys = [f"{tag}trip:{number}" for number in range(10)]
    client.pipeline([("SET", key, 1) for key in keys])
    reply = client.call("DEL", *keys, tag + "k" * 4097)
    check(isinstance(reply, Error) and "limit" in reply, f"the name is refused: {reply}")
    left = client.call("EXISTS", *keys)
    return judge(left == len(keys), f"{left} of {len(keys)} keys are left after: {reply}")


main(case)

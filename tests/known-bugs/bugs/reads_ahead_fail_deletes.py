"""In a full pool, four clients of a gateway pipeline a read of 20 KB ahead of each removal.

Right: nothing is refused. The control awaits the reads first.
"""

from concurrent.futures import ThreadPoolExecutor
from itertools import count

from harness.checks import judge
from harness.cluster import Cluster
from harness.protocol import Connection, Error
from harness.script import main


def trial(lab, control):
    gateway = Cluster(lab, compute=1, partitions=16, mib=32).start_gateway()
    client, keys = Connection(gateway.listen, 60), [f"{{q{number}}}0" for number in range(4)]
    for key in keys:
        client.call("ZADD", key, *[word for score in range(400) for word in (score, f"{score:040}")])
    for batch in count():
        if client.pipeline([("SET", f"fill:{batch}:{it}", "x" * 9000) for it in range(50)]).count("OK") < 5:
            break

    def remove(key):
        client = Connection(gateway.listen, 60)
        commands = [it for score in range(100) for it in [("ZRANGE", key, 0, -1), ("ZREM", key, f"{score:040}")]]
        pipelines = [commands[::2], commands[1::2]] if control else [commands]
        return [reply for it in pipelines for reply in client.pipeline(it) if isinstance(reply, Error)]

    with ThreadPoolExecutor(len(keys)) as threads:
        errors = [error for some in threads.map(remove, keys) for error in some]
    return judge(not errors, f"{len(errors)} of 800 were refused: {set(errors)}")


main(trial)

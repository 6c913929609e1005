"""Each hash has a field that ends every 0.3 s. A bad write changes another field, and all writers stop. A client goes on reading.

Right: a rewind exits 0, and every hash is back. --control: the fields end in an hour.
"""

from harness.archives import Archived, next_second
from harness.checks import Crew, judge
from harness.script import main

KEYS = [f"trip:{n}" for n in range(20)]


def case(lab, control):
    cluster = Archived(lab)
    client, reader = cluster.client(), cluster.client()
    cluster.archive()
    for key in KEYS:
        lives = [3_600_000 if control else 300 * n for n in range(1, 300)]
        client.pipeline([("HSETEX", key, "PX", life, "FIELDS", 1, n, "here") for n, life in enumerate(lives)])
        client.call("HSET", key, "tariff", "good")
    second = next_second()
    client.pipeline([("HSET", key, "tariff", "bad") for key in KEYS])
    reads = [("HGET", key, "tariff") for key in KEYS]
    with Crew() as crew:
        crew.repeat(lambda: reader.pipeline(reads), 0.05)
        done = cluster.rewind(second)
    good = client.pipeline(reads).count(b"good")
    return judge(good == len(KEYS), f"{good} of {len(KEYS)} hashes are back: {done.stderr.splitlines()[-1]}")


main(case)

"""redis-py's asyncio client sets a key over TLS, and closes. It sends `close_notify`, and waits for the node's.

--flush: instead, it gives up on a FLUSHALL of 400,000 keys after 0.2 s, and closes. It then sets 500 keys, 0.2 s later.
Right: the close takes no time, as with Valkey; a flush "stops if its client hangs up". --control: no TLS.
"""

import asyncio
import sys
import time

import redis
from redis.asyncio import Redis
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

from harness.checks import Bug, check
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main


async def close(address, secure):
    client = Redis(host=address[0], port=address[1], **secure)
    await client.set("key", "value")
    began = time.monotonic()
    try:
        await client.aclose()
    except redis.TimeoutError as error:
        raise Bug(f"closing failed after {time.monotonic() - began:.1f} s: {error}") from error
    return f"closing took {time.monotonic() - began:.3f} s"


async def flush(address, secure):
    client = Redis(host=address[0], port=address[1], socket_timeout=0.2, retry=Retry(NoBackoff(), 0), **secure)
    (outcome,) = await asyncio.gather(client.flushall(), return_exceptions=True)
    check(isinstance(outcome, redis.TimeoutError), "the flush did not time out")
    await asyncio.sleep(0.2)
    client, keys = Redis(host=address[0], port=address[1], **secure), [f"later:{n}" for n in range(500)]
    pipeline = client.pipeline(transaction=False)
    for key in keys:
        pipeline.set(key, "value")
    check(all(await pipeline.execute()), "a SET failed")
    await asyncio.sleep(4)
    if lost := sum([not await client.exists(key) for key in keys]):
        raise Bug(f"the flush went on, and deleted {lost} of 500 keys that were set after its client had hung up")
    return "all 500 later keys are there"


def case(lab, control):
    cluster = Cluster(lab, compute=2, mib=160, partitions=256, tls=not control)
    address = cluster.compute[0].any_key
    secure = {} if control else {"ssl": True, "ssl_ca_certs": str(lab.folder / "ca.pem")}
    if "--flush" not in sys.argv:
        return asyncio.run(close(address, secure))
    with Connection(address, 8, cluster.tls) as connection:
        for tag in range(1000):
            connection.call("MSET", *(word for n in range(400) for word in (f"{{{tag}}}{n}", 1)))
    return asyncio.run(flush(address, secure))


main(case)

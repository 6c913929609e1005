"""The parts of redis-py that route in their own ways. Usage: redis_py_features.py HOST:PORT"""

import sys
from typing import Any

from redis.cluster import RedisCluster
from redis.exceptions import WatchError


def raise_fare(client: Any, interfere: bool) -> bool:
    with client.pipeline(transaction=True) as transaction:
        transaction.watch("{trip}fare")
        fare = int(transaction.get("{trip}fare"))
        if interfere:
            client.incr("{trip}fare")
        transaction.multi()
        transaction.set("{trip}fare", fare + 10).hset("{trip}state", "phase", "priced")
        try:
            transaction.execute()
        except WatchError:
            return False
    return True


for protocol in (2, 3):
    client: Any = RedisCluster.from_url(f"redis://{sys.argv[1]}", decode_responses=True, protocol=protocol)
    keys = [f"driver:{number}" for number in range(300)]
    pipeline = client.pipeline()
    for key in keys:
        pipeline.set(key, key)
    assert all(pipeline.execute())
    assert client.mget_nonatomic(keys) == keys

    client.set("{trip}fare", 5)
    assert not raise_fare(client, interfere=True) and raise_fare(client, interfere=False)
    assert (client.get("{trip}fare"), client.hgetall("{trip}state")) == ("16", {"phase": "priced"})
    assert client.set("{trip}fare", 20, ifeq="16") and not client.set("{trip}fare", 30, ifeq="16")

    assert set(client.scan_iter(match="driver:*", count=100)) == set(keys)
    for key in (f"{{rider:{number}}}:session" for number in range(12)):
        client.set(key, "open")
        pattern, owner = key.replace("session", "*"), client.get_node_from_key(key)
        assert list(client.scan_iter(match=pattern, target_nodes=owner)) == [key]
        assert set(client.scan_iter(match=pattern)) == {key}
    cursor, listed = client.execute_command("CLUSTERSCAN", "0")
    while cursor != "0":
        cursor, page = client.execute_command("CLUSTERSCAN", cursor, "MATCH", "driver:*", "COUNT", 100)
        listed += page
    assert sorted(listed) == sorted(keys)

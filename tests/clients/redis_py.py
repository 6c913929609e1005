"""Runs `GET key` and `SET key value` lines through redis-py. Usage: redis_py.py HOST:PORT default|tuned"""

import sys
from typing import Any

from redis.backoff import ConstantBackoff
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError
from redis.retry import Retry

SETTINGS: dict[str, dict[str, Any]] = {
    "default": {},
    "tuned": {
        "socket_timeout": 0.2,
        "socket_connect_timeout": 0.2,
        "retry": Retry(ConstantBackoff(0.02), 50),
        "topology_refresh_min_interval": 0.1,
    },
}

client = RedisCluster.from_url(f"redis://{sys.argv[1]}", decode_responses=True, **SETTINGS[sys.argv[2]])
for line in sys.stdin:
    command, key, *value = line.split()
    try:
        answer = client.get(key) if command == "GET" else client.set(key, value[0]) and "OK"
    except (RedisError, RedisClusterException) as error:
        answer = f"! {error!r}"
    print(answer, flush=True)

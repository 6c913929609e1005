"""One watched update by redis-py, for check_watches.py. Usage: watch.py HEALTH_CHECK_INTERVAL cluster|single HOST:PORT [CLIENT_NAME]"""

import sys
from typing import Any

from redis import Redis, RedisCluster, RedisError

interval, mode, address = sys.argv[1:4]
name = sys.argv[4] if len(sys.argv) > 4 else None
host, port = address.split(":")
library: Any = RedisCluster if mode == "cluster" else Redis
transaction: Any = None
for step, key in map(str.split, sys.stdin):
    try:
        if step == "watch":
            # Unlike `from_url`, this retries by default, and only then does a health check reconnect.
            client = library(host, int(port), health_check_interval=int(interval), client_name=name)
            transaction = client.pipeline(transaction=True)
            transaction.watch(key)
        else:
            # One of the two set-ups reads first, since a redirected read would take the transaction with it.
            if int(interval):
                transaction.get(key)
            transaction.multi()
            transaction.set(key, "mine").execute()
        print("watching" if step == "watch" else "committed", flush=True)
    except RedisError as error:
        print(f"! {error!r} {error}", flush=True)

"""One watched update by redis-py, for check_watches.py. Usage: watch.py cluster|single HOST:PORT"""

import sys
from typing import Any

from redis import Redis, RedisCluster, RedisError

mode, address = sys.argv[1:]
library: Any = RedisCluster if mode == "cluster" else Redis
transaction: Any = None
for step, key in map(str.split, sys.stdin):
    try:
        if step == "watch":
            transaction = library.from_url(f"redis://{address}").pipeline(transaction=True)
            transaction.watch(key)
        else:
            transaction.multi()
            transaction.set(key, "mine").execute()
        print("watching" if step == "watch" else "committed", flush=True)
    except RedisError as error:
        print(f"! {error!r}", flush=True)

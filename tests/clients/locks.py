"""redis-py's Lock and `limits`. Usage: locks.py CLUSTER_HOST:PORT ANY_KEY_HOST:PORT

It runs a round for each line of input, with the same clients, and answers "ok".
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from limits import RateLimitItemPerHour
from limits.storage import storage_from_string
from limits.strategies import FixedWindowRateLimiter
from redis import Redis, RedisCluster

LIMIT = RateLimitItemPerHour(5)


def check(client: Any, limiter: FixedWindowRateLimiter, key: str) -> None:
    lock = client.lock(key, timeout=60)
    assert lock.acquire(blocking=False) and not client.lock(key).acquire(blocking=False)
    assert lock.extend(600) and client.ttl(key) > 600
    assert lock.reacquire() and client.ttl(key) <= 60
    lock.release()
    assert not lock.locked()
    assert [limiter.hit(LIMIT, key) for _ in range(7)] == [True] * 5 + [False] * 2


def count_under_lock(client: Any, key: str) -> None:
    with client.lock(f"{key}:lock", timeout=60, sleep=0.002):
        client.set(key, int(client.get(key) or 0) + 1)


def main() -> None:
    cluster, any_key = sys.argv[1:]
    users: list[tuple[Any, FixedWindowRateLimiter]] = [
        (RedisCluster.from_url(f"redis://{cluster}"), FixedWindowRateLimiter(storage_from_string(f"redis+cluster://{cluster}"))),
        (Redis.from_url(f"redis://{any_key}"), FixedWindowRateLimiter(storage_from_string(f"redis://{any_key}"))),
    ]
    for line in sys.stdin:
        for number, (client, limiter) in enumerate(users):
            prefix = f"py:{line.strip()}:{number}"
            for key in range(24):
                check(client, limiter, f"{prefix}:{key}")
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(count_under_lock, [client] * 20, [prefix] * 20))
            assert client.get(prefix) == b"20"
        print("ok", flush=True)


if __name__ == "__main__":
    main()

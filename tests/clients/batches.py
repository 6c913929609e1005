"""redis-py's driver for check_gateway.py."""

import sys
from typing import Any

from redis import Redis, RedisCluster
from redis.exceptions import RedisClusterException, RedisError, WatchError


def connect(**options: Any) -> Any:
    kind: Any = RedisCluster if sys.argv[1] == "cluster" else Redis
    return kind.from_url(f"redis://{sys.argv[2]}", decode_responses=True, **options)


def run(manner: str, commands: list[list[str]]) -> Any:
    if manner == "one":
        return [client.execute_command(*commands[0])]
    if manner == "scan":
        return list(client.scan_iter(commands[0][0], count=1000))
    with (watcher if manner == "watch" else client).pipeline(transaction=manner != "pipeline") as batch:
        if manner == "watch":
            batch.watch(commands[0][1])
            batch.multi()
        for command in commands:
            batch.execute_command(*command)
        return batch.execute()


client, watcher = connect(), connect(client_name="watch:batches")
for line in sys.stdin:
    first, rest = line.split(maxsplit=1)
    try:
        replies = run(first, [command.split() for command in rest.split(";")])
    except WatchError:
        replies = [None]
    except (RedisError, RedisClusterException) as error:
        replies = [f"! {error!r}"]
    print(*("null" if reply is None else "OK" if reply is True else reply for reply in replies), flush=True)

"""Forty workers take jobs from forty lists with BLPOP, through redis-py's cluster client with the settings that
docs/clients.md advises for other commands. One job is pushed at a time, to a list at random. There is no fault.

Right: each job reaches a worker. --control leaves those settings out.
"""

import contextlib
import random
import time

import redis
from redis.backoff import ConstantBackoff
from redis.retry import Retry

from harness.checks import Crew, expect, judge
from harness.cluster import Cluster
from harness.protocol import Connection
from harness.script import main

QUEUES, JOBS = [f"jobs:{number}" for number in range(40)], 2000
ADVISED = {
    "socket_timeout": 0.2,
    "socket_connect_timeout": 0.2,
    "retry": Retry(ConstantBackoff(0.02), 50),
    "topology_refresh_min_interval": 0.1,
}


def case(lab, control):
    node = Cluster(lab, compute=2, mib=48, partitions=8).compute[0]
    producer, taken = Connection(node.any_key), []

    def work(client, queue):
        with contextlib.suppress(redis.TimeoutError):
            if job := client.blpop(queue, 2):
                taken.append(int(job[1]))

    with Crew() as crew:
        for queue in QUEUES:
            client = redis.RedisCluster(*node.listen, **({} if control else ADVISED))
            crew.repeat(lambda client=client, queue=queue: work(client, queue))
        for job in range(JOBS):
            time.sleep(0.008)
            expect(type(producer.call("RPUSH", random.choice(QUEUES), job)), int, "a push's reply")
        time.sleep(3)
    left = sum(producer.call("LLEN", queue) for queue in QUEUES)
    lost = JOBS - len(set(taken)) - left
    return judge(not lost, f"{lost} of {JOBS} jobs are in no list, and reached no worker")


main(case)

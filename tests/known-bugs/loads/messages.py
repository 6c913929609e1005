"""Queues with blocking pops, and channels, at gateways and in two databases, through faults: BINARY [SECONDS].

No element is given out twice or lost, no waiter sleeps beside one, and a subscriber has every message once or is disconnected.
Each publisher pipelines PUBLISH with scripts of several slots that publish, and their order must be kept.
"""

import collections
import contextlib
import itertools
import random
import sys
import time

from harness.audit import disturb
from harness.checks import Crew, judge, now
from harness.fleet import Fleet
from harness.protocol import Connection, Error, in_doubt
from harness.script import main


def case(lab, _):
    fleet, rng, counts, wrong = Fleet(lab, partitions=16), random.Random(), collections.Counter(), []
    gateways, numbers = [fleet.start_gateway() for _ in range(2)], itertools.count()
    pushed, popped, published, hearings = {}, collections.Counter(), collections.defaultdict(set), []

    def connect(database=0):
        connection = Connection(rng.choice(gateways).address, 20)
        connection.call("SELECT", database)
        return connection

    def is_error(command, reply):
        counts[f"{command}: {reply[:60]}" if isinstance(reply, Error) else command] += 1
        return isinstance(reply, Error)

    def push(connection, queue):
        if not is_error("push", connection.call("RPUSH", queue, number := next(numbers))):
            pushed[number] = now()

    def pop(connection, queue):
        reply = connection.call(
            *rng.choice([("BLPOP", queue, 8), ("BLMOVE", queue, f"{{{queue}}}", "LEFT", "LEFT", 8)])
        )
        counts["pops in doubt"] += in_doubt(reply)
        if not is_error("pop", reply) and reply:
            popped[number := int(reply[1] if isinstance(reply, list) else reply)] += 1
            if now() - pushed.get(number, now()) > 5:
                wrong.append(f"{time.time():.2f} an element of {queue} waited {now() - pushed[number]:.1f} s")

    def publish(connection, channel):
        sent = [next(numbers) for _ in range(rng.choice([1, 8]))]
        script = ("EVAL", "redis.call('incr', KEYS[1]) return redis.call('publish', ARGV[1], ARGV[2])", 1)
        ways = [("PUBLISH",), *[(*script, key) for key in range(3)]]
        replies = connection.pipeline([(*rng.choice(ways), channel, number) for number in sent])
        published[channel].update(number for number, reply in zip(sent, replies) if not is_error("publish", reply))

    def listen(channel):
        heard, end, command = [], now() + 6, rng.choice(["SUBSCRIBE", "SUBSCRIBE", "PSUBSCRIBE"])
        with contextlib.suppress(OSError), Connection(rng.choice(gateways + fleet.compute).address, 7) as connection:
            if is_error("subscribe", connection.call(command, channel)):
                return
            hearings.append((f"{command} at {time.time():.2f}", channel, next(numbers), heard))
            try:
                while now() < end and not crew.stopped.is_set():
                    heard.append(int(connection.read()[-1]))
            except TimeoutError:
                wrong.extend([f"{time.time():.2f} {command} fell silent"] * (not crew.stopped.is_set()))

    with Crew() as crew:
        for number in range(4):
            queue, channel, database = f"queue{number}", f"channel{number}", number // 3
            crew.repeat(lambda it=connect(database), queue=queue: push(it, queue), 0.002 * 5**number)
            for _ in range(3):
                crew.repeat(lambda it=connect(database), queue=queue: pop(it, queue))
                crew.repeat(lambda channel=channel: listen(channel), 0.02)
            crew.repeat(lambda it=connect(), channel=channel: publish(it, channel), 0.003)
        end = now() + int([*sys.argv, 40][2])
        while now() < end and not crew.errors:
            disturb(fleet, rng.choice(fleet.compute * 3 + fleet.memory), rng)
        fleet.join()
        fleet.compute[0].drain()
    for number in range(4):
        popped.update(map(int, connect(number // 3).call("LRANGE", f"queue{number}", 0, -1)))
    if max(popped.values()) > 1 or len(pushed.keys() - popped.keys()) > counts["pops in doubt"]:
        wrong.append(f"elements lost: {len(pushed.keys() - popped.keys())}; the most given: {popped.most_common(1)}")
    for who, channel, first, heard in hearings:
        counts["heard"] += len(heard)
        missed = {number for number in published[channel] if heard and first < number < heard[-1]} - set(heard)
        if missed or heard != sorted(set(heard)):
            wrong.append(f"{who} missed {len(missed)} of {len(heard)}, with {len(heard) - len(set(heard))} twice")
    return judge(not wrong and counts["heard"], f"{len(wrong)} wrong: {wrong[:8]}; {dict(counts)}")


main(case)

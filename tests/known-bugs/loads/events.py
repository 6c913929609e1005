"""Subscribers to keyspace events, through random faults: BINARY [SECONDS] [--control].

Each key is set, appended to, and deleted or left to expire. A subscriber gets those events once and in order, or is disconnected.
--control has only joins and leaves, which must disconnect no subscriber of a gateway.
"""

import collections
import contextlib
import itertools
import random
import sys
import time

from harness.audit import disturb
from harness.checks import Crew, expect, judge, now
from harness.fleet import Fleet
from harness.protocol import Connection, Error
from harness.script import main

# A subscriber that is still connected so long after a write, or after a deadline, is owed its event.
WRITE_GRACE, EXPIRY_GRACE = 5, 12


def case(lab, control):
    fleet, rng, counts, wrong = Fleet(lab, partitions=16), random.Random(), collections.Counter(), []
    gateways, numbers, written, hearings = [fleet.start_gateway() for _ in range(2)], itertools.count(), {}, []
    expect(fleet.ask(gateways[0], "CONFIG", "SET", "notify-keyspace-events", "KEA"), "OK", "CONFIG SET")

    def write(connection):
        key, began, is_deleted = f"k{next(numbers)}", now(), rng.random() < 0.7
        last = ("EVAL", "return redis.call('del', KEYS[1])", 1, key) if is_deleted else ("PEXPIRE", key, 300)
        if not any(isinstance(it, Error) for it in connection.pipeline([("SET", key, 1), ("APPEND", key, 2), last])):
            written[key] = began, now(), ["set", "append", *(["del"] if is_deleted else ["expire", "expired"])]

    def listen(node):
        channels = [f"__keyevent@{db}__:{it}" for db in (0, 1) for it in ("set", "append", "del", "expire", "expired")]
        command = rng.choice([("PSUBSCRIBE", "__keyspace@*"), ("PSUBSCRIBE", "__keyevent@*"), ("SUBSCRIBE", *channels)])
        with contextlib.suppress(OSError), Connection(node.address, 8) as connection:
            connection.send([command])
            if any(isinstance(connection.read(), Error) for _ in command[1:]):
                return
            heard, began = collections.defaultdict(list), now()
            try:
                while not crew.stopped.is_set():
                    channel, message = (word.decode() for word in connection.read()[-2:])
                    key, event = [channel.partition(":")[2], message][:: 1 if "space" in channel else -1]
                    heard[key].append(event)
            except OSError:
                counts["disconnected by a gateway"] += node in gateways and not crew.stopped.is_set()
            hearings.append((f"{command[1]} at {node.log.stem}", began, min(now(), end), heard))

    end = now() + int(next((word for word in sys.argv[2:] if word.isdigit()), 50))
    with Crew() as crew:
        for database in (0, 0, 0, 1):
            (connection := Connection(rng.choice(gateways).address, 20)).call("SELECT", database)
            crew.repeat(lambda connection=connection: write(connection), 0.005)
        for node in gateways * 2 + fleet.compute:
            crew.repeat(lambda node=node: listen(node), 0.02)
        while now() < end and not crew.errors:
            if control:
                (node := rng.choice(fleet.compute)).drain()
                node.start()
            else:
                disturb(fleet, rng.choice(fleet.compute + fleet.memory), rng)
            time.sleep(rng.choice([1, 8]))
    for who, began, ended, heard in hearings:
        counts["heard"] += sum(map(len, heard.values()))
        for key, (sent, answered, events) in written.items():
            owed = len(events) if ended > answered + EXPIRY_GRACE else 3 * (ended > answered + WRITE_GRACE)
            counts["owed"] += owed * (sent > began)
            if sent > began and heard[key] != events[: max(owed, len(heard[key]))]:
                wrong.append(f"{who} had {heard[key]} for {key}, {ended - answered:.1f} s after {events}")
    is_right = not wrong and counts["owed"] and not (control and counts["disconnected by a gateway"])
    return judge(
        is_right, f"{len(wrong)} wrong: {wrong[:: len(wrong) // 5 + 1]}; {len(hearings)} subscriptions, {dict(counts)}"
    )


main(case)

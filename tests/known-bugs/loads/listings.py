"""Checks KEYS and RANDOMKEY on both ports, and WATCH of a hash whose field expires, through random faults."""

import collections
import contextlib
import itertools
import random
import time

from harness.audit import disturb
from harness.checks import Crew, judge, now
from harness.clients import Client
from harness.fleet import Fleet
from harness.protocol import Connection, Error, owner_in, parse_map
from harness.script import main

SECONDS = 60


def case(lab, _):
    fleet, rng, counts = Fleet(lab, compute=0, partitions=32), random.Random(), collections.Counter()
    nodes = [fleet.join(any_key=True) for _ in range(3)]
    fleet.settle()
    lasting = {b"k:lasting:%d" % n for n in range(3000)}
    Client(fleet).load({key.decode(): b"1" for key in lasting})
    # For each passing key, when its SET was sent and answered, and when its DEL was.
    lives, numbers = {}, itertools.count()

    def call(address, *command):
        with contextlib.suppress(OSError), Connection(address, 2) as connection:
            return connection.call(*command)
        return Error("no answer")

    def churn():
        key, port = b"k:passing:%d" % next(numbers), rng.choice(nodes).any_key
        life = lives[key] = [now()] + [float("inf")] * 3
        if call(port, "SET", key, "x" * 3000) == "OK":
            life[1] = now()
            time.sleep(rng.uniform(0, 0.2))
            life[2] = now()
            life[3] = now() if call(port, "DEL", key) == 1 else life[3]

    def may_exist(key, began):
        return key in lasting or key in lives and lives[key][3] >= began

    def judge_listing(how, lists, began):
        if any(isinstance(keys, Error) for keys in lists):
            return counts.update([f"{how} failed"])
        listed, ended = set(itertools.chain(*lists)), now()
        due = lasting | {key for key, life in list(lives.items()) if life[1] < began and life[2] > ended}
        judge(due <= listed, f"{how} missed {len(due - listed)} keys at {time.time():.2f}")
        judge(all(may_exist(key, began) for key in listed), f"{how} listed a key that had been deleted")
        judge(all(len(keys) == len(set(keys)) for keys in lists), f"{how} listed a key twice")
        counts[how] += 1

    def list_whole():
        began = now()
        judge_listing("KEYS on one port", [call(rng.choice(nodes).any_key, "KEYS", "k:*")], began)

    def list_each():
        began, slots = now(), call(rng.choice(nodes).address, "CLUSTER", "SLOTS")
        if slots and not isinstance(slots, Error):
            time.sleep(rng.choice([0, 0, 0.3]))
            addresses = {address for _, _, address in parse_map(slots)}
            judge_listing("KEYS on each node", [call(address, "KEYS", "k:*") for address in addresses], began)

    def draw():
        began, node = now(), rng.choice(nodes)
        key = call(rng.choice([node.address, node.any_key]), "RANDOMKEY")
        if not isinstance(key, Error):
            judge(key and (key.startswith(b"h:") or may_exist(key, began)), f"RANDOMKEY gave {key}")
            counts["RANDOMKEY"] += 1

    def watch():
        key, node, life_ms = f"h:{next(numbers)}", rng.choice(nodes), rng.choice([50, 200, 1000])
        others = [word for n in range(rng.choice([0, 1, 700])) for word in (f"other{n}", "x")]
        with contextlib.suppress(OSError):
            address = rng.choice([node.any_key, owner_in(fleet.slots(node), key) or node.any_key])
            with Connection(address, 2) as connection:
                connection.pipeline([("HSET", key, "f", 1, *others), ("HPEXPIRE", key, life_ms, "FIELDS", 1, "f")])
                if rng.random() < 0.5:
                    connection.call("EXPIRE", key, 100)
                watched, left = connection.pipeline([("WATCH", key), ("HPTTL", key, "FIELDS", 1, "f")])
                if watched != "OK" or isinstance(left, Error) or left[0] < 0:
                    return
                time.sleep(left[0] / 1000 * rng.choice([0, 0.99, 1, 1.01, 1.3]))
                # It need not name the hash, so the clock must tell whether the field was still there.
                deadline = call(node.any_key, "HPEXPIRETIME", key, "FIELDS", 1, "f") if rng.random() < 0.3 else [0]
                body = rng.choice([("HEXISTS", key, "f"), ("TIME",), ("SET", f"h:{{{key}}}", 1)])
                is_gone = deadline == [-2] or body[0] != "HEXISTS" and time.sleep(left[0] / 1000 + 0.15) is None
                done = connection.pipeline([("MULTI",), body, ("EXEC",)])[2]
                is_wrong = isinstance(done, list) and (is_gone or done == [0])
                judge(not is_wrong, f"{body} committed after a watched field had expired, beside {len(others) // 2}")
                counts["committed" if isinstance(done, list) else "spoilt"] += 1

    with Crew() as crew:
        for step in [churn] * 4 + [list_whole, list_each, draw] + [watch] * 6:
            crew.repeat(step, 0.005)
        end = now() + SECONDS
        while now() < end and not crew.errors:
            disturb(fleet, rng.choice(nodes * 3 + fleet.memory), rng)
    return judge(len(counts) >= 5, str(dict(counts)))


main(case)

"""Nodes join and leave on a slow pool, while clients append numbers, some by slow scripts: BINARY [name=value ...].

Each key has one writer, so every reply has one right value. Clients send again whatever is refused or unanswered, as
libraries do. Right: no write is lost, out of order or applied twice, and every leaver exits 0. Errors and waits are counted.
With `strict=1` there must be no error either, and no wait of over 5 s.
`SETTINGS` lists the names. `spins` is the length of a slow script's loop, and `ballast` the number of keys that fill the links.
`timeout` is redis-py's. With its default of 5 s, it sends a script again that is still queued, which then runs twice.
"""

import multiprocessing
import random
import signal
import sys
import time
from collections import Counter

import redis

from harness.checks import Crew, judge, now, wait_for
from harness.fleet import Fleet
from harness.protocol import Connection, Error, moved_to, refused, slot_of
from harness.script import main
from harness.sessions import Load

SETTINGS = {
    "seed": "1",
    "events": "join,leave,join+join,leave+leave+leave,join+leave",
    "gap": "5",
    "pool": "--delay=10ms",
    "threads": "1",
    "clients": "8",
    "spins": "300000",
    "ballast": "0",
    "timeout": "30",
    "strict": "0",
}
SCRIPT = "local n = redis.call('APPEND', KEYS[1], ARGV[1]) for i = 1, tonumber(ARGV[2]) do end return n"
KINDS = "single", "pipeline", "any-key", "redis-py", "redis-py-pipeline"


class Client:
    def __init__(self, kind, name, home, o):
        self.kind, self.home, self.spins, self.dice = kind, home, o["spins"], random.Random(name)
        self.values = {f"{name}:{n}": b"" for n in range(12)}
        self.links, self.owners, self.serial, self.seen, self.longest = {}, {}, 0, Counter(), 0
        is_library = kind.startswith("redis-py")
        self.library = is_library and redis.RedisCluster(*home.address, socket_timeout=float(o["timeout"]))

    def command(self):
        """A command, and the reply that it must get."""
        key, draw = self.dice.choice(list(self.values)), self.dice.random()
        if draw < 0.25:
            return ("GET", key), self.values[key] or None
        self.serial += 1
        self.values[key] += (word := b"%d," % self.serial)
        is_script = draw < 0.5 and self.kind != "redis-py-pipeline"
        return ("EVAL", SCRIPT, 1, key, word, self.spins) if is_script else ("APPEND", key, word), len(self.values[key])

    def by_library(self, commands):
        if self.kind == "redis-py":
            return [self.library.execute_command(*commands[0])]
        pipeline = self.library.pipeline()
        for command in commands:
            pipeline.execute_command(*command)
        return pipeline.execute()

    def by_hand(self, commands):
        slots = [slot_of(command[3 if command[0] == "EVAL" else 1]) for command in commands]
        home = self.home.any_key if self.kind == "any-key" else self.home.address
        replies, left, began = {}, range(len(commands)), now()
        while left:
            assert now() < began + 40, "no answer in 40 s"
            address = self.owners.get(slots[left[0]], home)
            share = [n for n in left if self.owners.get(slots[n], home) == address]
            got, barred = self.exchange(address, [commands[n] for n in share]), set()
            for n, reply in zip(share, got, strict=False):
                if refused(reply):
                    self.seen[reply.split()[0]] += 1
                    self.owners[slots[n]] = moved_to(reply) or address
                    barred.add(slots[n])
                    time.sleep(0.002)
                else:
                    replies[n] = reply
            if link := self.links.get(address):
                if link.barred & barred:
                    self.seen["refused twice"] += 1
                    self.links.pop(address).close()
                link.barred |= barred
            if len(got) < len(share):
                self.owners = {slot: owner for slot, owner in self.owners.items() if owner != address}
            left = [n for n in left if n not in replies]
        return [replies[n] for n in range(len(commands))]

    def exchange(self, address, commands):
        got = []
        try:
            if address not in self.links:
                self.links[address] = Connection(address, 30)
                self.links[address].barred = set()
            self.links[address].send(commands)
            got = self.links[address].read_some(len(commands))
        except OSError:
            time.sleep(0.01)
        if len(got) < len(commands):
            link = self.links.pop(address, None)
            self.seen["closed" if link else "unreachable"] += 1
            if link:
                link.close()
        return got

    def step(self):
        commands, due = zip(
            *(self.command() for _ in range(1 if self.kind in ("single", "redis-py") else 12)), strict=True
        )
        began = now()
        try:
            replies = (self.by_library if self.library else self.by_hand)(commands)
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            replies = [Error(repr(error))]
        self.longest = max(self.longest, took := now() - began)
        errors = [reply for reply in replies if isinstance(reply, Error)]
        if not errors and list(replies) == list(due):
            self.seen["right"] += len(replies)
            return
        self.seen[f"error: {errors[0][:90]}" if errors else "WRONG"] += 1
        if not errors:
            print(f"wrong: {self.kind} got {replies} for {due}, after {took:.1f} s", flush=True)
        self.values = {f"{key}'": b"" for key in self.values}

    def audit(self):
        with Connection(self.home.any_key, 30) as connection:
            held = connection.pipeline([("GET", key) for key in self.values])
        self.seen["WRONG"] += sum((got or b"") != due for got, due in zip(held, self.values.values(), strict=True))


def serve(kind, o, home, stop, results):
    clients = [Client(kind, f"{kind}-{o['seed']}-{n}", home, o) for n in range(int(o["clients"]))]
    with Crew() as crew:
        for client in clients:
            crew.repeat(client.step, 0.01)
        stop.wait(110)
    for client in clients:
        client.audit()
    results.put((kind, sum((client.seen for client in clients), Counter()), max(client.longest for client in clients)))


def case(lab, _):
    o = SETTINGS | dict(word.split("=", 1) for word in sys.argv[2:])
    fleet = Fleet(lab, compute=0, mib=128, compute_args=["--threads", o["threads"]])
    home = [fleet.join(any_key=True) for _ in range(3)][0]
    fleet.settle()
    for node in fleet.memory:
        fleet.restart_memory(node, o["pool"].split(","))
        time.sleep(0.5)
        wait_for(lambda: fleet.status()["safe_to_stop_a_memory_node"], "the memory node is back", 30)
    ballast = int(o["ballast"]) and Load(fleet, sessions=64, keys=int(o["ballast"]), size=1000, shared=True, timeout=30)
    forks = multiprocessing.get_context("fork")
    stop, results, dice = forks.Event(), forks.Queue(), random.Random(o["seed"])
    for kind in KINDS:
        (process := forks.Process(target=serve, args=(kind, o, home, stop, results))).start()
        lab.cleanup.callback(process.kill)
    time.sleep(2)
    for events in o["events"].split(","):
        started = fleet.live()[1:]
        for event in events.split("+"):
            others = [node for node in started if node not in fleet.leaving]
            if event == "join":
                fleet.join()
            elif event == "leave" and others:
                fleet.leaving.append(dice.choice(others))
                fleet.leaving[-1].signal(signal.SIGTERM)
                fleet.publish()
        time.sleep(float(o["gap"]))
    stop.set()
    total, troubles = Counter(), 0
    for _ in KINDS:
        kind, seen, longest = results.get(timeout=60)
        print(kind, dict(seen), f"longest {longest:.1f} s", flush=True)
        total += seen
        troubles += (longest > 5) + sum(count for word, count in seen.items() if word.startswith(("error", "TRYAGAIN")))
    if ballast:
        print("ballast", seen := ballast.take())
        total["WRONG"] += len(seen["wrong"])
        troubles += seen["failed"] + seen["slow"]
        ballast.stop()
    exits = [node.process.wait(40) for node in fleet.leaving]
    is_right = not total["WRONG"] and not any(exits) and not fleet.logged("panicked")
    is_right &= not (int(o["strict"]) and troubles)
    return judge(is_right, f"{dict(total)}; {troubles} errors or long waits; the leavers exited with {exits}")


main(case)

"""A checked load for a Fleet.

The load is a few processes of closed-loop sessions. Each key belongs to one session, so every read has a known set of
right answers: the last acknowledged value, or a write whose outcome is unknown. Sessions follow redirects, fetch the map
from any running node after an error, and count every reply other than a value or MOVED as an error.
"""

from __future__ import annotations

import asyncio
import collections
import contextlib
import io
import json
import os
import random
import subprocess
import sys
from pathlib import Path

from harness.checks import now
from harness.protocol import SLOTS, Error, encode, read_reply, slot_of

ANY = object()  # What a key holds before its session has written or read it.


class Load:
    """`shared` sessions pipeline on one connection to each node; otherwise each has connections of its own."""

    def __init__(
        self,
        fleet,
        processes=1,
        sessions=32,
        keys=4096,
        size=100,
        writes=0.3,
        pause=0.005,
        timeout=1.0,
        shared=False,
        seconds=170,
        prefix="k",
        any_key=False,
    ):
        self.children, self.began = [], now()
        for n in range(processes):
            settings = dict(
                seeds=str(fleet.seeds),
                sessions=sessions,
                keys=keys // processes,
                size=size,
                writes=writes,
                pause=pause,
                timeout=timeout,
                shared=shared,
                seconds=seconds,
                prefix=f"{prefix}{n}",
                any_key=any_key,
            )
            child = subprocess.Popen(
                [sys.executable, "-m", __name__, json.dumps(settings)], stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            fleet.lab.cleanup.callback(child.kill)
            self.children.append(child)

    def take(self):
        """What has happened since the last call. `longest` includes requests that are still waiting."""
        total = dict(done=0, longest=0.0, slow=0, failed=0, errors=collections.Counter(), wrong=[])
        for child in self.children:
            child.stdin.write(b"\n")
            child.stdin.flush()
            part = json.loads(child.stdout.readline())
            for name in ("done", "slow", "failed", "wrong"):
                total[name] += part[name]
            total["errors"].update(part["errors"])
            total["longest"] = round(max(total["longest"], part["longest"]), 2)
        total["errors"] = dict(total["errors"])
        return total

    def stop(self):
        for child in self.children:
            child.kill()
            child.wait()


class Link(asyncio.Protocol):
    def __init__(self):
        self.buffer, self.waiting, self.closed = b"", collections.deque(), False

    def connection_made(self, transport):
        self.transport = transport

    def connection_lost(self, _):
        self.closed = True
        for future in self.waiting:
            if not future.done():
                future.set_result(Error("closed"))

    def data_received(self, data):
        self.buffer, at = self.buffer + data, 0
        with contextlib.suppress(ConnectionError), io.BytesIO(self.buffer) as stream:
            while at < len(self.buffer):
                reply, at = read_reply(stream), stream.tell()
                if self.waiting and not (future := self.waiting.popleft()).done():
                    future.set_result(reply)
        self.buffer = self.buffer[at:]


class Driver:
    def __init__(self, settings):
        self.__dict__.update(settings)
        self.owners, self.refreshing, self.pending = [None] * SLOTS, False, {}
        self.reset()

    def reset(self):
        self.done, self.slow, self.failed, self.longest, self.errors, self.wrong = (
            0,
            0,
            0,
            0.0,
            collections.Counter(),
            [],
        )

    async def call(self, links, address, command, timeout):
        loop = asyncio.get_running_loop()
        dial = links.get(address)
        if not dial or dial.done() and (dial.exception() or dial.result()[1].closed):
            dial = links[address] = loop.create_task(asyncio.wait_for(loop.create_connection(Link, *address), 1))
        try:
            link = (dial.result() if dial.done() else await asyncio.shield(dial))[1]
        except OSError:
            return Error("unreachable")
        if link.closed:
            return Error("unreachable")
        future = loop.create_future()
        link.waiting.append(future)
        link.transport.write(encode([command]))

        def give_up():
            if not future.done():
                future.set_result(Error("timeout"))
                link.transport.abort()

        timer = loop.call_later(timeout, give_up)
        reply = await future
        timer.cancel()
        return reply

    async def refresh(self):
        if self.refreshing:
            return
        self.refreshing, links = True, {}
        seeds = json.loads(Path(self.seeds).read_text())
        self.doors = [tuple(door) for _, door in seeds]
        for seed, _ in random.sample(seeds, 0 if self.any_key else min(3, len(seeds))):
            reply = await self.call(links, tuple(seed), ("CLUSTER", "SLOTS"), 0.3)
            if isinstance(reply, list) and reply:
                for first, last, node, *_ in reply:
                    self.owners[first : last + 1] = [(node[0].decode(), node[1])] * (last - first + 1)
                break
        for dial in links.values():
            if dial.done() and not dial.exception():
                dial.result()[0].close()
        await asyncio.sleep(0.05)
        self.refreshing = False

    async def session(self, number, links):
        keys = [f"{self.prefix}:{n}" for n in range(number, self.keys, self.sessions)]
        state, serial, door, deadline = {}, 0, None, now() + self.seconds
        while now() < deadline:
            key, is_write = random.choice(keys), random.random() < self.writes
            slot, began, has_failed, hops = slot_of(key), now(), False, 0
            known = state.setdefault(key, [ANY, set()])
            self.pending[number] = began
            while now() < deadline:
                serial += 1
                value = (b"%d " % serial).ljust(self.size, b".")
                if self.any_key and (door not in self.doors or has_failed):
                    door = random.choice(self.doors or [None])
                address = door if self.any_key else self.owners[slot]
                command = ("SET", key, value) if is_write else ("GET", key)
                reply = await self.call(links, address, command, self.timeout) if address else Error("no owner")
                if not isinstance(reply, Error):
                    break
                if reply.startswith("MOVED"):
                    host, _, port = reply.split()[2].rpartition(":")
                    self.owners[slot], hops = (host, int(port)), hops + 1
                    self.task = asyncio.ensure_future(self.refresh())
                    await asyncio.sleep(0.02 if hops > 2 else 0)
                    continue
                if is_write and reply.startswith(("closed", "timeout", "UNKNOWN")):
                    known[1].add(serial)
                if reply not in ("unreachable", "no owner"):
                    has_failed = True
                self.errors[reply[:70]] += 1
                await self.refresh()
                await asyncio.sleep(0.02)
            else:
                return
            if is_write:
                known[0] = serial
            else:
                got = reply and int(reply.split()[0])
                if known[0] not in (ANY, got) and got not in known[1]:
                    self.wrong.append(f"GET {key} gave {got} after {known[0]}")
                known[1].discard(got)
                known[0] = got
            took = now() - self.pending.pop(number)
            self.done, self.slow, self.failed = self.done + 1, self.slow + (took > 5), self.failed + has_failed
            self.longest = max(self.longest, took)
            if self.pause:
                await asyncio.sleep(self.pause)

    def report(self):
        if not os.read(0, 1):
            os._exit(0)
        waits = [now() - began for began in self.pending.values()]
        print(
            json.dumps(
                dict(
                    done=self.done,
                    slow=self.slow + sum(wait > 5 for wait in waits),
                    failed=self.failed,
                    longest=max([self.longest, *waits]),
                    errors=self.errors,
                    wrong=self.wrong,
                )
            ),
            flush=True,
        )
        self.reset()

    async def follow_doors(self):
        while True:
            await asyncio.sleep(0.5)
            await self.refresh()

    async def run(self):
        asyncio.get_running_loop().add_reader(0, self.report)
        await self.refresh()
        links, self.balancer = {}, self.any_key and asyncio.ensure_future(self.follow_doors())
        await asyncio.gather(*(self.session(n, links if self.shared else {}) for n in range(self.sessions)))


if __name__ == "__main__":
    asyncio.run(Driver(json.loads(sys.argv[1])).run())

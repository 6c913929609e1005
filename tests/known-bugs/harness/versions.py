"""A checked load of whole values."""

import random

from harness.checks import Bug, Failure, now
from harness.clients import Client, Unknown


class Versions:
    """Threads that each own keys: they overwrite with rising versions, read, and check every answer."""

    def __init__(self, site, crew, keys=20000, size=1000, threads=6):
        self.site, self.size, self.waits, self.ops, self.errors, self.open = site, size, [], 0, [], {}
        self.may = {f"k{n}": {0} for n in range(keys)}
        self.version = 0
        Client(site).load({k: self.value(k, 0) for k in self.may})
        for n in range(threads):
            crew.repeat(
                lambda c=Client(site), ks=list(self.may)[n::threads], n=n: self.step(c, random.choice(ks), n % 2),
                0.0005,
            )

    def value(self, k, v):
        return (f"{k}/{v}/".encode() * self.size)[: self.size]

    def judge(self, k, got):
        if not any(got == self.value(k, v) for v in self.may[k]):
            raise Bug(f"{k} read {got!r:.80}, not one of {self.may[k]}")

    def step(self, client, k, writes):
        start = now()
        while True:
            try:
                if writes:
                    self.version += 1
                    v = self.version
                    self.may[k].add(v)
                    got = client.call("SET", k, self.value(k, v))
                    if got == "OK":
                        self.may[k] = {v}
                else:
                    got = client.call("GET", k)
                    if not isinstance(got, str):
                        self.judge(k, got)
                if isinstance(got, str) and got != "OK":
                    self.errors.append(got)
                break
            except Unknown:
                if now() - start > 15:
                    self.errors.append(f"SET {k} timed out for 15 s")
                    break
            except Failure as e:
                self.errors.append(str(e))
                break
        self.ops += 1
        self.waits.append((now() - start, "SET" if writes else "GET"))

    def report(self):
        w, e, self.waits, self.errors = self.waits, self.errors, [], []
        return max(w, default=(0, "")), len(w), len(e), e[:1]

    def verify(self):
        for k, got in zip(self.may, Client(self.site).many([("GET", k) for k in self.may])):
            self.judge(k, got)

"""Follows an archive with `tenure changes` and `tenure standby`, while all of them fail: BINARY [SEED] [SECONDS] [changes|standby].

With --bucket, the archive is in MinIO, which fails too. With --one-copy, both pools keep one copy.

Each group of keys takes the same transactions, on small and large collections, and a Valkey says what each step must leave.
The feed must show every step that was answered, whole and in order, but for those in a gap that it reports.
A reader of the standby must never see part of a step, or an earlier one. Once promoted, the standby must have the last.
"""

import itertools
import json
import random
import signal
import sys
import threading
import time
from collections import Counter, defaultdict

from harness.bucket import Bucket
from harness.checks import check, judge
from harness.fleet import Fleet
from harness.network import text
from harness.protocol import Connection, Error, slot_of
from harness.script import main
from harness.valkey import start_valkey

NAMES = ("count", "hash", "list", "set", "zset", "stream", "odd", "spare")
PRIME, MOST, COPY = 1_000_003, 1200, "99999999"
DIGEST = f"""local sums = {{}}
for k, key in ipairs(KEYS) do
  local kind, sum = redis.call('TYPE', key).ok, math.max(0, redis.call('EXPIRETIME', key))
  local function add(a, b) sum = sum + ((a * 7919 + b) % {PRIME}) ^ 2 % {PRIME} end
  if kind == 'string' then add(0, redis.call('GET', key))
  elseif kind == 'hash' then
    local names = redis.call('HKEYS', key)
    local values, ends = redis.call('HMGET', key, unpack(names)), redis.call('HEXPIRETIME', key, 'FIELDS', #names, unpack(names))
    for i, name in ipairs(names) do add(name, values[i] + math.max(0, ends[i])) end
  elseif kind == 'zset' then
    local all = redis.call('ZRANGE', key, 0, -1, 'WITHSCORES')
    for i = 1, #all, 2 do add(all[i], all[i + 1]) end
  elseif kind == 'set' then for _, it in ipairs(redis.call('SMEMBERS', key)) do add(it, 0) end
  elseif kind == 'list' then for i, it in ipairs(redis.call('LRANGE', key, 0, -1)) do add(i - 1, it) end
  elseif kind == 'stream' then for _, it in ipairs(redis.call('XRANGE', key, '-', '+')) do add(it[2][1], it[2][2]) end end
  sums[k] = sum
end
return {{tonumber(redis.call('GET', KEYS[1]) or 0), sums}}"""
seen = Counter()


def keys_of(group):
    return [f"{{{group}}}{name}" for name in NAMES]


def step(group, n):
    count, fields, items, members, ranked, stream, odd, spare = keys_of(group)
    rng = random.Random(n)

    def some(how_many):
        return [rng.randrange(3 * MOST) for _ in range(how_many)]

    commands = [("SET", count, n), ("HSET", fields, *some(24)), ("HDEL", fields, *some(3))]
    commands += [("HEXPIREAT", fields, 4_000_000_000 + n, "FIELDS", 9, *some(9))] * (n % 400 > 100)
    commands += [("HPERSIST", fields, "FIELDS", 9, *some(9))]
    commands += [("SADD", members, *some(12)), ("SREM", members, *some(3))]
    commands += [("ZADD", ranked, *some(24)), ("ZPOPMIN", ranked), ("ZREM", ranked, *some(2))]
    commands += [(rng.choice(["RPUSH", "LPUSH"]), items, *some(8)), ("LTRIM", items, -MOST, -1)]
    commands += [("LSET", items, 3, n), ("LINSERT", items, "BEFORE", *some(2)), ("LREM", items, 1, *some(1))]
    commands += [("XADD", stream, "MAXLEN", MOST, f"{n}-{i}", n, i) for i in range(5)]
    commands += [("XDEL", stream, f"{rng.randint(1, n)}-2")]
    commands += [("SET", odd, n, "EXAT", 4_000_000_000 + n) if n % 2 else ("DEL", odd)]
    key = rng.choice([fields, items, members, ranked])
    rare = [
        [("COPY", key, spare, "REPLACE")],
        [("RENAME", key, spare), ("COPY", spare, key)],
        [("RENAME", key, odd), ("RENAME", odd, key)],
        [("EXPIREAT", key, 4_000_000_000 + n)],
        [("PERSIST", key)],
        [("SET", spare, n)],
        [("ZUNIONSTORE", spare, 2, ranked, members)],
    ]
    commands += rng.choice(rare) if rng.random() < 0.05 else []
    commands += [("DEL", key)] if rng.random() < 0.002 else []
    return [("MULTI",), *commands, ("EXEC",)]


class Truth:
    def __init__(self, connection):
        self.connection, self.digests, self.lock = connection, [[0] * len(NAMES)], threading.Lock()

    def after(self, n):
        with self.lock:
            while len(self.digests) <= n:
                self.connection.pipeline(step("truth", len(self.digests)))
                self.digests.append(digest(self.connection, "truth")[1])
            return self.digests[n]


def digest(connection, group):
    return connection.call("EVAL_RO", DIGEST, len(NAMES), *keys_of(group))


def write(gateway, group, stop):
    with Connection(gateway.listen, 60) as connection:
        while not stop.wait(0.02):
            n = connection.call("GET", keys_of(group)[0])
            if not isinstance(n, Error):
                reply = connection.pipeline(step(group, int(n or 0) + 1))[-1]
                seen[reply.split()[0] if isinstance(reply, Error) else "steps"] += 1


def watch(gateway, groups, truth, stop, wrong):
    newest = Counter()
    with Connection(gateway.listen, 60) as connection:
        for group in itertools.takewhile(lambda _: not stop.wait(0.01), itertools.cycle(groups)):
            if not isinstance(reply := digest(connection, group), Error):
                n, sums = reply
                if n < newest[group] or sums != truth.after(n):
                    wrong.append(f"the standby had {group} at {n}, after {newest[group]}: {sums} for {truth.after(n)}")
                newest[group] = n
                seen["reads of the standby"] += 1


def stutter(nodes, stop):
    """So that writes are bridged, and owners fail with bridges open."""
    while not stop.wait(random.uniform(0, 0.1)):
        process = random.choice(nodes).process
        process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0.005, 0.04))
        process.send_signal(signal.SIGCONT)


def pairs_of(kind, value):
    if kind == "stream":
        return {name: tuple(map(int, words)) for name, words in value["entries"]}
    if kind in ("string", "set"):
        return {0: (0, int(value))} if kind == "string" else {it: (int(it), 0) for it in value}
    if kind == "list":
        return list(value)
    return {name: (int(name), int(number) + sum(deadline_ms) // 1000) for name, number, *deadline_ms in value}


def apply(values, line):
    name, kind = line["key"], line.get("type")
    if line["op"] == "delete":
        values.pop(name, None)
        return
    if line["op"] == "set":
        value = pairs_of(kind, line["value"])
    elif kind == "list":
        gone = set(line["removed"])
        value = [it for index, it in enumerate(values[name][0]) if index not in gone]
        for index, it in line["added"]:
            value.insert(index, it)
    else:
        value = values[name][0]
        for it in pairs_of(kind, line["removed"]):
            del value[it]
        value.update(pairs_of(kind, line["added"]))
    pairs = enumerate(map(int, value)) if kind == "list" else value.values()
    total = sum(((a * 7919 + b) % PRIME) ** 2 % PRIME for a, b in pairs)
    values[name] = value, total + (line["deadline_ms"] or 0) // 1000


def check_feed(path, groups, truth, last):
    """A run that is killed repeats the lines after its last cursor, so each key skips the batches that it has had."""
    values, applied, steps = {}, defaultdict(str), Counter()
    in_gap, unchecked = set(), {}

    def verify(group):
        sums = [values.get(key, (0, 0))[1] for key in keys_of(group)]
        n = values[keys_of(group)[0]][0][0][1]
        judge(sums == truth.after(n), f"the feed has {group} at {n} as {sums}, not {truth.after(n)}")
        if unchecked.pop(group).endswith(COPY):
            judge(n >= steps[group], f"{group} was copied at {n}, after {steps[group]}")
        else:
            judge(n == steps[group] + 1, f"the feed has {group} at {n}, after {steps[group]}")
            seen["steps in the feed"] += 1
        steps[group] = n

    for line in map(json.loads, path.open()):
        seen[f"{line['op']} lines"] += 1
        if line["op"] in ("gap", "copy"):
            named = {group for group in groups if line["slots"][0] <= slot_of(group) <= line["slots"][1]}
            in_gap = in_gap | named if line["op"] == "gap" else in_gap - named
        elif "key" in line and line["batch"] > applied[line["key"]]:
            group = line["key"][1:].partition("}")[0]
            if group in in_gap:
                continue
            if unchecked.get(group, line["batch"]) != line["batch"]:
                verify(group)
            if group not in unchecked and line["batch"].endswith(COPY):
                for key in keys_of(group):
                    values.pop(key, None)
            apply(values, line)
            unchecked[group] = applied[line["key"]] = line["batch"]
    for group in list(unchecked):
        verify(group)
    judge(steps == last, f"the feed ends at {dict(steps)}, and the cluster at {last}")


class Tool:
    def __init__(self, lab, *words, output=None):
        log = (lab.folder / f"{words[0]}.log").open("a")
        self.spawn = lambda *more: lab.spawn(lab.binary, *words, *more, stdout=output or log, stderr=log)
        self.name, self.log, self.process = words[0], lab.folder / f"{words[0]}.log", self.spawn()

    def kill(self):
        judge(self.process.poll() is None, f"`{self.name}` exited: {self.log.read_text()[-500:]}")
        self.process.kill()
        self.process.wait()

    def start(self):
        self.process = self.spawn()

    def signal(self, number):
        self.process.send_signal(number)

    def finish(self, *words):
        judge(self.spawn(*words).wait(120) == 0, f"`{self.name}` did not finish: {self.log.read_text()[-500:]}")


def leave_a_gap(archivers, gateway):
    """With no archiver, more is written than the pool holds."""
    for archiver in archivers:
        archiver.kill()
    with Connection(gateway.listen, 60) as connection:
        for n in range(2000):
            connection.call("SET", f"filler{n % 64}", "x" * 150_000)
        connection.call("DEL", *(f"filler{n}" for n in range(64)))
    for archiver in archivers:
        archiver.start()


def case(lab, _):
    words = [word for word in sys.argv if not word.startswith("--")]
    rng, seconds = random.Random(int([*words, 1][2])), int([*words, 40, 40][3])
    wanted, groups = words[4:] or ["changes", "standby"], [f"g{n}" for n in range(6)]
    buckets, copies = [Bucket(lab)] if "--bucket" in sys.argv else [], 1 if "--one-copy" in sys.argv else 2
    url = Bucket.url if buckets else str(lab.folder / "archive")
    source, standby = (
        Fleet(lab, compute=2, mib=64 * copies, partitions=n, init_args=["--copies", str(copies)]) for n in (8, 16)
    )
    entrance, standby_entrance, truth = (
        source.start_gateway(),
        standby.start_gateway(),
        Truth(Connection(start_valkey(lab))),
    )

    def cluster(fleet):
        return "--cluster", ",".join(text(node.listen) for node in fleet.compute)

    stop, promoted, wrong, feed = threading.Event(), threading.Event(), [], lab.folder / "changes.jsonl"
    threading.excepthook = lambda failure: wrong.append(f"a client failed: {failure.exc_value!r}")
    lab.cleanup.callback(stop.set)
    lab.cleanup.callback(promoted.set)
    writers = [threading.Thread(target=write, args=(entrance, group, stop)) for group in groups]
    writers.append(threading.Thread(target=stutter, args=(source.memory, stop)))
    watcher = threading.Thread(target=watch, args=(standby_entrance, groups, truth, promoted, wrong))
    for thread in [*writers, watcher]:
        thread.start()
    tools = [Tool(lab, "archive", url, *cluster(source)) for _ in range(2)]
    time.sleep(4)
    if "changes" in wanted:
        flags = "--from", url, "--match", "{g*", "--resync", "--cursor-file", str(lab.folder / "cursor")
        tools.append(reader := Tool(lab, "changes", *flags, output=feed.open("a")))
    copiers = [Tool(lab, "standby", "--from", url, *cluster(standby)) for _ in range(2) if "standby" in wanted]
    end, has_gap = time.time() + seconds, False
    while time.time() < end:
        if not has_gap and time.time() > end - seconds * 0.7:
            has_gap, began = True, time.time()
            leave_a_gap(tools[:2], entrance)
            end += time.time() - began
        fleet = rng.choice([source, standby] if copiers else [source])
        victim = rng.choice(rng.choice([tools + copiers + buckets] * 3 + [fleet.compute] * 2 + [fleet.memory]))
        fault, is_tool = rng.choice(["kill", "pause"]), isinstance(victim, Tool | Bucket)
        seen[f"{fault} {victim.name if is_tool else victim.command[1]}"] += 1
        victim.kill() if fault == "kill" else victim.signal(signal.SIGSTOP)
        time.sleep(rng.choice([0, 0.3, 1, 4 if is_tool else 1]))
        victim.start() if fault == "kill" else victim.signal(signal.SIGCONT)
        time.sleep(rng.uniform(0.2, 1))
        fleet.wait_safe() if copies == 2 else fleet.settle()
    stop.set()
    for thread in writers:
        thread.join()
    source.settle()
    with Connection(entrance.listen) as connection:
        ends = {group: digest(connection, group) for group in groups}
    for group, (n, sums) in ends.items():
        judge(sums == truth.after(n), f"the cluster has {group} at {n} as {sums}, not {truth.after(n)}")
    if "changes" in wanted:
        reader.kill()
        reader.finish("--until", "now")
        check_feed(feed, groups, truth, {group: n for group, (n, _) in ends.items()})
    if copiers:
        time.sleep(3)
        copiers[0].kill()
        copiers[0].finish("--promote")
        with Connection(standby_entrance.listen) as connection:
            held = {group: digest(connection, group) for group in groups}
            judge(held == ends, f"the promoted standby has {held}, not {ends}")
            extra = set(connection.call("KEYS", "*")) - {key.encode() for group in groups for key in keys_of(group)}
            judge(not extra, f"the promoted standby also has {extra}")
    promoted.set()
    watcher.join()
    judge(not wrong, wrong[:1])
    check(seen["steps"] > 100 and seen["reads of the standby"], dict(seen))
    return str(dict(seen))


main(case)

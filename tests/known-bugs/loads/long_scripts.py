"""Runs scripts that change threads, beside Valkey, and then through hang-ups, kills, freezes and stalls of the pool.

Each script of the second part adds one to two keys, with long steps in between. The two must stay equal, and count
every confirmed run and no refused one. No node may exit by itself. The second argument is that part's seconds.
"""

import collections
import random
import signal
import sys
import time

from harness.checks import Crew, judge, now
from harness.cluster import Cluster
from harness.protocol import Connection, Error, in_doubt
from harness.script import main
from harness.valkey import start_valkey

BALLAST = ["", "local big = string.rep('x', 6e6) ", "local big = {} for i = 1, 210000 do big[i] = {} end "]
STEPS = [
    r"local t = {} for i = 1, 9000 do t[i] = (i * 7919 % 9001) .. '\0\200' .. i end table.sort(t) return t[77] .. t[9000]",
    r"return {'a\0b' < 'a\0c', 'a' < 'a\0', 'a\0' <= 'a', '\200' > 'z', 'B' < 'a', '' < '\0', 'a\0\0' >= 'a\0'}",
    r"local a, b = string.rep('\0', 3e5) .. 'a', string.rep('\0', 3e5) .. 'b' return {a < b, b < a, a <= a}",
    "local t, n = {}, 0 for i = 1, 40000 do t['k' .. i] = i end for k, v in pairs(t) do n = n + v end return n",
    "local s = '' for i = 1, 1500 do s = s .. string.rep('r', 200) .. i end return redis.sha1hex(s)",
    "local t = {} for i = 1, 9000 do t[i] = {id = i} end return #cjson.decode(cjson.encode(t))",
    "local t = {} for i = 1, 20000 do t['k' .. i] = i end return cjson.decode(cjson.encode(t)).k19999",
    "local n = 0 for i = 1, 3000 do if not pcall(error, {i}) then n = n + 1 end end return n",
    "local ok = pcall(function() local t = {} for i = 1, 20000 do t[-i] = i end error('x') end) return {ok, 1}",
    "local n = 0 for i = 1, 500 do if redis.pcall('NOSUCH').err then n = n + 1 end end return n",
    "local function f(n) if n == 0 then return 0 end return 1 + f(n - 1) end return f(15000)",
    "local function f(n) return 1 + f(n + 1) end return {(pcall(f, 1)), 1}",
    "local function f() return (string.gsub('a', 'a', f)) end return {(pcall(f)), 1}",
    "local t = {} return redis.sha1hex((string.gsub(string.rep('ab ', 2e4), '%w+', function(w) t[#t + .5] = 1 t[#t + 1] = w return #t end)))",
    "local t = {} for i = 1, 7000 do t[i] = i % 256 end return redis.sha1hex(string.char(unpack(t))) .. math.max(unpack(t))",
    "local t = {} for i = 1, 2500 do table.insert(t, 1, i) end for i = 1, 99 do table.remove(t, 1) end return t[1]",
    "local t = {} for i = 1, 200000 do t[i] = i end table.insert(t, 1, 0) table.remove(t, 5) return t[1] + t[9] + #t",
    "local n = 0 for i = 1, 20000 do n = n + tonumber(string.format('%5.2f', i / 3)) end return tostring(n)",
    "local t = {} for i = 1, 30000 do t[i] = tostring(i) end return t",
    "return #(string.rep('a', 5e6) .. string.rep('b', 1e6)):upper():reverse():sub(2)",
    "return string.rep('ab', 3e6)",
    "return {xpcall(function() local t = {} for i = 1, 9000 do t[i + .5] = 1 end error({}) end, function() return #string.rep('y', 6e6) end)}",
    "redis.call('SET', KEYS[1], string.rep('q', 3e6)) return #(redis.call('GET', KEYS[1]) .. redis.call('GET', KEYS[1])) + redis.call('DEL', KEYS[1])",
    "for i = 1, 2000 do redis.call('HSET', KEYS[1], i, i) end return #redis.call('HGETALL', KEYS[1]) + redis.call('DEL', KEYS[1])",
    "local w = setmetatable({}, {__mode = 'v'}) for i = 1, 30000 do w[i + .5] = {} end return 1",
    "local n = 0 for w in string.gmatch(string.rep('ab,', 3e4), '([^,]+)') do n = n + #w end return n",
]
LOCALS = ", ".join(f"v{n}" for n in range(190))
ENDLESS = [
    "while true do pcall(function() local t = {} for i = 1, 1e5 do t[-i] = {} end end) end",
    "local t = {} while true do t[#t + 1] = string.rep('z', 1e6) .. #t end",
    "local s = 'x' while true do pcall(function() s = s .. s end) end",
    f"local function f(n) local {LOCALS} redis.pcall('PING') string.find('a', 'a') return 1 + f(n + 1) end while true do pcall(f, 1) end",
    f"local function f(n) local {LOCALS} return 1 + f(n + 1) end while true do xpcall(f, f) end",
    r"local a = string.rep('\0', 6e6) local t = {} for i = 1, 3 do t[i] = a .. i end while true do table.sort(t) end",
    "local s = '[' .. string.rep('{\"a\":[1]},', 4e5) .. '1]' local t = {} while true do t[#t + 1] = {pcall(cjson.decode, s)} end",
    "local t = {} for i = 1, 40 do t = {t, t} end return t",
    "local t = {} for i = 1, 40 do t = {t, t} end return cjson.encode(t)",
]
AROUND = "redis.call('INCR', KEYS[2]) %s local function step() %s end step() return redis.call('INCR', KEYS[3])"


def case(lab, _):
    cluster = Cluster(lab, compute=0, mib=192)
    for threads in "12":
        cluster.add(env={"TENURE_THREADS": threads})
    cluster.settle()
    address, wrong = start_valkey(lab), []
    valkey, tenure = Connection(address, 30), Connection(cluster.compute[0].any_key, 30)
    for text in (ballast + step for ballast in BALLAST for step in STEPS):
        began = now()
        wanted, between = valkey.call("EVAL", text, 1, "a"), now()
        got = tenure.call("EVAL", text, 1, "a")
        if got != wanted or now() - between > 0.4:
            print(
                f"{text[:130]}: {got!r:.80} in {now() - between:.2f} s; Valkey {wanted!r:.40} in {between - began:.2f}"
            )
        wrong += [text] * (got != wanted)
    for text in ENDLESS:
        print(f"{text[-50:]}: {tenure.call('EVAL', text, 1, 'a')!r:.70}")
    seen, counts = collections.Counter(), collections.defaultdict(collections.Counter)

    def step():
        tag, is_endless = random.randrange(40), random.random() < 0.1
        text = AROUND % (random.choice(BALLAST), random.choice(ENDLESS[:7] if is_endless else STEPS))
        try:
            with Connection(random.choice(cluster.live()).any_key, random.choice([0.05, 15, 15])) as connection:
                reply = connection.call("EVAL", text, 3, *(f"{{{tag}}}{name}" for name in "abc"))
        except (OSError, IndexError):
            reply = Error("UNKNOWN to the client")
        seen[reply[:50] if isinstance(reply, Error) else "ok"] += 1
        counts[tag]["doubt" if in_doubt(reply) else "no" if isinstance(reply, Error) else "yes"] += 1

    killed, end = [], now() + float(sys.argv[2])
    with Crew() as crew:
        for _ in range(16):
            crew.repeat(step, 0.01)
        while now() < end:
            time.sleep(2)
            fault, node = random.choice(["kill", "freeze", "stall", "leave"]), random.choice(cluster.live())
            if fault in ("kill", "leave"):
                cluster.add(env={"TENURE_THREADS": random.choice("12")})
                node.signal(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
                node.frozen = True
                killed += [node] * (fault == "kill")
                continue
            nodes = [node] if fault == "freeze" else cluster.memory
            for node in nodes:
                node.freeze()
            time.sleep(random.choice([0.5, 1.5, 3.5]))
            for node in nodes:
                node.signal(signal.SIGCONT)
    time.sleep(2)
    tenure = Connection(cluster.live()[0].any_key, 30)
    for tag, count in counts.items():
        first, second = (int(value or 0) for value in tenure.call("MGET", f"{{{tag}}}b", f"{{{tag}}}c"))
        if first != second or not count["yes"] <= first <= count["yes"] + count["doubt"]:
            wrong.append((tag, first, second, count))
    for node in cluster.compute:
        print(node.listen, node.process.poll(), node.peak_mib(), node.status("VmRSS"), node.status("Threads"))
        if node not in killed and node.process.poll() or "panic" in node.log.read_text():
            wrong.append(node.log.read_text()[-600:])
    return judge(not wrong, f"{dict(seen)}; wrong: {wrong}")


main(case)

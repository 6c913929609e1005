"""Fuzzes the client protocol: BINARY commands|bytes SECONDS SEED.

`commands` gives odd arguments to every command: each must get one reply, and no node may crash.
`bytes` sends mutated RESP in random pieces, and lists where Valkey's replies differ.
"""

import collections
import random
import re
import socket
import sys
import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.protocol import Connection, encode, raw
from harness.script import main
from harness.valkey import start_valkey

R = random.Random(int(sys.argv[4]))


def read(f):
    line = f.readline()
    if not line.endswith(b"\r\n"):
        raise EOFError(line)
    k, r = line[:1], line[1:-2]
    if k in b"+-:_,#(":
        return line[:-2]
    if k in b"$=":
        if int(r) < 0:
            return None
        b = f.read(int(r) + 2)
        assert b.endswith(b"\r\n"), b[-20:]
        return b"$" + b[:-2]
    assert k in b"*~%", line
    return [read(f) for _ in range(int(r) * (2 if k == b"%" else 1))]


N = [
    0,
    0,
    1,
    1,
    2,
    3,
    -1,
    -2,
    10,
    16383,
    16384,
    65535,
    65536,
    2**31 - 1,
    2**31,
    2**32 - 1,
    2**32,
    2**47,
    2**48,
    2**48 - 1,
    2**53,
    2**62,
    2**63 - 1,
    -(2**63),
    2**63,
    2**63 // 1000,
    2**63 - 10**13,
    4194303,
    4194304,
    4194296,
    "1e308",
    "inf",
    "nan",
    "-0",
    "1.5",
    "1e-400",
    "1e4000",
    int(time.time() * 1000) + 10**7,
]
W = (
    "nx xx gt lt get ex px exat pxat keepttl persist ifeq replace db match count type slot novalues fields string hash sync async setname auth default id info list getkeys docs load exists flush show slots nodes shards keyslot len reset setinfo lib-name maint_notifications on * [ [^ \\ [a- ? 0-{1}-0 0-{a}-99999999999".split()
    + ["", b"\xff\xfe", b"\r\n", b"\0", b"\1\0\0\0\1\0\0\0ab", b"\xff" * 8, b"\0" * 8, "é" * 100]
)
S = [
    "return redis.call(unpack(ARGV))",
    "return redis.pcall(unpack(ARGV))",
    "redis.setresp(3) return {redis.pcall(ARGV[1],KEYS[1],unpack(ARGV,2))}",
    "return redis.call(ARGV[1],KEYS[1],unpack(ARGV,2))",
    "return {err=ARGV[1]}",
    "return {ok=ARGV[2]}",
    "return {big_number=ARGV[2]}",
    "return {double=tonumber(ARGV[2])}",
    "return {verbatim_string={format=ARGV[2],string=ARGV[3]}}",
    "error(ARGV[2])",
    "return cjson.decode(ARGV[2])",
]


def key():
    return R.choice(
        ["{a}1", "{a}2", "{a}3"] * 6 + ["{b}1", "", "{a}" + "k" * 4093, "{a}" + "k" * 4094, "{a}" + "k" * 70000]
    )


def arg():
    x = R.random()
    return (
        R.choice(N)
        if x < 0.5
        else R.choice(W)
        if x < 0.85
        else key()
        if x < 0.997
        else b"v" * R.choice([65536, 300000, 4194304, 4194305])
    )


def commands(c, end):
    info = c.ask(c.compute[0], "COMMAND")
    T = [(i[0].decode(), i[1], i[3]) for i in info if i[0] not in (b"quit", b"tenure.peer")]
    n = 0
    kinds = collections.Counter()

    def one():
        name, ar, first = R.choice(T)
        if name == "multi" and R.random() < 0.5 or name.startswith("flush") and R.random() < 0.9:
            name, ar, first = "exec", 1, 0
        if name in ("eval", "eval_ro"):
            i = one()
            return [name, R.choice(S), 1, key(), *(i if R.random() < 0.4 else i[:1] + i[2:])]
        k = ar if ar > 0 else -ar + R.choice([0, 0, 1, 1, 2, 2, 3, 5])
        w = [name] + [arg() for _ in range(k - 1)]
        if name.startswith("tenure.") and R.random() < 0.8:
            w[1:] = [R.choice([0, 0, 1, 1, R.choice(N), arg()]) for _ in w[1:]]
        if first and k > 1:
            w[1] = key()
        if name in ("rename", "renamenx", "copy"):
            w[2] = key()
        if name == "msetex":
            w = [name, R.choice([1, 1, arg()]), key(), arg()] + w[4:]
        if name in ("client", "cluster", "command", "config", "script", "slowlog") and k > 1:
            w[1] = R.choice(W)
        return w

    while time.time() < end:
        node = R.choice(c.compute)
        b = [one() for _ in range(60)]
        with Connection(R.choice([node.listen, node.any_key, node.any_key]), 8) as k:
            i = -1
            try:
                k.send(b + [["RESET"], ["ECHO", "end"]])
                for i, w in enumerate(b):
                    r = read(k.input)
                    if isinstance(r, bytes) and r[:1] == b"-":
                        kinds[re.sub(rb"'.*|\d+", b"", r)[:60]] += 1
                assert (read(k.input), read(k.input)) == (b"+RESET", b"$end")
            except Exception as e:
                print("ODD", repr(e)[:100], [[str(x)[:40] for x in w] for w in b[max(i, 0) : i + 3]])
                time.sleep(0.3)
                if len(c.live()) < len(c.compute):
                    for x in c.compute:
                        if not x.running():
                            print(x.log.read_text()[-700:])
                    print([[str(x)[:30] for x in w] for w in b[max(i, 0) :]])
                    raise Bug("a node died")
        n += 60
    for k, v in kinds.most_common():
        print(v, k)
    return f"{n} commands"


def mutated(c, v, end):
    n = 0
    diffs = collections.Counter()

    def run(a, data, cut):
        with Connection(a, 3) as k:
            out = []
            try:
                p = 0
                while p < len(data):
                    s = R.choice([1, 2, 7, 30]) if cut else len(data)
                    k.socket.sendall(data[p : p + s])
                    p += s
                k.socket.shutdown(socket.SHUT_WR)
            except OSError:
                pass
            try:
                while 1:
                    out.append(read(k.input))
            except (EOFError, ConnectionError):
                pass
            return out

    while time.time() < end:
        n += 1
        K = b"{a}%d" % n
        ps = [
            R.choice([encode([w]), encode([w]), b" ".join(map(raw, w)) + b"\r\n"])
            for w in R.choices(
                [["PING"], ["ECHO", "hello"], ["APPEND", K, "ab"], ["GET", K], ["MULTI"], ["EXEC"], ["ECHO", '"a b"']],
                k=5,
            )
        ]
        d = bytearray(b"".join(ps))
        for _ in range(R.randint(1, 3)):
            p = R.randrange(len(d))
            d[p : p + R.choice([0, 0, 1, 1, 3])] = R.choice(
                [
                    b"",
                    b"\r",
                    b"\n",
                    b"\r\n",
                    b"*",
                    b"$",
                    b"-",
                    b"0",
                    b"9",
                    b"-1",
                    b"*0\r\n",
                    b"*-1\r\n",
                    b"9" * R.randint(2, 22),
                    b'"',
                    b"'",
                    b"\\",
                    b" ",
                    b"\t",
                    bytes([R.randrange(256)]),
                ]
            )
        d = bytes(d)
        node = R.choice(c.compute)
        got = run(node.any_key, d, R.random() < 0.5)
        want = run(v, d, False)

        def norm(o):
            return [x[:16] if isinstance(x, bytes) and x[:1] == b"-" else x for x in o]

        if norm(got) != norm(want):
            i = next((i for i, (x, y) in enumerate(zip(norm(got) + [0], norm(want) + [0])) if x != y))
            kk = (str((got + [0])[i])[:32], str((want + [0])[i])[:32], b"\0" in d)
            diffs[kk] += 1
            if diffs[kk] == 1 and len(diffs) < 35:
                print(kk, d)
        if len(c.live()) < len(c.compute):
            raise Bug(f"died on {d}")
    print(diffs.most_common(12))
    return f"{n} streams, {sum(diffs.values())} differ"


def case(lab, _):
    c = Cluster(lab, compute=0, mib=512)
    for t in (1, 2):
        c.add(env={"TENURE_THREADS": str(t)})
    c.settle()
    end = time.time() + float(sys.argv[3])
    return commands(c, end) if sys.argv[2] == "commands" else mutated(c, start_valkey(lab), end)


main(case)

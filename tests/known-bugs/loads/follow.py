"""Runs `import --follow` from a Valkey that takes every kind of write, while the cluster suffers faults. Then it compares all keys.

Settings are NAME=VALUE words: seed and seconds.
"""

import signal
import subprocess
import time

from harness.checks import Crew, check, judge, now
from harness.network import text
from harness.protocol import Connection
from harness.script import main
from harness.tools import Pool, say
from harness.valkey import start_valkey
from loads.operators import RANDOM, SET

WRITES = (
    "SET K V|SET K V PX T|SET K V KEEPTTL|SET K V EX 9000|APPEND K V|SETRANGE K N V|SETBIT K N 0|INCR K|INCRBYFLOAT K 0.1|DEL K|"
    "UNLINK K|GETDEL K|GETEX K PERSIST|GETEX K PX T|PEXPIRE K T|EXPIRE K 9000|EXPIRE K -1|PERSIST K|RENAME K K|RENAMENX K K|"
    "COPY K K REPLACE|MSET K V K V|BITOP XOR K K K|PFADD K V|PFCOUNT K|PFMERGE K K|HSET K F V|HSET K F V F V|HDEL K F|"
    "HINCRBY K F 1|HSETNX K F V|HPEXPIRE K T FIELDS 1 F|HPERSIST K FIELDS 1 F|HGETEX K PX T FIELDS 1 F|"
    "HGETEX K PERSIST FIELDS 1 F|HSETEX K PX T FIELDS 1 F V|HSETEX K KEEPTTL FIELDS 1 F V|HGETDEL K FIELDS 1 F|"
    "HPEXPIRE K 0 FIELDS 1 F|HSETEX K PXAT 1 FIELDS 1 F V|HGETEX K PXAT 1 FIELDS 1 F|SET K V PXAT 1|DELIFEQ K V|"
    "MSETEX 1 K V PX T|SORT K STORE K|SUNIONSTORE K nothing|ZUNIONSTORE K 1 nothing"
).split("|")
KEYS = 60_000


def a_write():
    draws = {
        "K": lambda: f"k{RANDOM.randrange(KEYS)}",
        "V": lambda: RANDOM.randrange(20),
        "F": lambda: RANDOM.randrange(3),
        "T": lambda: RANDOM.choice([1, 30, 300, 1500]),
        "N": lambda: RANDOM.randrange(500),
    }
    return [draws[word]() if word in draws else word for word in RANDOM.choice(WRITES).split()]


def contents(address):
    found = []
    with Connection(address, 20) as connection:
        for start in range(0, KEYS, 1000):
            reads = [(name, f"k{n}") for n in range(start, start + 1000) for name in ("GET", "HGETALL", "PEXPIRETIME")]
            for reply in connection.pipeline(reads):
                is_hash = isinstance(reply, list)
                found.append(sorted(zip(reply[::2], reply[1::2])) if is_hash else reply)
    return [found[n : n + 3] for n in range(0, len(found), 3)]


def case(lab, _):
    pool, source = Pool(lab, [1, 2, 3]), start_valkey(lab)
    writer, log, faults = Connection(source), lab.folder / "import.log", 0
    writer.pipeline([("HSET", f"k{n}", 0, 1, 1, 2) if n % 2 else ("SET", f"k{n}", 1) for n in range(KEYS)])
    with Crew() as crew, log.open("w") as output:
        crew.repeat(lambda: writer.pipeline([a_write() for _ in range(50)]), 0.01)
        words = ["import", "--follow", "--from", text(source), "--cluster", text(pool.compute[0].listen)]
        follower = lab.spawn(lab.binary, *words, stdout=subprocess.DEVNULL, stderr=output, env={})
        deadline = now() + int(SET.get("seconds", "15"))
        while time.sleep(0.7) or now() < deadline:
            node, faults = RANDOM.choice(pool.compute + pool.memory), faults + 1
            if RANDOM.random() < 0.5:
                node.freeze()
                time.sleep(RANDOM.choice([0.3, 1, 7]))
                node.signal(signal.SIGCONT)
            else:
                node.kill()
                node.start()
    time.sleep(2)
    follower.send_signal(signal.SIGUSR1)
    status = follower.wait(60)
    say(log.read_text().splitlines()[-2:])
    check(status == 0, f"the import exited {status}")
    pairs = enumerate(zip(contents(source), contents(pool.compute[0].any_key)))
    wrong = [(f"k{n}", theirs, ours) for n, (theirs, ours) in pairs if theirs != ours]
    return judge(not wrong, f"after {faults} faults, {len(wrong)} of {KEYS} keys differ {wrong[:4]!r:.900}")


if __name__ == "__main__":
    main(case)

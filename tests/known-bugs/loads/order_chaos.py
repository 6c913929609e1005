"""Steady senders APPEND numbers through one healthy node's any-key port while others are killed, frozen, stalled, join and leave.

Right: no acknowledged write is lost or out of order, and none that was refused ran or was overtaken.
"""

import collections
import queue
import random
import signal
import threading
import time

from harness.checks import Bug
from harness.cluster import Cluster
from harness.network import free_address
from harness.protocol import Connection
from harness.script import main


def case(lab, _):
    cluster = Cluster(lab, compute=1)
    a = cluster.compute[0]
    fronts = {}

    def add():
        listen = free_address()
        front = lab.proxy(listen)
        fronts[cluster.add(listen, front.address)] = front

    add()
    add()
    cluster.settle()
    stop = False
    book = collections.defaultdict(list)
    seen = collections.Counter()
    ended = []
    ends = {}

    def client(w):
        gen = 0
        while not stop:
            gen += 1
            c = Connection(a.any_key, 12)
            q = queue.Queue()
            ends[w] = time.time() + 6

            def send(c=c, q=q, gen=gen):
                i = 0
                try:
                    while not stop and time.time() < ends[w]:
                        batch = []
                        for _ in range(random.choice([1, 1, 6])):
                            i += 1
                            k = f"c{w}:{gen}:{random.randrange(24)}"
                            q.put((k, i, time.time()))
                            batch.append(("APPEND", k, f"{i},"))
                        c.send(batch)
                        time.sleep(0.004)
                except OSError:
                    pass
                q.put(None)

            threading.Thread(target=send).start()
            closed = False
            while item := q.get():
                k, i, t = item
                try:
                    r = "closed" if closed else c.read()
                except OSError:
                    r, closed, ends[w] = "closed", True, 0
                    seen["closes"] += 1
                kind = "ok" if isinstance(r, int) else r[:60] if r.startswith("UNK") else r.split()[0]
                seen[kind] += 1
                seen["over 5 s"] += time.time() - t > 5
                book[k].append((i, kind, r))
                if "will not be later" in str(r) and random.random() < 0.3:
                    with Connection(a.any_key) as o:
                        v = o.call("GET", k)
                    if not isinstance(v, str):
                        ended.append((k, i, b",%d," % i in b"," + (v or b"")))

    ts = [threading.Thread(target=client, args=[w]) for w in range(3)]
    [t.start() for t in ts]
    for e in ["stall", "freeze", "kill", "longstall", "leave", "stall+freeze", "kill+memory", "stall", "freeze"]:
        time.sleep(1.2)
        n = random.choice([x for x in cluster.live()[1:] if not hasattr(x, "gone")])
        f = fronts[n]
        if "stall" in e:
            f.requests.clear()
        if "freeze" in e:
            n.freeze()
            time.sleep(1.2)
            n.signal(signal.SIGCONT)
        if "memory" in e:
            [m.freeze() for m in cluster.memory[:2]]
        if "kill" in e:
            n.kill()
        if "memory" in e:
            time.sleep(4)
            [m.signal(signal.SIGCONT) for m in cluster.memory]
        if e == "leave":
            n.gone = 1
            n.signal(signal.SIGTERM)
        if "kill" in e or e == "leave":
            add()
        if "stall" in e:
            time.sleep(6 if e == "longstall" else 2)
            f.release()
        print(e, dict(seen), flush=True)
    time.sleep(1)
    stop = True
    [t.join() for t in ts]
    time.sleep(1)
    wrong = collections.Counter()
    with Connection(a.any_key) as o:
        final = {k: [int(x) for x in (o.call("GET", k) or b"").split(b",")[:-1]] for k in book}
    for k, rows in book.items():
        got = final[k]
        has = set(got)
        wrong["order"] += got != sorted(has)
        was = False
        for i, kind, r in rows:
            wrong["lost"] += kind == "ok" and i not in has
            wrong["ran though refused or unanswered"] += kind in ("TRYAGAIN", "closed") and i in has
            wrong["overtook"] += was and i in has
            was |= kind == "TRYAGAIN"
    wrong["landed after ended"] = sum(not had and i in final[k] for k, i, had in ended)
    print(dict(seen), len(ended), dict(wrong))
    if sum(wrong.values()):
        raise Bug(wrong)
    return f"{sum(map(len, book.values()))} APPENDs were in order"


main(case)

"""A Celery producer makes a gateway's restart a stop of over 5 s for every application on the machine.

1. A gateway runs as deploy/systemd has it: its ports are held open and passed in LISTEN_FDS, and a restart sends SIGTERM,
   waits for the exit and starts the successor. This script does the same, since it runs without systemd.
2. A web server's eight threads each call Celery's `send_task` every 2.8 s, set up as docs/messaging.md says, with results in database 2.
   It awaits no result. Celery subscribes to each, and reads that connection only in `get()`.
3. Another application counts fares, with the client of docs/clients.md: the Unix socket, and a time-out of 5 s.
4. The gateway is restarted, as step 3 of an upgrade asks.

Right: the other application waits for under 5 s, which is the time-out that the manual gives it. With --control Celery keeps no results.
It needs redis-py and Celery.
"""

import socket
import sys
import time

import redis

from harness.checks import Crew, check, judge, now, wait_for
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.protocol import Connection
from harness.script import main

USERS = "user default on nopass ~* &* +@all\nuser celery on >secret unguarded-watch db=1,2 ~* &* +@all -@admin -psubscribe\n"
AS_SYSTEMD = """import os, sys
for n, fd in enumerate([os.dup2(int(fd), 100 + n) for n, fd in enumerate(sys.argv[1].split(","))]):
    os.dup2(fd, 3 + n)
os.execve(sys.argv[2], sys.argv[2:], {"LISTEN_PID": str(os.getpid()), "LISTEN_FDS": "2"})
"""
PRODUCER = """import sys, threading, time, celery
app = celery.Celery(broker=sys.argv[1] + "/1", backend=sys.argv[1] + "/2" if sys.argv[2] == "results" else None)
def serve():
    for n in range(20):
        app.send_task("bill", (n,))
        time.sleep(2.8)
for _ in range(8):
    threading.Thread(target=serve).start()
    time.sleep(0.35)
"""


def case(lab, control):
    site, address, path = Cluster(lab, compute=2, mib=32, partitions=16), free_address(), str(lab.folder / "g.sock")
    held = [socket.create_server(address), socket.create_server(path, family=socket.AF_UNIX)]
    fds = [it.fileno() for it in held]
    (lab.folder / "users.acl").write_text(USERS)
    words = ["gateway", "--listen", f"{text(address)},{path}", "--cluster", text(site.compute[0].address)]
    words += ["--acl-file", str(lab.folder / "users.acl"), "--log", "error"]

    def start():
        return lab.spawn(sys.executable, "-c", AS_SYSTEMD, ",".join(map(str, fds)), lab.binary, *words, pass_fds=fds)

    def queued():
        with Connection(address, 5) as connection:
            connection.call("SELECT", 1)
            return connection.call("LLEN", "celery")

    gateway = start()
    producer = lab.spawn(sys.executable, "-c", PRODUCER, f"redis://celery:secret@{text(address)}", "none" if control else "results")
    wait_for(lambda: queued() > 10, "Celery sends tasks", 30)
    client, waits, errors = redis.Redis(unix_socket_path=path, socket_timeout=5), [], []

    def count():
        began = now()
        try:
            client.incr("fares")
        except redis.RedisError as error:
            errors.append(type(error).__name__)
        waits.append(now() - began)

    with Crew() as crew:
        crew.repeat(count, 0.01)
        time.sleep(1)
        began = now()
        gateway.terminate()
        check(gateway.wait(40) == 0, "the gateway did not exit 0")
        took = now() - began
        start()
        time.sleep(2)
    check(producer.poll() is None, "the producer ended")
    seen = f"the gateway took {took:.1f} s to exit; the other application waited {max(waits):.1f} s, with {errors or 'no'} errors"
    return judge(max(waits) < 5 and not errors, seen)


main(case)

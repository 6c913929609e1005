"""Runs `rewind --dry-run`, and then the rewind, as a user that lacks TENURE.ADOPT. One of the keys is a large list.

Right: a dry run that exits 0 is followed by a rewind that is not refused partway.
--control gives the user that command.
"""

import time

from harness.checks import check, judge
from harness.cluster import Cluster
from harness.network import text
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    users, password = lab.folder / "users", lab.folder / "password"
    rights = "" if control else "-tenure.adopt"
    users.write_text(f"user default on nopass ~* &* +@all\nuser operator on >secret ~* &* +@all {rights}\n")
    password.write_text("secret\n")
    cluster = Cluster(lab, compute=1, partitions=8, compute_args=["--acl-file", str(users)])
    client, url = Connection(cluster.compute[0].address), str(lab.folder / "archive")
    words = ["--cluster", text(cluster.compute[0].address), "--user", "operator", "--password-file", str(password)]
    keys = [f"trip:{number}" for number in range(200)]
    client.pipeline([("SET", key, "good") for key in keys])
    client.call("RPUSH", "trip:log", *["x" * 100] * 3000)
    cluster.background("archive", url, *words)
    time.sleep(4)
    second = int(time.time())
    time.sleep(1.1)
    client.pipeline([("DEL", key) for key in [*keys, "trip:log"]])

    rewind = [lab.binary, "rewind", "--from", url, "--to", str(second), "--match", "trip:*", *words]
    if (dry := lab.attempt(*rewind, "--dry-run")).returncode:
        check("right" in dry.stderr or "NOPERM" in dry.stderr, dry.stderr)
        return "the dry run names the missing right"
    done = lab.attempt(*rewind)
    seen = f"the rewind exited {done.returncode}, with {client.call('DBSIZE')} of 201 keys back"
    return judge(done.returncode == 0, f"the dry run exited 0, and {seen}: {done.stderr.splitlines()[-1]}")


main(case)

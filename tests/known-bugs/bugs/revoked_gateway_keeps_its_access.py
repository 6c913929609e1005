"""A gateway logs in to the nodes as a user of their ACL file. That user is then switched off. With --gone it is removed.

Right: within two seconds its connections are closed, so the gateway can no longer read or write.
--control has a plain client log in as that user, in place of the gateway.
"""

import sys
import time

from harness.checks import check, expect, judge, wait_for
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.protocol import Connection, Error, Pinned
from harness.script import main

DEFAULT = "user default on nopass ~* &* +@all\n"
PARTNER = "user partner {} >partner-password ~* &* +@all\n"


def case(lab, control):
    users, password = lab.folder / "users.acl", lab.folder / "password"
    users.write_text(DEFAULT + PARTNER.format("on"))
    password.write_text("partner-password\n")
    cluster = Cluster(lab, compute=2, mib=48, partitions=8, compute_args=["--acl-file", str(users)])
    node = cluster.compute[0]
    if control:
        client = Pinned(node.any_key)
        expect(client.ask([("AUTH", "partner", "partner-password")]), ["OK"], "the login")
    else:
        login = ["--cluster-user", "partner", "--cluster-password-file", str(password)]
        gateway = cluster.node(["gateway", "--cluster", text(node.address), *login], free_address())
        gateway.start()
        client = Pinned(gateway.listen)
    keys = [f"fare:{number}" for number in range(20)]
    wait_for(lambda: client.ask([("SET", key, "before") for key in keys]) == ["OK"] * len(keys), "it writes")

    changed = users.with_suffix(".new")
    changed.write_text(DEFAULT + ("" if "--gone" in sys.argv else PARTNER.format("off")))
    changed.rename(users)
    time.sleep(10)
    for each in cluster.compute:
        check(isinstance(cluster.ask(each, "AUTH", "partner", "partner-password"), Error), "the user is refused")
    client.ask([("SET", key, "after") for key in keys])
    written = Connection(node.any_key).call("MGET", *keys).count(b"after")
    return judge(not written, f"10 s after its user was revoked, it wrote {written} of {len(keys)} keys")


main(case)

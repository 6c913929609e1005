"""A gateway has an ACL file that names one user, and no password file. A client on loopback does not log in.

Right: it may not write. --control adds `user default off`.
"""

from harness.checks import judge
from harness.cluster import Cluster
from harness.network import free_address, text
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    users = lab.folder / "users"
    users.write_text("user app on >secret ~* +@all\n" + "user default off\n" * control)
    cluster, address = Cluster(lab, compute=1), free_address()
    gateway = cluster.node(["gateway", "--acl-file", str(users), "--cluster", text(cluster.compute[0].address)], address)
    gateway.start()
    gateway.wait_listening()
    reply = Connection(address).call("SET", "key", 1)
    return judge(reply.startswith("NOAUTH"), f"SET got {reply}")


main(case)

"""Valkey servers, to compare with or to copy to and from."""

import subprocess

from harness.checks import wait_for
from harness.network import free_address, text
from harness.protocol import Connection


def start_valkeys(lab, count):
    """Returns their addresses. Several make a cluster."""
    addresses = [free_address() for _ in range(count)]
    for host, port in addresses:
        words = ["--bind", host, "--port", str(port), "--save", "", "--dir", str(lab.folder)]
        clustered = f"--cluster-enabled yes --cluster-config-file {port}.conf --cluster-port {port + 1}".split()
        lab.spawn("valkey-server", *words, *clustered * (count > 1), stdout=subprocess.DEVNULL)
        wait_for(lambda address=(host, port): Connection(address).call("PING"), "Valkey starts")
    if count > 1:
        lab.run("valkey-cli", "--cluster", "create", *map(text, addresses), "--cluster-yes")
        wait_for(
            lambda: all(b"state:ok" in Connection(it).call("CLUSTER", "INFO") for it in addresses), "Valkey serves"
        )
    return addresses


def start_valkey(lab):
    return start_valkeys(lab, 1)[0]

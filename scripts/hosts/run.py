#!/usr/bin/env python3
"""Runs a cluster and its load generators on a list of hosts. See docs/scale.md.

Every host needs Python 3.11, and this directory, the list, tenure and the secrets at the same paths.
A step runs on all of them at once, through --reach. They share only its start time, so any other way of starting
`run.py HOSTS STEP --host NAME --at TIME` on each will do. Their clocks must agree within 50 ms.
"""

import argparse
import json
import shlex
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial
from pathlib import Path
from signal import SIGKILL
from socket import gethostbyname
from subprocess import PIPE

import bare
import report
from machines import Machine, read_hosts, sleep_until, wait_until
from scenarios import SCENARIOS, SEEDS, WARMUP, Event, Scenario, Size
from tenure_nodes import Tenure
from valkey_nodes import Valkey

KEYS_FOR_A_REQUEST_A_SECOND = 200
# For all generators together. A closed loop's requests gather at the slowest node, which must answer them in 30 s.
SWEEP_WINDOW = 120_000
# On a starved host, a generator has taken over five seconds to get ready.
GENERATORS_LEAD = 12
# Two, to tell a stall of one core from one of the machine.
SLEEPERS = 2


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("hosts", type=Path, help="a file with lines of ROLE HOST; roles: memory, compute, load, operator, valkey")
    add("step", choices=["probe", "start", "load", *SCENARIOS, "stop"], help="stop also deletes the data")
    add("--keys", type=int, default=400_000_000, help="the same for every step, as the next eight are")
    add("--value-size", type=int, default=1000, help="in bytes")
    add("--pool-ratio", type=float, default=3.0, help="the pool's size over the data's, for both copies")
    add("--cache", help="each compute node's, such as 42MB (default: the full fleet's hold 1%% of the data)")
    add("--compute-per-host", type=int, default=1, help="compute nodes on each of their hosts")
    add("--compute-threads", type=int, default=1, help="threads of each compute node")
    add("--members", type=int, default=1, help="memory nodes on each of theirs")
    add("--valkey-per-host", type=int, default=1, help="primaries on each Valkey host, which has as many replicas")
    add("--zones", type=int, help="deal each role's hosts to this many zones in turn (default: each host is one)")
    add("--rate", type=int, help="requests a second (default: 2 million for 400 million keys)")
    add("--nodes", type=int, help="compute nodes, or Valkey primaries, at the most (default: all)")
    add("--overwrite", type=float, default=1.0, help="load writes random keys this many times their number")
    add("--window", type=int, default=SWEEP_WINDOW, help="requests in flight while loading or reading back")
    add("--member", type=int, default=3, help="the memory or Valkey host that fails; an evening destroys the next")
    add("--machines-fail", action="store_true", help="you power off, restart and destroy machines, so kill no process")
    add("--valkey", action="store_true", help="run Valkey Cluster instead of Tenure")
    add("--init-flags", default="", help="more flags for tenure init")
    add("--bench-flags", default="", help="more flags for tenure bench")
    add("--tenure", default="tenure", help="the binary")
    add("--secrets", type=Path, default="/etc/tenure", help="holds the files `secret` and `password`")
    add("--dir", type=Path, default="/var/tmp/tenure-hosts", help="for the nodes' data, on a disk")
    add("--out", type=Path, default="bench-results", help="for results and logs, on every host and here")
    add("--port", type=int, default=6000, help="the first that nodes listen on; two below and 600 above are used")
    add("--status-every", type=int, default=15, help="seconds; each second would move as many bytes as the requests")
    add("--lead", type=int, default=20, help="seconds for the fleet to reach its size before the traffic")
    add("--reach", default="ssh", help="is given a host and a shell command, and runs the command there")
    add("--host", help="do only this host's part, here")
    add("--at", type=int, help="the Unix time at which the warm-up starts (default: soon)")
    return parser.parse_args()


def drive(options: argparse.Namespace) -> None:
    hosts = sorted({host for hosts in read_hosts(options.hosts).values() for host in hosts})
    at = options.at or int(time.time()) + options.lead + 5
    reach, out = shlex.split(options.reach), options.out.resolve()
    # Apart from `out`, since this machine may be one of the hosts, and have logs open there.
    (gathered := out / "gathered").mkdir(parents=True, exist_ok=True)

    def part(host: str) -> bool:
        command = shlex.join([*sys.argv, "--host", host, "--at", str(at)])
        command = f"cd {shlex.quote(str(Path.cwd()))} && {command}"
        return subprocess.run([*reach, host, command], check=False).returncode == 0

    def gather(host: str) -> None:
        command = shlex.join(["tar", "cC", str(out), "--warning=no-file-changed", host])
        files = subprocess.run([*reach, host, command], stdout=PIPE, check=False)
        subprocess.run(["tar", "xC", gathered], input=files.stdout, check=False)

    with ThreadPoolExecutor(len(hosts)) as threads:
        failed = [host for host, is_done in zip(hosts, threads.map(part, hosts)) if not is_done]
        # Only now, since a host whose own part ends early goes on serving and recording.
        list(threads.map(gather, hosts))
    is_correct = options.step not in SCENARIOS or report.show(gathered, f"{options.step}-{at}", options.tenure)
    if failed or not is_correct:
        raise SystemExit(f"the step failed on {', '.join(failed) or 'no host, but the check did'}")


class Part:
    """What one host does in a step."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        directory, out = options.dir / options.host, options.out / options.host
        for path in (directory, out):
            path.mkdir(parents=True, exist_ok=True)
        self.machine = machine = Machine(options.host, read_hosts(options.hosts), directory, out, options.secrets)
        self.system: Tenure | Valkey = Tenure(
            machine, options.tenure, options.keys, options.value_size, options.pool_ratio, options.port,
            options.compute_per_host, options.compute_threads, options.members, options.zones, options.cache,
            shlex.split(options.init_flags),
        )  # fmt: skip
        if options.valkey:
            self.system = Valkey(machine, options.port, options.valkey_per_host)
        self.nodes: int = options.nodes or self.system.full_fleet()
        self.rate: int = options.rate or options.keys // KEYS_FOR_A_REQUEST_A_SECOND

    def run(self) -> None:
        options = self.options
        match options.step:
            case "start":
                self.start_instruments()
                self.system.start(self.nodes)
                if self.machine.place("load") is not None:
                    wait_until("the cluster is well", lambda: bool(self.system.health()["ok"]), 300)
            case "stop":
                for node in self.machine.running():
                    self.machine.send(node, SIGKILL)
                wait_until("the nodes have ended", lambda: not self.machine.running())
                shutil.rmtree(self.machine.directory)
            case _ if not options.at:
                raise SystemExit("--host needs --at, the same on every host")
            case "probe":
                self.start_instruments()
                self.probe()
            case "load":
                self.load()
            case step:
                size = Size(self.nodes, self.rate, options.member, options.at, self.system.last_zone(self.nodes))
                self.measure(SCENARIOS[step](size))

    def bare_address(self, host: str) -> str:
        return f"{host}:{self.options.port - 2}"

    def start_instruments(self) -> None:
        machine = self.machine

        def start(name: str, script: str, *arguments: object) -> None:
            machine.start(name, [sys.executable, Path(__file__).with_name(script), *arguments])

        start("bare", "bare.py", *self.bare_address(machine.name).rsplit(":", 1))
        reference = self.bare_address(machine.hosts["operator"][0])
        start("usage", "usage.py", machine.directory, reference, *self.system.metrics_pages())
        for core in range(SLEEPERS):
            start(f"sleeper-{core}", "sleeper.py", -core)

    def probe(self) -> None:
        """All hosts make each measurement at once, as they work in a run."""
        machine, hosts = self.machine, self.machine.hosts
        servers = sorted({*hosts["memory"], *hosts["compute"], *hosts["valkey"]})
        ring = servers if machine.name in servers else hosts["load"]
        others = [self.bare_address(host) for host in servers if host != machine.name]
        plan: list[tuple[int, str, Callable[[], dict[str, float]]]] = [(0, "core", bare.core)]
        if others:
            plan.append((2, "round_trip", partial(bare.exchanges, others, 200, 3)))
        if others and machine.place("load") is not None:
            plan.append((7, "peak", partial(bare.exchanges, others, self.rate / len(hosts["load"]), 8)))
        if machine.name in ring:
            plan.append((19, "link", partial(bare.link, self.bare_address(ring[ring.index(machine.name) - 1]), 4)))
        if machine.name in servers:
            plan.append((25, "sync", partial(bare.disk, machine.directory, bare.write_and_sync, 4096, 2)))
            plan.append((29, "write", partial(bare.disk, machine.directory, bare.write_and_sync, bare.MEBIBYTE, 2)))
            plan.append((33, "read", partial(bare.disk, machine.directory, bare.read, bare.MEBIBYTE, 2)))
        results = {}
        for second, name, measure in plan:
            sleep_until(self.options.at + second)
            results[name] = {"from": time.time(), **measure(), "until": time.time()}
        (machine.out / "probe.json").write_text(json.dumps(results))

    def load(self) -> None:
        options, machine = self.options, self.machine
        if machine.place("load") is not None:
            sleep_until(options.at)
            self.bench("load", machine.out, ["--overwrite", str(options.overwrite)])
            written = options.keys * (1 + options.overwrite) * options.value_size
            facts = {"from": options.at, "until": time.time(), "bytes": written}
            (machine.out / "load.json").write_text(json.dumps(facts))

    def bench(self, workload: str, out: Path, flags: list[str]) -> None:
        options, machine = self.options, self.machine
        if (place := machine.place("load")) is not None:
            seeds = ",".join(map(self.system.address, range(SEEDS)))
            command = [options.tenure, "bench", workload, "--address", seeds, "--out", out]
            command += ["--password-file", machine.secrets / "password", "--keys", str(options.keys)]
            command += ["--value-size", str(options.value_size)]
            generators = len(machine.hosts["load"])
            command += ["--sweep-window", str(options.window // generators)]
            command += ["--part", f"{place}/{generators}", *flags, *shlex.split(options.bench_flags)]
            with (out / f"{workload}.txt").open("a") as log:
                subprocess.run(command, stdout=log, stderr=log, check=True)

    def measure(self, scenario: Scenario) -> None:
        options, machine = self.options, self.machine
        (out := machine.out / f"{options.step}-{options.at}").mkdir()
        start = options.at + WARMUP

        def carry_out(event: Event) -> None:
            sleep_until(start + event.second)
            if not (options.machines_fail and event.action in ("power-off", "destroy", "lose-zone")):
                self.system.carry_out(event)

        def record_health() -> None:
            with (out / "health.jsonl").open("w", buffering=1) as file:
                for second in range(0, scenario.seconds + 1, options.status_every):
                    if time.time() < start + second:
                        sleep_until(start + second)
                        print(json.dumps([second, self.system.health()]), file=file)

        sleep_until(options.at - options.lead)
        self.system.resize(scenario.nodes)
        # A generator opens its connections as it starts, so it waits for some of the resizing.
        sleep_until(options.at - min(options.lead, GENERATORS_LEAD))
        flags = ["--skip-load", "--read-back-written", "--start-at", str(options.at), *scenario.bench_flags()]
        with ThreadPoolExecutor(len(scenario.events) + 2) as threads:
            work = [threads.submit(carry_out, event) for event in scenario.events]
            work.append(threads.submit(self.bench, "steady", out, flags))
            if machine.place("operator") == 0:
                addresses = list(map(self.system.address, range(self.nodes)))
                # The generators know nodes by these.
                resolved = [f"{gethostbyname(host)}:{port}" for host, port in (each.split(":") for each in addresses)]
                facts = {"start": start, "hosts": machine.hosts, "addresses": addresses, "resolved": resolved}
                facts["threads"] = 1 if options.valkey else options.compute_threads
                (out / "run.json").write_text(json.dumps(asdict(scenario) | facts))
                work.append(threads.submit(record_health))
            for task in work:
                task.result()


if __name__ == "__main__":
    arguments = parse()
    if arguments.host:
        Part(arguments).run()
    else:
        drive(arguments)

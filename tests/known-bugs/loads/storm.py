"""Runs a cluster through random faults, and checks its clients' record for linearizability: BINARY [seed=N] [name=value ...].

The clients are the Go program in record/. Every node gets a network namespace, so it needs root, `ip`, `tc` and `nft`.
The seed picks the settings that are not given, and `main` lists them. It exits 1 if a promise looks
broken, and then keeps the logs under TMPDIR. Useful settings:

    a hot key with relays   flood=16 compute=5 clients=10 depth=8 groups=300 large=20000 hash_bits=0 pause=5ms
                            partitions=16 mib=64 compute_faults=kill,freeze,leave,cut,part
    a crowded relay         those, with compute=7 flood_depth=1500 crowd=4, which gives one address four more heavy clients
    power cuts              memory_faults=blackout compute_at_once=0
    bad links               memory_faults=slow,narrow,lossy,mtu long=10
    only planned events     gentle=1
    late writes             cross=1, which starts from the settings in LATE_WRITES
    large machines          members=4 mib=128, with 4 members in each memory process
    mixed releases          older=BINARY, which each start then runs half the time

With cross=1, a write that timed out may undo no later SET or DEL, by any route. No fault may then delay a client's hang-up.

It sends no scans or flushes. Its probe will not follow MOVED to a node that has any cut, which can look like a long wait.
"""

from __future__ import annotations

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

from harness.libraries import PROJECT, TARGET

PORT = int(os.environ.get("KNOWN_BUGS_PORTS", "24000-24999").split("-")[0])
SOURCES = [f"10.61.0.{n}" for n in range(200, 208)]
# Many hasty clients, and fronts that often start beside a frozen memory node. A TLS handshake would hold a first write back.
LATE_WRITES = dict(
    tls=0,
    gateways=2,
    clients=60,
    haste="250ms",
    pause="10ms",
    spice=0.2,
    depth=8,
    groups=3000,
    size=60,
    large=20000,
    skew=1,
    hot=0.02,
    gap=0.5,
    long=3,
    compute_faults="kill,kill,freeze",
    gateway_faults="kill,kill,freeze",
    memory_faults="freeze",
)


def sh(*words: str, text: str | None = None) -> None:
    subprocess.run(words, input=text, text=True, check=True)


class Host:
    """One machine: a namespace, and the one node in it."""

    def __init__(self, world: World, name: str, number: int) -> None:
        self.world, self.name, self.ip = world, name, f"10.61.0.{number}"
        self.space, self.address = f"{world.hub}-{name}", f"{self.ip}:{PORT}"
        self.process: subprocess.Popen[bytes] | None = None
        self.frozen = self.sick = self.leaving = False
        self.words: list[str] = []
        self.settings: list[str] = []  # For the node's environment, as NAME=value.
        self.disk, self.log = world.folder / name, world.folder / f"{name}.log"
        self.boot_id = world.folder / f"{name}.boot-id"
        self.boot_id.write_text(f"{uuid.uuid4()}\n")
        world.spaces.append(self.space)
        sh("ip", "netns", "add", self.space)
        sh(
            "ip",
            "-n",
            world.hub,
            "-batch",
            "-",
            text=f"link add {name} type veth peer name eth0 netns {self.space}\nlink set {name} master br0 up\n",
        )
        sh(
            "ip",
            "-n",
            self.space,
            "-batch",
            "-",
            text=f"addr add {self.ip}/24 dev eth0\nlink set eth0 up\nlink set lo up\n",
        )

    def start(self) -> None:
        secret = self.world.secret
        binary = random.choice([self.world.binary, self.world.older or self.world.binary])
        with self.log.open("ab") as log:
            # A machine is known by its boot id. The mount is seen only by this process.
            own_id = [
                "unshare",
                "--mount",
                "sh",
                "-c",
                'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"',
                str(self.boot_id),
            ] * self.world.apart
            command = [
                "ip",
                "netns",
                "exec",
                self.space,
                *own_id,
                "env",
                *self.settings,
                binary,
                *self.words,
                "--listen",
                self.address,
                *self.world.identity,
                *{"compute": secret, "memory": secret[:2], "gateway": secret[2:]}[self.words[0]],
            ]
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.frozen = self.leaving = False

    def up(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def kill(self) -> None:
        if self.process:
            self.world.note_exit(self)
            self.process.kill()
            self.process.wait()
            self.process = None

    def pause(self, frozen: bool) -> None:
        self.frozen = frozen
        if self.up():
            self.process.send_signal(signal.SIGSTOP if frozen else signal.SIGCONT)

    def deafen(self, senders: list[str], how: str = "drop") -> None:
        """Drops, or rejects, all that comes from these addresses."""
        rule = f"ip saddr {{ {', '.join(senders)} }} ip protocol tcp {how}" if senders else ""
        sh(
            "ip",
            "netns",
            "exec",
            self.space,
            "nft",
            "-f",
            "-",
            text=f"flush ruleset\ntable ip t {{\nchain c {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n",
        )


class World:
    def __init__(self, binary: str, folder: Path, apart: bool = True, tls: bool = True, older: str = "") -> None:
        """Unless `apart`, the nodes are like containers on one machine."""
        self.apart, self.older = apart, older
        self.gateways: list[Host] = []
        self.binary, self.folder, self.hub = binary, folder, f"storm{os.getpid()}"
        self.spaces, self.memory, self.compute, self.crashes = [self.hub], [], [], []
        self.events: list[tuple[float, str]] = []
        (folder / "secret").write_text(os.urandom(24).hex() + "\n")
        self.secret = ["--secret-file", str(folder / "secret")]
        self.identity = ["--no-tls"]
        if tls:
            subprocess.run(
                ["bash", PROJECT / "scripts/certificates.sh", str(folder / "tls"), "tenure"],
                check=True,
                capture_output=True,
            )
            self.identity = ["--tls-cert", str(folder / "tls/node.pem"), "--tls-key", str(folder / "tls/node.key")]
            self.secret += ["--tls-ca", str(folder / "tls/ca.pem"), "--tls-name", "tenure"]
        sh("ip", "netns", "add", self.hub)
        addresses = "".join(f"addr add {ip}/24 dev br0\n" for ip in SOURCES)
        sh(
            "ip",
            "-n",
            self.hub,
            "-batch",
            "-",
            text=f"link add br0 address 02:00:00:00:00:01 type bridge\n{addresses}link set br0 up\nlink set lo up\n",
        )

    def build(
        self,
        memory: int,
        mib: int,
        compute: int,
        init: list[str],
        flags: list[str],
        threads: list[int],
        memory_flags: list[str] = [],
        members: int = 1,
    ) -> None:
        """Each memory host runs so many `members` in its one process."""
        several, last_port = (["--members", str(members)], f"-{PORT + members - 1}") if members > 1 else ([], "")
        for n in range(memory):
            host = Host(self, f"m{n}", 10 + n)
            host.words = ["memory", "--dir", str(host.disk), "--size", f"{mib}MiB", *several, *memory_flags]
            host.start()
            self.memory.append(host)
        self.pool = ["--pool", ",".join(host.address + last_port for host in self.memory)]
        done = self.tool("init", *init)
        assert done.returncode == 0, done.stderr
        for n in range(compute):
            host = Host(self, f"c{n}", 100 + n)
            host.words = [
                "compute",
                *self.pool,
                "--no-password",
                "--any-key-listen",
                f"{host.ip}:{PORT + 1}",
                "--threads",
                str(threads[n % len(threads)]),
                *flags,
            ]
            self.compute.append(host)

    def add_gateway(self) -> None:
        host = Host(self, f"g{len(self.gateways)}", 50 + len(self.gateways))
        host.words = ["gateway", "--cluster", ",".join(node.address for node in self.compute), "--no-password"]
        self.gateways.append(host)

    def tool(self, *words: str, seconds: float = 40) -> subprocess.CompletedProcess[str]:
        command = ["ip", "netns", "exec", self.hub, self.binary, *words, *self.pool, *self.secret]
        try:
            return subprocess.run(command, capture_output=True, text=True, timeout=seconds)
        except subprocess.TimeoutExpired as late:
            return subprocess.CompletedProcess(command, 124, "", f"timed out: {(late.stderr or b'')[-600:]}")

    def status(self) -> dict:
        done = self.tool("status", "--json")
        return json.loads(done.stdout) if done.returncode == 0 else {}

    def await_status(self, field: str, seconds: float) -> bool:
        end = time.time() + seconds
        while time.time() < end:
            if self.status().get(field):
                return True
            time.sleep(0.1)
        return False

    def say(self, what: str) -> None:
        self.events.append((time.time(), what))
        lines = [
            f"{h.ip}:{port} {h.ip}:{PORT + 1} {int(not (h.frozen or h.sick))}\n"
            for h in self.compute
            if h.up() and not h.leaving
            # Further threads pass over the any-key port.
            for port in [PORT, *range(PORT + 2, PORT + 1 + int(h.words[h.words.index("--threads") + 1]))]
        ]
        (self.folder / "nodes.new").write_text("".join(lines))
        (self.folder / "nodes.new").rename(self.folder / "nodes")

    def note_exit(self, host: Host) -> None:
        if host.process and host.process.poll() is not None and (host.process.returncode or not host.leaving):
            self.crashes.append(f"{host.name} exited {host.process.returncode}")

    def close(self) -> None:
        for host in self.memory + self.compute + self.gateways:
            host.kill()
        for space in self.spaces:
            subprocess.run(["ip", "netns", "del", space])
        for host in self.memory:
            shutil.rmtree(host.disk, ignore_errors=True)
            shutil.rmtree(host.disk.with_suffix(".old"), ignore_errors=True)


class Storm:
    """Each fault is a generator, which yields how long to sleep. Several run at once."""

    def __init__(self, world: World, dice: random.Random, o: dict) -> None:
        self.w, self.dice, self.o = world, dice, o
        self.has_bad_disk = self.ending = False
        self.problems: list[str] = []
        self.rules: dict[Host, dict[object, tuple[list[str], str]]] = {}

    def span(self) -> float:
        return self.dice.choice(
            [self.o["long"]] * self.o["more_long"] + [0, 0.05, 0.15, 0.2, 0.3, 0.6, 1, 2, 3, self.o["long"]]
        ) * self.dice.uniform(0.8, 1.2)

    def cut(self, host: Host, others: list[Host], clients: bool = False):
        way = self.dice.choice(["both", "both", "in", "out"])
        how = self.dice.choice(["drop", "drop", "reject with tcp reset"])
        plan = {host: [h.ip for h in others] + SOURCES * clients} if way != "out" else {}
        plan |= {h: [host.ip] for h in others} if way != "in" else {}
        token = object()
        for step in ("cut", "healed"):
            for h, senders in plan.items():
                rules = self.rules.setdefault(h, {})
                rules.update({token: (senders, how)}) if step == "cut" else rules.pop(token)
                h.deafen([ip for ips, _ in rules.values() for ip in ips], how)
            host.sick = step == "cut" and host in self.w.compute
            self.w.say(
                f"{step} {host.name} {way} {how.split()[0]} {[h.name for h in others]}{' and clients' * clients}"
            )
            yield self.span() if step == "cut" else 0

    def degrade(self, host: Host, kind: str):
        """A link that is narrow, loses packets, or loses only the large ones."""
        inside = ["ip", "netns", "exec", host.space]
        if kind == "narrow":
            how = self.dice.choice(["1mbit", "10mbit", "50mbit"]), self.dice.choice(["in", "out"])
            place = [*inside, "tc", "qdisc"] if how[1] == "out" else ["tc", "-n", self.w.hub, "qdisc"]
            device = "eth0" if how[1] == "out" else host.name
            sh(*place, "add", "dev", device, "root", "tbf", "rate", how[0], "burst", "20k", "latency", "100ms")
            mend = [*place, "del", "dev", device, "root"]
        else:
            how = (
                f"numgen random mod 100 lt {self.dice.choice([2, 10, 30])}"
                if kind == "lossy"
                else "meta length gt 1400",
                self.dice.choice(["input", "output"]),
            )
            sh(
                *inside,
                "nft",
                "-f",
                "-",
                text=f"table ip bad {{\nchain c {{\ntype filter hook {how[1]} priority 0;\n{how[0]} drop\n}}\n}}\n",
            )
            mend = [*inside, "nft", "delete", "table", "ip", "bad"]
        self.w.say(f"{kind} {host.name} {how}")
        yield self.o["long"]
        subprocess.run(mend)
        self.w.say(f"mended {host.name}")

    def compute_fault(self, host: Host):
        w, kinds = self.w, self.o["gateway_faults" if host in self.w.gateways else "compute_faults"]
        kind = self.dice.choice(kinds.split(","))
        if not host.up():
            host.kill()
            host.start()
            w.say(f"start {host.name}")
            yield 0.5
        elif kind == "kill":
            host.kill()
            w.say(f"kill {host.name}")
            yield self.span()
            host.start()
            w.say(f"start {host.name}")
            yield 0.5
        elif kind == "leave":
            host.leaving = True
            host.process.terminate()
            w.say(f"leave {host.name}")
            began = time.time()
            while host.up() and time.time() - began < 92 and not self.ending:
                yield 0.1
            if not self.ending:
                w.say(f"left {host.name}")
                host.kill()
                host.start()
                w.say(f"start {host.name}")
                yield 0.5
        elif kind == "freeze":
            host.pause(True)
            w.say(f"freeze {host.name}")
            yield self.span()
            host.pause(False)
            w.say(f"thaw {host.name}")
        elif kind == "cut":
            peers = [h for h in w.compute if h is not host]
            others = self.dice.choice([w.memory, w.memory + peers, w.memory + peers])
            yield from self.cut(host, others, self.dice.random() < 0.2 and not self.o["cross"])
        elif kind in ("narrow", "lossy", "mtu"):
            yield from self.degrade(host, kind)
        elif kind == "part":
            yield from self.cut(host, self.dice.sample(w.memory, self.dice.choice([1, 1, 2])))

    def memory_fault(self, host: Host):
        w, kind = self.w, self.dice.choice(self.o["memory_faults"].split(","))
        if kind in ("old", "empty") and self.has_bad_disk:
            kind = "restart"
        if kind == "restart":
            host.kill()
            w.say(f"kill {host.name}")
            yield self.span()
            host.start()
            w.say(f"start {host.name}")
        elif kind == "freeze":
            host.pause(True)
            w.say(f"freeze {host.name}")
            yield self.span()
            host.pause(False)
            w.say(f"thaw {host.name}")
        elif kind == "cut":
            yield from self.cut(
                host, self.dice.choice([w.compute, self.dice.sample(w.compute, self.dice.randint(1, 2))])
            )
        elif kind in ("narrow", "lossy", "mtu"):
            yield from self.degrade(host, kind)
        elif kind == "blackout":
            hosts = [h for h in w.memory + w.compute if h.up()]
            for h in hosts:
                h.process.kill()
            for h in hosts:
                h.process.wait()
                h.process = None
            w.say("blackout")
            for h in self.dice.sample(hosts, len(hosts)):
                yield self.dice.choice([0, 0, 0.1, 0.3])
                if not h.up():
                    h.start()
                    w.say(f"start {h.name}")
        elif kind == "slow":
            usual = host.words
            slow = self.dice.choice(
                [["--delay", d] for d in ("20ms", "50ms", "200ms", "500ms")]
                + [["--bandwidth", b] for b in ("100Kbit", "1Mbit", "10Mbit", "50Mbit")]
            )
            for host.words in (usual[: usual.index("--delay")] + slow, usual):
                host.kill()
                host.start()
                w.say(f"restart {host.name} {host.words[-2:]}")
                yield self.o["long"] if host.words is not usual else 0
        elif kind in ("old", "empty"):
            old, self.has_bad_disk = host.disk.with_suffix(".old"), True
            if kind == "old":
                host.pause(True)
                w.say(f"snapshot {host.name}")
                time.sleep(0.02)
                sh("cp", "-a", str(host.disk), str(old))
                host.pause(False)
                w.say(f"thaw {host.name}")
                yield self.span()
            host.kill()
            w.say(f"kill {host.name}")
            shutil.rmtree(host.disk)
            if kind == "old":
                old.rename(host.disk)
            yield self.span()
            host.start()
            w.say(f"start {host.name} with an {kind} disk")
            yield self.span()
            with (w.folder / "repair.log").open("ab") as log:
                for _ in range(30):
                    repair = subprocess.Popen(
                        ["ip", "netns", "exec", w.hub, w.binary, "repair", *w.pool, *w.secret], stdout=log, stderr=log
                    )
                    w.say("repair")
                    began = time.time()
                    while repair.poll() is None and time.time() - began < 60:
                        yield 0.1
                    repair.kill()
                    w.say(f"repair exited {repair.wait()}")
                    if repair.returncode == 0:
                        self.has_bad_disk = False
                        break
                    yield 2
        if self.o["polite"] and self.o["copies"] == 2 and kind != "none":
            began = time.time()
            yield 0.3
            while not w.status().get("safe_to_stop_a_memory_node"):
                yield 0.2
                if time.time() - began > 40:
                    self.problems.append(f"not safe to stop a memory node 40 s after a fault of {host.name}")
                    self.o["memory_faults"] = "none"
                    break
            w.say("safe")

    def run(self) -> None:
        w, o, end = self.w, self.o, time.time() + self.o["seconds"]
        running: dict[Host, list] = {}
        due = {"compute": time.time() + 1, "memory": time.time() + 1.5, "gateway": time.time() + 2}
        while (now := time.time()) < end or running:
            self.ending = now >= end
            for role, hosts, most, fault in (
                ("compute", w.compute, o["compute_at_once"], self.compute_fault),
                ("memory", w.memory, o["memory_at_once"], self.memory_fault),
                ("gateway", w.gateways, 1, self.compute_fault),
            ):
                free = [h for h in hosts if h not in running]
                if free and now < end and now >= due[role] and len(hosts) - len(free) < most:
                    host = self.dice.choice(free)
                    running[host] = [now, fault(host)]
                    due[role] = now + self.dice.expovariate(1 / o["gap"])
                    # Faults like company.
                    if self.dice.random() < 0.3:
                        due["memory" if role == "compute" else "compute"] = now + self.dice.choice([0, 0.01, 0.1, 0.2])
            for host, entry in list(running.items()):
                if time.time() >= entry[0]:
                    sleep = next(entry[1], None)
                    entry[0] = time.time() + (sleep or 0)
                    if sleep is None:
                        del running[host]
            time.sleep(0.005)
        w.say("all is mended")


def main() -> int:
    binary, given = os.path.abspath(sys.argv[1]), dict(word.split("=", 1) for word in sys.argv[2:])
    load, seed = str(TARGET / "record"), int(given.pop("seed", random.randrange(10**9)))
    subprocess.run(["go", "build", "-o", load], cwd=Path(__file__).with_name("record"), check=True)
    dice = random.Random(seed)
    c = dice.choice
    o = dict(
        seconds=30,
        copies=2,
        memory=c([3, 3, 4, 5]),
        mib=c([32, 48, 64]),
        compute=c([3, 4]),
        threads=c(["1", "1", "2,1", "3,1,1"]),
        cache=c(["64KiB", "512KiB", "2MiB", "32MiB"]),
        partitions=c([8, 16, 32]),
        segment=c(["32KiB", "32KiB", "128KiB"]),
        hash_bits=c([0, 0, 8]),
        groups=c([300, 3000, 8000]),
        depth=c([8, 64, 400]),
        size=c([60, 600, 1500]),
        large=c([20000, 100000, 600000]),
        large_one_in=c([300, 1000]),
        skew=c([1, 3, 6]),
        hot=c([0.02, 0.3]),
        clients=c([10, 20]),
        pause=c(["1ms", "5ms"]),
        deadlines="true",
        writes=0.5,
        compute_faults="kill,kill,leave,freeze,freeze,cut,cut",
        memory_faults="restart,restart,restart,freeze,freeze,cut,old,empty",
        compute_at_once=2,
        memory_at_once=1,
        polite=1,
        gap=c([0.5, 1.5]),
        long=7,
        delay="0s",
        log="info",
        keep=0,
        gentle=0,
        more_long=0,
        flood=0,
        flood_depth=300,
        crowd=0,
        tls=1,
        gateways=0,
        gateway_faults="kill,freeze,freeze,leave",
        cross=0,
        haste="400ms",
        spice=0,
        older="",
        members=1,
    )
    if given.get("cross") == "1":
        o |= LATE_WRITES
    for name, value in given.items():
        o[name] = value if isinstance(o[name], str) else json.loads(value)
    if o["gentle"]:
        o |= dict(compute_faults="leave", memory_faults="restart", gateway_faults="leave", keep=1)
    if o["cross"] and {"narrow", "lossy", "mtu"} & set(o["compute_faults"].split(",")):
        sys.exit("cross=1 needs sound links to the clients: leave narrow, lossy and mtu out of compute_faults")
    if o["copies"] == 1 and "old" in o["memory_faults"]:
        o["memory_faults"] = "restart,restart,freeze,cut"
    print(f"seed {seed}:", " ".join(f"{k}={v}" for k, v in o.items()), flush=True)
    folder = Path(tempfile.mkdtemp(prefix=f"storm-{seed}-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    w, loader = World(binary, folder, tls=bool(o["tls"]), older=o["older"]), None
    try:
        init = ["--partitions", str(o["partitions"]), "--copies", str(o["copies"]), "--segment-size", o["segment"]] + [
            "--hash-bits",
            str(o["hash_bits"]),
        ] * bool(o["hash_bits"])
        w.build(
            o["memory"],
            o["mib"],
            o["compute"],
            init,
            ["--cache", o["cache"], "--log", o["log"]],
            [int(n) for n in o["threads"].split(",")],
            ["--delay", o["delay"]],
            o["members"],
        )
        for _ in range(o["gateways"]):
            w.add_gateway()
        for host in w.compute + w.gateways:
            host.start()
        if not w.await_status("ok", 20):
            print("the cluster did not start")
            return 2
        w.say("started")
        flags = [
            f"-{k.replace('_', '-')}={o[k]}"
            for k in "groups depth size large large_one_in skew hot clients pause partitions deadlines writes flood flood_depth".split()
            + ["cross", "haste", "spice"]
        ] + [f"-gateway={host.address}" for host in w.gateways]
        # Segments under 32 KiB lower the limit on a value.
        segment_kib = int(o["segment"].removesuffix("KiB")) if o["segment"].endswith("KiB") else 1024
        flags += [f"-largest={segment_kib**2 * 1024}"] * (segment_kib < 32)
        with (folder / "result").open("w") as result:
            loader = subprocess.Popen(
                [
                    "ip",
                    "netns",
                    "exec",
                    w.hub,
                    load,
                    f"-dir={folder}",
                    f"-sources={','.join(SOURCES[:1] * o['crowd'] + SOURCES)}",
                    f"-seconds={o['seconds'] + 200}",
                    *flags,
                ],
                stdout=result,
            )
        while not (folder / "loaded").exists() and loader.poll() is None:
            time.sleep(0.05)
        storm = Storm(w, dice, o)
        storm.run()
        problems = storm.problems
        if storm.has_bad_disk:
            problems.append("repair kept failing")
        field = "safe_to_stop_a_memory_node" if o["copies"] == 2 else "ok"
        if not w.await_status(field, 25):
            problems.append(f"25 s after all was mended, {field} is false")
            (folder / "status").write_text(w.tool("status").stdout)
        time.sleep(1)
        (folder / "stop").touch()
        while not (folder / "swept").exists() and loader.poll() is None:
            time.sleep(0.05)
        checked = w.tool("check")
        (folder / "check").write_text(checked.stdout + checked.stderr)
        if checked.returncode:
            problems.append(f"check exited {checked.returncode}")
        (folder / "status.json").write_text(json.dumps(w.status(), indent=1))
    except BaseException:
        if loader:
            loader.kill()
        raise
    finally:
        w.close()
    loader.wait()
    r = json.loads((folder / "result").read_text())
    (folder / "events").write_text(
        "".join(
            f"{t - r['began']:7.2f} {time.strftime('%T', time.gmtime(t))}.{int(t % 1 * 1000):03} {what}\n"
            for t, what in w.events
        )
    )
    problems += w.crashes + [f"{log.name} has a panic" for log in folder.glob("*.log") if "panicked" in log.read_text()]
    problems += [
        f"{n} groups are {verdict}" for verdict, n in r["groups"].items() if verdict not in ("ok", "undecided")
    ]
    problems += [f"{name}: {r[name]}" for name in ("unloaded", "unread", "behind_refusal", "hot_wrong") if r[name]]
    if o["cross"] and not r["abandoned"]:
        problems.append("no write timed out, so none could be late")
    waits = sorted(r["waits"] or [], key=lambda wait: wait[0] - wait[1])
    mended = w.events[-1][0]
    within = o["copies"] == 2 and o["polite"] and o["memory_at_once"] <= 1
    slow = [wait for wait in waits if wait[1] - (wait[0] if within else max(wait[0], mended)) > 5]
    problems += [
        f"partition {p} waited {b - a:.1f} s from {a - r['began']:.2f}: {str(why)[:500]}" for a, b, p, why in slow[:3]
    ]
    print(
        f"  {len(w.events)} events, {r['requests']} requests, {r['unknown']} unknown, {r['abandoned']} abandoned, groups {r['groups']}, longest wait {waits[0][1] - waits[0][0] if waits else 0:.1f} s"
    )
    print(
        "  hot key: requests, INCRs acked, value, INCRs sent",
        r["hot"],
        "changes of relays",
        sum(log.read_text().count("relays changed") for log in folder.glob("c*.log")),
    )
    usual = (
        ("MOVED", "TRYAGAIN", "CLUSTERDOWN", "queued: CLUSTERDOWN")
        + tuple(f"{kind} conn" for kind in ("cluster", "any-key", "loyal", "gateway", "overwriting"))
        if not o["gentle"]
        else ("MOVED",)
    )
    print(
        "  other errors:",
        {
            k[:160]: (v["N"], round(v["First"] - r["began"], 2), round(v["Last"] - r["began"], 2))
            for k, v in r["errors"].items()
            if not k.startswith(usual)
        },
    )
    for problem in problems:
        print("  PROBLEM", problem)
    if problems or o["keep"]:
        print("  logs are in", folder)
    else:
        shutil.rmtree(folder)
    return int(bool(problems))


if __name__ == "__main__":
    sys.exit(main())

"""Applications that use real client libraries: the versions that tests/clients/run fetches."""

import fcntl
import functools
import os
import subprocess
from pathlib import Path

from harness.checks import check

DRIVERS = Path(__file__).resolve().parents[1] / "drivers"
PROJECT = DRIVERS.parents[2]
TARGET = PROJECT / os.environ.get("CARGO_TARGET_DIR", "target")
NODE_MODULES = Path(os.environ.get("NODE_MODULES", PROJECT / "tests/clients/node/node_modules"))


def node_program(lab, source, *words):
    """Runs an ES module, with pipes for its input and output."""
    check(NODE_MODULES.exists(), "it needs `npm ci --prefix tests/clients/node`")
    link, path = lab.folder / "node_modules", lab.folder / f"program-{next(lab.names)}.mjs"
    if not link.exists():
        link.symlink_to(NODE_MODULES)
    path.write_text(source)
    return lab.spawn("node", str(path), *words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


@functools.cache
def go_driver(name):
    """Builds drivers/go/NAME.go. Scripts run side by side, so they take turns."""
    sources, program = TARGET / "go-redis", TARGET / "go-redis" / f"known-bugs-{name}"
    sources.mkdir(parents=True, exist_ok=True)
    with (sources / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (sources / "usr/share/gocode").exists():
            fetched = subprocess.run([PROJECT / "tests/clients/go-redis/fetch.sh", sources], check=False)
            check(fetched.returncode == 0, "it needs go-redis, which could not be fetched")
        env = os.environ | {"GO111MODULE": "off", "GOPATH": f"{sources}/usr/share/gocode"}
        subprocess.run(["go", "build", "-o", program, DRIVERS / f"go/{name}.go"], check=True, env=env)
    return str(program)


def rust_driver():
    places = ["--manifest-path", DRIVERS / "redis-rs/Cargo.toml", "--target-dir", TARGET / "redis-rs"]
    subprocess.run(["cargo", "build", "--quiet", "--release", "--locked", *places], check=True)
    return str(TARGET / "redis-rs/release/redis-rs-load")


class Application:
    """drivers/go/load.go or drivers/redis-rs, which print a row for each anomaly."""

    def __init__(self, lab, *command):
        self.log = lab.folder / f"load-{next(lab.names)}"
        self.process = lab.spawn(*command, stdin=subprocess.PIPE, stdout=self.log.open("w"))

    def finish(self):
        """Rows of time, kind, what, details."""
        self.process.stdin.close()
        assert self.process.wait(60) == 0
        return [line.split("\t", 3) for line in self.log.read_text().splitlines()]


class Steps:
    """drivers/go/steps.go: one line in, one line out."""

    def __init__(self, lab, *words):
        self.process = lab.spawn(go_driver("steps"), *words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def __call__(self, *words):
        print(*words, file=self.process.stdin, flush=True)
        answer = self.process.stdout.readline().strip()
        assert answer, "the Go program ended"
        return answer

"""Runs the examples in the manual against `tenure dev`.

In a `console` block, `$ ` begins a shell command and `> ` a command for the gateway. The other lines are the output, where `...`
stands for anything. A `python` block must exit 0. Any other `tenure` command, which may need many machines, has its flags checked.
"""

import argparse
import doctest
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import (
    GATEWAY,
    PATIENCE_SECONDS,
    dev_cluster,
    output_of,
    reserve_ports,
    wait_until,
)

ROOT = Path(__file__).resolve().parents[2]
SOCKET_IN_MANUAL, SOCKET = "/run/tenure/gateway.sock", "gateway.sock"


def transcript(block: str, gateway_port: str) -> str:
    shell, requests = ("\n".join(re.findall(rf"^[{prompt}] (.*)", block, re.MULTILINE)) for prompt in "$>")
    program = ["bash", "-ec", shell] if shell else ["valkey-cli", "--no-raw", "-p", gateway_port]
    done = subprocess.run(program, input=requests, capture_output=True, text=True, timeout=PATIENCE_SECONDS, check=False)
    assert done.returncode == 0, f"{block}failed:\n{done.stdout}{done.stderr}"
    # valkey-cli adds the time of a slow reply.
    return re.sub(r"^\([\d.]+s\)\n", "", done.stdout, flags=re.MULTILINE)


def run_examples(text: str, port: int) -> int:
    ports = {"7000": str(port), "6999": str(port + GATEWAY)}
    text = re.sub(r"(?<=[:=])(7000|6999)\b", lambda match: ports[match[0]], text).replace(SOCKET_IN_MANUAL, SOCKET)
    blocks = re.findall(r"^```(console|python)\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    for kind, block in blocks:
        if kind == "python":
            output_of(sys.executable, "-c", block)
            continue
        wanted, got = re.sub(r"^[$>] .*\n", "", block, flags=re.MULTILINE), transcript(block, ports["6999"])
        is_right = doctest.OutputChecker().check_output(wanted, got, doctest.ELLIPSIS | doctest.NORMALIZE_WHITESPACE)
        assert is_right, f"{block}gave:\n{got}"
    return len(blocks)


def unknown_flags(text: str) -> Iterator[str]:
    for subcommand, rest in re.findall(r"(?:^|`|-- )tenure ([a-z][a-z-]+)([^`#\n]*)", text, re.MULTILINE):
        named, known = (re.findall(r"--[a-z-]+", it) for it in (rest, output_of("tenure", subcommand, "--help")))
        yield from (f"tenure {subcommand} {flag}" for flag in named if flag not in known)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenure", required=True, type=Path, help="the binary")
    os.environ["PATH"] = f"{parser.parse_args().tenure.resolve().parent}:{os.environ['PATH']}"
    with ExitStack() as stack:
        os.chdir(stack.enter_context(TemporaryDirectory()))
        cluster = stack.enter_context(dev_cluster("tenure", reserve_ports(stack), Path(".tenure")))
        status = ["tenure", "status", "--json", "--pool", Path(".tenure/pool").read_text()]
        wait_until("the pool is whole", lambda: '"safe_to_stop_a_memory_node": true' in output_of(*status))
        socket = Path(SOCKET).absolute()
        gateway = ["tenure", "gateway", "--listen", str(socket), "--cluster", cluster.seed, "--log", "warn"]
        stack.callback(stack.enter_context(subprocess.Popen(gateway)).kill)
        wait_until("the gateway has its socket", socket.exists)
        examples = 0
        for page in [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]:
            text = page.read_text(encoding="utf-8")
            unknown = list(unknown_flags(text))
            assert not unknown, f"{page.name} has {unknown}"
            examples += run_examples(text, cluster.port)
        assert examples
        print(f"the manual's {examples} examples work")


if __name__ == "__main__":
    main()

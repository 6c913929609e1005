"""One client's traffic, and the check of its answers."""

import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass, field

from cluster import PATIENCE_SECONDS

KEYS = 64

# Sends one command. The answer starts with "!" if the application would have seen an error.
Send = Callable[[str], str]


def through_driver(stack: ExitStack, *command: str) -> Send:
    """A program that answers each line with a line, and lasts as long as `stack`."""
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    stack.callback(process.kill)

    def send(line: str) -> str:
        assert process.stdout
        print(line, file=process.stdin, flush=True)
        answer: str = process.stdout.readline()
        assert answer, "the driver has stopped"
        return answer.strip()

    return send


def through_cli(port: int) -> Send:
    def send(line: str) -> str:
        command = ["valkey-cli", "-c", "-e", "-p", str(port), *line.split()]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        return done.stdout.strip() if done.returncode == 0 else f"! {done.stderr.strip()}"

    return send


@dataclass
class Tally:
    longest_wait: float = 0.0
    errors: list[str] = field(default_factory=list)


class Traffic(threading.Thread):
    """Goes round its own keys, reading the last round's number from each and writing the next.

    After an error it tries again, as an application would; the time until it succeeds is one wait.
    """

    def __init__(self, client: str, settings: str, send: Send) -> None:
        super().__init__(name=f"{client}, {settings}", daemon=True)
        self.keys = [f"{client}:{settings}:{number}" for number in range(KEYS)]
        self.send = send
        self.rounds = 0
        self.tally = Tally()
        self.stopping = False
        self.is_awake = threading.Event()
        self.is_awake.set()
        self.start()

    def run(self) -> None:
        while True:
            for key in self.keys:
                self.is_awake.wait()
                if self.stopping:
                    return
                if self.rounds:
                    self.expect(f"GET {key}", str(self.rounds))
                self.expect(f"SET {key} {self.rounds + 1}", "OK")
            self.rounds += 1

    def expect(self, command: str, expected: str) -> None:
        start = time.monotonic()
        while (answer := self.send(command)).startswith("!"):
            self.tally.errors.append(answer)
            time.sleep(0.01)
        self.tally.longest_wait = max(self.tally.longest_wait, time.monotonic() - start)
        assert answer == expected, f"wrong answer: {command} gave {answer}, not {expected}"

    def has_reached(self, rounds: int) -> bool:
        assert self.is_alive(), f"{self.name} has failed"
        return self.rounds >= rounds

    def stop(self) -> None:
        self.stopping = True
        self.is_awake.set()
        self.join(PATIENCE_SECONDS)

    def take_tally(self) -> Tally:
        tally, self.tally = self.tally, Tally()
        return tally

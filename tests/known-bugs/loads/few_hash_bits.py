"""Writes, deletes and reads keys whose hashes outgrow an index page, through kills, wiped disks, scans and backups.

Settings are NAME=VALUE words: seed, seconds, bits, segment (in KiB), keys, and old (0.3.0, which fills the pool until it aborts).
"""

import random
import shutil
import sys
import time

from harness.backups import read_backup
from harness.checks import Bug, now
from harness.network import text
from harness.protocol import Connection, Error
from harness.script import main
from harness.storage import Store, tally, value_of
from harness.tools import say

SET = dict(word.split("=") for word in sys.argv[2:] if "=" in word)
RANDOM = random.Random(int(SET.get("seed", "1")))


def case(lab, _):
    new, lab.binary, segment = lab.binary, SET.get("old", lab.binary), int(SET.get("segment", "4"))
    flags = ["--hash-bits", SET.get("bits", "1"), "--segment-size", f"{segment}KiB", "--partitions", "2"]
    pool, keys = Store(lab, [20] * 3, flags), [f"k{n}" for n in range(int(SET.get("keys", "3000")))]
    may = {key: {None} for key in keys}

    def change(chosen, seconds=20):
        commands = []
        for key in chosen:
            size = RANDOM.choice([20] * 30 + [900, 900, 16000 if segment == 4 else 50000])
            value = None if RANDOM.random() < 0.15 else value_of(f"{key}/{RANDOM.random()}", size)
            commands.append(("SET", key, value) if value else ("DEL", key))
            may[key].add(value)
        replies = pool.insist(commands, seconds, 50)
        for command, reply in zip(commands, replies):
            if not isinstance(reply, Error):
                may[command[1]] = {command[2] if command[2:] else None}
        return tally(reply for reply in replies if isinstance(reply, Error))

    def compare(what, found, among):
        if wrong := [key for key in among if found.get(key) not in may[key]]:
            raise Bug(f"{what}: {len(wrong)} wrong, as {wrong[0]}: {found.get(wrong[0])!r:.200}")

    def tool(*words):
        code, said = pool.command(*words)
        if code:
            raise Bug(f"{words}: {said[-400:]}")

    for start in range(0, len(keys), 500):
        if errors := change(keys[start : start + 500], 4 if "old" in SET else 20):
            say("loading stopped at", start, errors, [node.running() for node in pool.compute])
            break
    if "old" in SET:
        pool.restart_with(new)
        pool.await_ok()
    deadline = now() + int(SET.get("seconds", "40"))
    while now() < deadline:
        errors = change(RANDOM.sample(keys, 400))
        step = RANDOM.choice(["kill", "kill", "wipe", "backup", "scan", "accept"])
        say(step, errors)
        if not all(node.running() for node in pool.compute):
            raise Bug("a compute node exited: " + " ".join(node.log.read_text()[-400:] for node in pool.compute))
        if step == "kill":
            node = RANDOM.choice(pool.compute)
            node.kill()
            node.start()
        elif step in ("wipe", "accept"):
            pool.await_ok("safe_to_stop_a_memory_node")
            node = pool.memory[number := RANDOM.randrange(3)]
            node.kill()
            shutil.rmtree(node.disk)
            node.start()
            node.wait_listening()
            if step == "accept":
                say(pool.command("accept-loss", "--member", str(number))[1][-200:])
            tool("repair")
            tool("check")
        elif step == "backup":
            path = lab.folder / f"backup-{next(lab.names)}"
            lab.run(new, "backup", str(path), "--cluster", text(pool.compute[0].listen))
            compare("backup", {key.decode(): value for key, _, _, value in read_backup(path)}, keys)
        else:
            pool.await_ok()
            with Connection(pool.compute[0].any_key, 20) as connection:
                cursor, seen = connection.call("SCAN", 0, "COUNT", 100)
                while cursor != b"0":
                    cursor, more = connection.call("SCAN", cursor, "COUNT", 100)
                    seen += more
            sure = {key.encode() for key in keys if None not in may[key]}
            possible = {key.encode() for key in keys if may[key] != {None}}
            if not sure <= set(seen) <= possible or len(seen) != len(set(seen)):
                raise Bug(f"SCAN listed {len(seen)} keys of {len(sure)}")
        time.sleep(0.2)
        chosen = RANDOM.sample(keys, 400)
        compare("GET", dict(zip(chosen, pool.insist([("GET", key) for key in chosen], 20, 50))), chosen)
    return "every answer was right"


if __name__ == "__main__":
    main(case)

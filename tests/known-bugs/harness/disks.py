"""Loop file systems that fill or hang, and disks that lose their cache."""

import os
import struct
import subprocess
import time

from harness.checks import check
from harness.clients import Client, named_values
from harness.cluster import Cluster

MIB = 1 << 20


def file_system(lab, kind, mib):
    n = next(lab.names)
    file, place = lab.folder / f"fs-{n}.img", lab.folder / f"fs-{n}"
    place.mkdir()
    with file.open("wb") as f:
        f.truncate(mib * MIB)
    lab.run(f"mkfs.{kind}", "-q", *(["-m0", "-b4096"] if kind == "ext4" else []), str(file))
    lab.run("mount", "-o", "loop", str(file), str(place))
    lab.cleanup.callback(subprocess.run, ["umount", "-l", str(place)])
    return place


def free(place):
    s = os.statvfs(place)
    return s.f_bavail * s.f_frsize


def fill(place, leave=0):
    """Another tenant takes the rest of this loop file system."""
    assert os.path.ismount(place)
    fd, at, step = os.open(place / f"filler-{time.time_ns()}", os.O_WRONLY | os.O_CREAT), 0, 16 * MIB
    while step >= 4096:
        try:
            if leave and free(place) - step < leave:
                raise OSError
            os.posix_fallocate(fd, at, step)
            at += step
        except OSError:
            step //= 2
    os.fsync(fd)
    os.close(fd)


def lose_cache(folder, rng, areas=("journal", "image")):
    """Each unsynced sector ends in any of the states that it has had since the last sync. Returns how many were undone."""
    undone = 0
    for name in areas:
        log = folder / f"{name}.undo"
        if not log.exists() or not (folder / "disk").exists():
            continue
        data, at, records = log.read_bytes(), 0, []
        while at + 16 <= len(data):
            offset, n = struct.unpack_from("<QQ", data, at)
            at += 16 + n
            if at <= len(data):
                records.append((offset, data[at - n : at]))
        chance, unit = rng.choice([0.002, 0.05, 0.5, 0.95, 1]), rng.choice([512, 512, 4096, 65536])
        fd = os.open(folder / "disk" / name, os.O_WRONLY)
        for offset, old in reversed(records):
            for i in range(0, len(old), unit):
                if rng.random() < chance:
                    os.pwrite(fd, old[i : i + unit], offset + i)
                    undone += 1
        os.close(fd)
        log.unlink()
    return undone


def site_with_own_disk(lab, count, member):
    """A cluster with 3,000 keys, in which one memory node lies on a loop file system that the script may freeze."""
    place = file_system(lab, "ext4", 200)

    class Own(Cluster):
        def node(self, words, listen):
            if words[0] == "memory" and len(self.memory) == member:
                words[2] = str(place / "node")
            return super().node(words, listen)

    site = Own(lab, compute=0, memory=count, mib=64, partitions=16)
    site.start_compute(2)
    values = named_values("k", 3000, 500)
    Client(site).load(values)
    site.wait_safe()
    return site, place, values


def hang_disk(lab, place):
    """Writes wait until the script ends. The node goes on answering reads and heartbeats."""
    check(os.path.ismount(place), "not our mount")
    lab.cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", str(place)])
    lab.run("fsfreeze", "--freeze", str(place))

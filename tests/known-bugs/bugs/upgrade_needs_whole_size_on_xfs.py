"""A 0.2.2 memory node of 1 GiB lies on XFS with 500 MiB free. The changelog says that the upgrade needs up to 64 MiB.
The control does the same on ext4. OLD_BINARY names a 0.2.2 program; without it, the script makes the files of
version 1 by docs/internals/memory-node.md. Needs root.
"""

import os
import struct

from harness.checks import Bug, check
from harness.disks import MIB, file_system, fill, free
from harness.script import main, unshare
from harness.verbs import connect, last_words, memory_node


def crc(data):
    value = 2**64 - 1
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ (0x9A6C9329AC4BC9B5 if value & 1 else 0)
    return value ^ 2**64 - 1


def version_1(disk, size):
    disk.mkdir(parents=True)
    chunks = size >> 16
    pages = -(-chunks // 2040)

    def seal(rest):
        return struct.pack("<Q", crc(rest)) + rest

    greeting = os.urandom(16) + struct.pack("<QQ", size, 0) + os.urandom(16) + bytes(8)
    block = seal(
        (b"TNRimage" + struct.pack("<IIQQQQQ", 1, len(greeting), 1, 64 * MIB, 0, 0, 0) + greeting).ljust(8184, b"\0")
    )
    with open(disk / "image", "wb") as f:
        os.posix_fallocate(f.fileno(), 0, 65536 + size + 2 * pages * 4096)
        for at in (0, 32768):
            os.pwrite(f.fileno(), block, at)
        os.pwrite(
            f.fileno(), b"".join(seal(struct.pack("<Q", n).ljust(4088, b"\0")) for n in range(pages)) * 2, 65536 + size
        )
    (disk / "journal").write_bytes(bytes(64 * MIB))


def case(lab, control):
    place = file_system(lab, "ext4" if control else "xfs", 1900)
    node = memory_node(lab, os.environ.get("OLD_BINARY", ""), place / "node", 1024)
    if node.command[0]:
        node.start()
        v = connect(node)
        v.write([(4096, 5, b"hello")])
        v.reply()
        node.kill()
    else:
        version_1(place / "node/disk", 1024 * MIB)
    fill(place, leave=500 * MIB)
    room = free(place) // MIB
    check(room >= 490, "too little room")
    node.command[0] = lab.binary
    node.start()
    if not connect(node):
        words = last_words(node)
        check("No space" in words, words)
        raise Bug(f"with {room} MiB free: {words}")
    return f"it upgraded, and took {room - free(place) // MIB} MiB"


unshare("--mount")
main(case)

"""A reader of backups that shares no code with the product."""

import struct
from collections.abc import Iterator
from pathlib import Path


def read_backup(path: Path) -> Iterator[tuple[bytes, int, int, bytes]]:
    """Key, kind, deadline and value, by docs/internals/transfer.md. Checksums are not looked at."""
    data, at = path.read_bytes(), 12
    while length := struct.unpack_from("<I", data, at)[0]:
        at, end = at + 4, at + 4 + length
        while at < end:
            kind, deadline, key, value = struct.unpack_from("<BQII", data, at)
            at += 17 + key + value
            yield data[at - key - value : at - value], kind, deadline, data[at - value : at]
        at += 8

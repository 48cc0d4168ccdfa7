"""Damages the data directory of a stopped server, in each way that the manual lists."""

import random
from pathlib import Path

BLOCK_BYTES = 4096
RECENT_SEGMENT_COUNT = 2
METADATA_SETS = [
    ["manifest"],
    ["cluster"],
    ["watermark"],
    ["manifest", "manifest.copy"],
    ["cluster", "cluster.copy"],
]


def damage_directory(directory: Path, rng: random.Random) -> None:
    """Damage some metadata files of `directory`, or one of the segments written last."""
    if rng.random() < 0.3:
        paths = [directory / name for name in rng.choice(METADATA_SETS)]
    else:
        segments = sorted(directory.glob("wal-*"), key=lambda path: path.stat().st_mtime)
        paths = [rng.choice(list(filter(_get_used_bytes, segments))[-RECENT_SEGMENT_COUNT:])]
    for path in filter(Path.exists, paths):
        _damage_file(path, rng)


def _get_used_bytes(path: Path) -> int:
    return len(path.read_bytes().rstrip(b"\0"))


def _damage_file(path: Path, rng: random.Random) -> None:
    used_bytes = _get_used_bytes(path)
    offset = rng.randint(rng.choice([0, max(0, used_bytes - 16 * BLOCK_BYTES)]), used_bytes)
    kind = rng.choice(["delete", "truncate", "overwrite bytes", "erase blocks"])
    print(f"          {kind}: {path.name} at {offset} of {used_bytes}", flush=True)
    with path.open("r+b") as file:
        match kind:
            case "delete":
                path.unlink()
            case "truncate":
                file.truncate(offset)
            case "overwrite bytes":
                # At a low rate, only the start of each block holds records.
                file.seek(offset - offset % BLOCK_BYTES + offset % 256)
                file.write(rng.randbytes(16))
            case "erase blocks":
                file.seek(offset - offset % BLOCK_BYTES)
                file.write(bytes(BLOCK_BYTES * rng.choice([1, 3, 100])))

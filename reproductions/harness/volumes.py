"""A cluster whose servers have their own file systems, in a private mount namespace. It needs root."""

import contextlib
import ctypes
import mmap
import os
import struct
import subprocess
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.processes import CLEANUPS, MIB, spawn_process, wait_until

CLONE_NEWNS = 0x20000
FUSE_SOURCE_PATH = Path(__file__).parent.parent / "storage" / "faulty_file_system.c"


class VolumeCluster(Cluster):
    def __init__(self, *arguments: Any, **options: Any) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
        subprocess.run(["mount", "--make-rprivate", os.sep], check=True)
        super().__init__(*arguments, **options)
        self.fault_controls: dict[int, mmap.mmap] = {}

    def get_volume(self, server_id: int) -> Path:
        return self.directory / f"volume-{server_id}"

    def get_data_directory(self, server_id: int) -> Path:
        return self.get_volume(server_id) / "data"

    def _create_mount_point(self, server_id: int) -> Path:
        (volume := self.get_volume(server_id)).mkdir()
        CLEANUPS.callback(lambda: subprocess.run(["umount", "--lazy", volume], capture_output=True))
        return volume

    def mount_tmpfs(self, server_id: int, size_mib: int) -> None:
        volume = self._create_mount_point(server_id)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", volume], check=True
        )

    def mount_faulty_file_system(self, server_id: int) -> None:
        """Mounts faulty_file_system.c, which is a FUSE file system."""
        program, backing_directory, control_path = (
            self.directory / f"{name}-{server_id}" for name in ("fuse", "backing", "control")
        )
        flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True)
        subprocess.run(["cc", "-O2", FUSE_SOURCE_PATH, "-o", program, *flags.split()], check=True)
        backing_directory.mkdir()
        control_path.write_bytes(bytes(8))
        self.fault_controls[server_id] = mmap.mmap(os.open(control_path, os.O_RDWR), 8)
        volume = self._create_mount_point(server_id)
        spawn_process([program, backing_directory, control_path, volume])
        assert wait_until(volume.is_mount, 5), "the FUSE file system was not mounted in 5 s"

    def set_sync_delay(self, server_id: int, delay_ms: float) -> None:
        struct.pack_into("i", self.fault_controls[server_id], 4, int(delay_ms * 1000))

    def fill_volume(self, server_id: int) -> None:
        """Allocates all free space of a mounted volume."""
        volume = self.get_volume(server_id)
        assert volume.is_mount(), f"{volume} is not a mount point"
        with open(volume / "other-program", "ab", buffering=0) as file:
            for size in (MIB, 4096):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)

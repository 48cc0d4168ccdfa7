"""Volumes on faulty_file_system.c: the FUSE file system itself, or ext4 on a loop device whose file is in it."""

import mmap
import os
import struct
import subprocess
from pathlib import Path

from storage_support import MIB, require_condition, set_parent_death_signal, wait_until


class FaultyDevices:
    def __init__(self, cluster, indexes, ext4_size_mib=None):
        self.cluster, self.controls = cluster, {}
        program = cluster.directory / "faulty_file_system"
        flags = subprocess.check_output(
            ["pkg-config", "--cflags", "--libs", "fuse3"], text=True
        ).split()
        subprocess.run(
            ["cc", "-O2", Path(__file__).with_name("faulty_file_system.c"), "-o", program, *flags],
            check=True,
        )
        for index in indexes:
            backing_directory, control_path = (
                cluster.directory / f"backing-{index}",
                cluster.directory / f"control-{index}",
            )
            mount_point = (
                cluster.directory / f"device-{index}"
                if ext4_size_mib
                else cluster.get_volume(index)
            )
            backing_directory.mkdir()
            mount_point.mkdir(exist_ok=True)
            control_path.write_bytes(bytes(8))
            with open(control_path, "r+b") as control_file:
                self.controls[index] = mmap.mmap(control_file.fileno(), 8)
            cluster.helper_processes.append(
                subprocess.Popen(
                    [program, backing_directory, control_path, mount_point],
                    preexec_fn=set_parent_death_signal,
                )
            )
            require_condition(
                wait_until(lambda: os.path.ismount(mount_point), 5),
                "the FUSE file system was not mounted in 5 s",
            )
            cluster.mount_points.append(mount_point)
            if ext4_size_mib:
                subprocess.run(
                    [
                        "mkfs.ext4",
                        "-q",
                        "-b",
                        "4096",
                        "-m",
                        "0",
                        backing_directory / "image",
                        f"{ext4_size_mib * MIB // 4096}",
                    ],
                    check=True,
                    capture_output=True,
                )
                self.mount_volume(index)
                cluster.mount_points.append(cluster.get_volume(index))

    def mount_volume(self, index):
        subprocess.run(
            [
                "mount",
                "-o",
                "loop",
                self.cluster.directory / f"device-{index}" / "image",
                self.cluster.get_volume(index),
            ],
            check=True,
        )

    def set_sync_delay(self, indexes, delay_ms):
        for index in indexes:
            self.controls[index][4:8] = struct.pack("i", int(delay_ms * 1000))

"""Volumes on power_file_system.c: the FUSE file system itself, or ext4 on a loop device whose file is in it."""

import ctypes
import mmap
import os
import signal
import subprocess
import time
from pathlib import Path

from storage_support import MIB, require_condition, set_parent_death_signal, wait_until

POWER_ON, POWER_FROZEN, POWER_OFF, POWER_REVERT = range(4)
LOG_WRITE, LOG_SYNC, IMAGE_WRITE, IMAGE_SYNC, MANIFEST, CLUSTER, WATERMARK, DIRECTORY, OTHER = (
    1 << bit for bit in range(9)
)
ALL_OPERATIONS = 511


class Device(ctypes.Structure):
    _fields_ = [
        (name, ctypes.c_int)
        for name in [
            "power",
            "stall_mask",
            "error_mask",
            "error_permille",
            "sync_delay_us",
            "delay_mask",
            "reverted_count",
            "read_errno",
            "bad_block",
            "write_errno",
        ]
    ] + [("padding", ctypes.c_int * 6)]


class Control(ctypes.Structure):
    _fields_ = [
        (name, ctypes.c_int)
        for name in ["trigger_mask", "trigger_countdown", "trigger_devices", "cut_devices"]
    ] + [("padding", ctypes.c_int * 12), ("devices", Device * 15)]


class PowerDevices:
    def __init__(self, cluster, indexes, size_mib=600, has_ext4=False):
        self.cluster, self.has_ext4 = cluster, has_ext4
        program, control_path = (
            cluster.directory / "power_file_system",
            cluster.directory / "control",
        )
        flags = subprocess.check_output(
            ["pkg-config", "--cflags", "--libs", "fuse3"], text=True
        ).split()
        subprocess.run(
            ["cc", "-O2", Path(__file__).with_name("power_file_system.c"), "-o", program, *flags],
            check=True,
        )
        control_path.write_bytes(bytes(4096))
        with open(control_path, "r+b") as control_file:
            self.control = Control.from_buffer(mmap.mmap(control_file.fileno(), 4096))
        for index in indexes:
            backing_directory = self.get_backing_directory(index)
            mount_point = (
                cluster.directory / f"device-{index}" if has_ext4 else cluster.get_volume(index)
            )
            backing_directory.mkdir()
            mount_point.mkdir(exist_ok=True)
            subprocess.run(
                [
                    "mount",
                    "-t",
                    "tmpfs",
                    "-o",
                    f"size={size_mib + has_ext4}m",
                    "tmpfs",
                    backing_directory,
                ],
                check=True,
            )
            cluster.mount_points.append(backing_directory)
            cluster.helper_processes.append(
                subprocess.Popen(
                    [program, backing_directory, control_path, str(index), mount_point],
                    stderr=subprocess.DEVNULL,
                    preexec_fn=set_parent_death_signal,
                )
            )
            require_condition(
                wait_until(lambda: os.path.ismount(mount_point), 5),
                "the FUSE file system was not mounted in 5 s",
            )
            cluster.mount_points.append(mount_point)
            if has_ext4:
                command = [
                    "mkfs.ext4",
                    "-q",
                    "-b",
                    "4096",
                    "-m",
                    "0",
                    "-E",
                    "lazy_itable_init=0,lazy_journal_init=0",
                ]
                subprocess.run(
                    [*command, backing_directory / "volume", str(size_mib * MIB // 4096)],
                    check=True,
                    capture_output=True,
                )
                self.mount_volume(index)
                cluster.mount_points.append(cluster.get_volume(index))

    def __getitem__(self, index):
        return self.control.devices[index]

    def get_backing_directory(self, index):
        return self.cluster.directory / f"backing-{index}"

    def mount_volume(self, index):
        source = self.cluster.directory / f"device-{index}" / "volume"
        subprocess.run(["mount", "-o", "loop", source, self.cluster.get_volume(index)], check=True)

    def arm_trigger(self, operation_mask, operation_count, trigger_indexes, cut_indexes):
        """Freezes cut_indexes at the operation_count-th operation in operation_mask on trigger_indexes."""
        control = self.control
        control.trigger_devices = sum(1 << index for index in trigger_indexes)
        control.cut_devices = sum(1 << index for index in cut_indexes)
        control.trigger_countdown, control.trigger_mask = operation_count, operation_mask

    def cut_power(self, indexes, kill_delay_s=0):
        """Kills the servers at indexes, and reverts their unsynced writes."""
        self.control.trigger_mask = 0
        for index in indexes:
            self[index].power = POWER_FROZEN
        time.sleep(kill_delay_s)
        processes = [
            self.cluster.processes[index] for index in indexes if index in self.cluster.processes
        ]
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for index in indexes:
            self[index].power = POWER_OFF
        for process in processes:
            process.wait(30)
        for index in indexes:
            if self.has_ext4:

                def unmount():
                    return (
                        subprocess.run(
                            ["umount", self.cluster.get_volume(index)], capture_output=True
                        ).returncode
                        == 0
                    )

                require_condition(
                    wait_until(unmount, 10), f"volume {index} was not unmounted in 10 s"
                )
            self[index].stall_mask = self[index].error_mask = 0
            self[index].power = POWER_REVERT
        require_condition(
            wait_until(lambda: all(self[index].power == POWER_ON for index in indexes), 10, 0.005),
            "no revert in 10 s",
        )
        for index in indexes if self.has_ext4 else ():
            self.mount_volume(index)

"""An unrelated file whose name is not UTF-8 stops a continuous backup and its restore. `--control` uses an ASCII name."""

import os
import subprocess
import time

from local_support import (
    BINARY,
    IS_CONTROL,
    Cluster,
    create_directory,
    run_reproduction,
    spawn_process,
)

FILE_NAME = "notes.txt" if IS_CONTROL else os.fsdecode("übersicht.txt".encode("latin-1"))


def main():
    cluster, output_directory = Cluster(), create_directory()
    cluster.run_command("put", "stock", "lamp", '{"available": 1}')
    command = [BINARY, "backup", "--follow", "--output", output_directory]

    def run_backup():
        """Returns the exit code, or None if the command still ran after 4 s."""
        process = spawn_process(command, env=cluster.environment, stderr=subprocess.DEVNULL)
        time.sleep(4)
        exit_code = process.poll()
        process.terminate()
        process.wait()
        return exit_code

    run_backup()
    cluster.run_command("restore", "--input", output_directory, "--verify-only")
    (output_directory / FILE_NAME).write_text("contact the database team\n")
    backup_code = run_backup()
    result = cluster.run_command(
        "restore", "--input", output_directory, "--verify-only", check=False
    )
    print(result.stderr, end="")
    message = f"exit code of the restarted backup: {backup_code}, of `restore --verify-only`: {result.returncode}"
    return backup_code is not None or result.returncode != 0, message


run_reproduction(main)

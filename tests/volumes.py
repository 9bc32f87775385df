"""Mounts file systems until an `ExitStack` closes."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounts file systems")


def mount_file_system(stack: ExitStack, kind: str, options: str, directory: Path, source: Path | None = None) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", kind, "-o", options, source or kind, directory], check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)


def mount_new_volume(stack: ExitStack, image_file: Path, byte_count: int, directory: Path) -> None:
    """The image is sparse, and is deleted with the mount."""
    options = ["-q", "-N", "65536", "-m", "0", "-J", "size=32", "-O", "^resize_inode,sparse_super2"]
    subprocess.run(["mkfs.ext4", *options, image_file, f"{byte_count >> 20}M"], check=True)
    stack.callback(image_file.unlink)
    mount_file_system(stack, "ext4", "loop,noinit_itable", directory, image_file)

"""Stored blobs, their corruption, and file systems on loop devices."""

import contextlib
import errno
import fcntl
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import blake3

from regressions.support.case import require_condition
from regressions.support.cluster import KIB, MIB
from regressions.support.waiting import measure_wait_time, wait_until


def read_live_file(path):
    """Returns no bytes if a running node has deleted `path` since it was listed."""
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()
    return b""


def list_packs_with(edge, content):
    """Returns the packs of the cache of `edge` that contain `content`."""
    return [path for path in Path(edge["data_directory"]).glob("cache/packs/*") if content in read_live_file(path)]


def is_on_disk(edge, content):
    """Returns whether a pack of the cache of `edge` contains the first 4 KiB of `content`."""
    return bool(list_packs_with(edge, content[:4096]))


def remove_live_directory(path):
    """Deletes a directory in which a running node may create or delete files meanwhile."""
    while True:
        try:
            return shutil.rmtree(path)
        except OSError as error:
            if error.errno not in (errno.ENOTEMPTY, errno.ENOENT) or not os.path.exists(path):
                raise


def create_loop_disk(directory, size, **options):
    """Moves `directory` to an ext4 file system on a loop device."""
    Path(directory).mkdir(exist_ok=True)
    return LoopDisk({"data_directory": directory}, size, **options)


def get_blob_path(origin, content):
    digest = blake3.blake3(content).hexdigest()
    return Path(origin["data_directory"]) / "blobs" / digest[:2] / f"{digest}-{len(content)}"


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


class LoopDisk:
    """A file system on a loop device, mounted over a stopped origin's data directory."""

    def __init__(self, origin, size, file_system="ext4", mkfs_options=()):
        self.path = Path(origin["data_directory"])
        self.image, saved_path = self.path.with_suffix(".img"), self.path.with_suffix(".saved")
        with open(self.image, "wb") as image:
            image.truncate(size)
        default_options = ("-m", "0", "-b", "4096") if file_system == "ext4" else ()
        subprocess.run(
            [f"mkfs.{file_system}", "-q", *default_options, *mkfs_options, self.image],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.path.rename(saved_path)
        self.path.mkdir()
        self.mount_disk()
        shutil.copytree(saved_path, self.path, dirs_exist_ok=True)
        shutil.rmtree(saved_path)
        subprocess.run(["sync", "-f", self.path], check=True)

    def mount_disk(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)

    def unmount_disk(self):
        require_condition(
            measure_wait_time(
                lambda: subprocess.run(["umount", self.path], capture_output=True, check=False).returncode == 0,
                10,
                interval=0.02,
            )
            is not None,
            "umount succeeds",
        )

    def drop_unsynced_writes(self):
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, 0x8004587D, (2).to_bytes(4, "little"))  # FS_IOC_SHUTDOWN, NOLOGFLUSH
        os.close(descriptor)

    def corrupt_inode(self, path):
        """Flips one bit in the ext4 inode of `path`, so that its checksum fails. The origin must be stopped."""
        self.unmount_disk()
        output = subprocess.run(
            ["debugfs", "-R", f"imap /{path.relative_to(self.path)}", self.image],
            capture_output=True,
            text=True,
            check=False,
        ).stdout
        block, offset = re.search(r"located at block (\d+), offset (\w+)", output).groups()
        flip_bit(self.image, int(block) * 4096 + int(offset, 16) + 8)
        self.mount_disk()

    def get_free_size(self):
        statistics = os.statvfs(self.path)
        return statistics.f_bavail * statistics.f_frsize

    def fill_disk(self, remaining_size=0):
        with open(self.path / "filler", "ab", buffering=0) as filler:
            for step in (16 * MIB, MIB, 4 * KIB):
                with contextlib.suppress(OSError):
                    while not remaining_size or self.get_free_size() - step >= remaining_size:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)

    def remove_filler(self):
        (self.path / "filler").unlink(missing_ok=True)


@contextlib.contextmanager
def use_loop_disks(cluster, origins, size, file_system="ext4", mkfs_options=()):
    """Moves the data directories of `origins` to loop devices, and yields those."""
    for origin in origins:
        cluster.kill_node(origin)
    disks = [LoopDisk(origin, size, file_system, mkfs_options) for origin in origins]
    try:
        for origin in origins:
            cluster.start_node(origin)
        for node in cluster.origins + cluster.edges:
            cluster.wait_until_ready(node)
        yield disks
    finally:
        for origin, disk in zip(origins, disks):
            cluster.kill_node(origin)
            subprocess.run(["umount", "-l", disk.path], capture_output=True, check=False)


class HangingDisk:
    """A FUSE file system whose process is paused."""

    def __init__(self, mount_point):
        backing_directory = mount_point.with_suffix(".backing")
        mount_point.mkdir(exist_ok=True)
        mount_point.rename(backing_directory)
        mount_point.mkdir()
        self.process = subprocess.Popen(["bindfs", "-f", backing_directory, mount_point])
        require_condition(wait_until(mount_point.is_mount, 60), "bindfs did not mount")

    def start_fault(self):
        self.process.send_signal(signal.SIGSTOP)

    def end_fault(self):
        self.process.send_signal(signal.SIGCONT)

    def close(self):
        self.end_fault()
        self.process.terminate()
        self.process.wait()

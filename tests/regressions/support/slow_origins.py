"""Faults that make one origin slow. Each is a context manager that takes the cluster and the origin."""

import contextlib
import functools
import json
import os
import signal
import subprocess
import threading
from pathlib import Path

from regressions.support.case import require_condition
from regressions.support.cluster import MIB
from regressions.support.disks import create_loop_disk
from regressions.support.waiting import wait_until


@contextlib.contextmanager
def throttle_process(pid, stopped_seconds, running_seconds):
    has_ended = threading.Event()

    def alternate_signals():
        while not has_ended.wait(running_seconds):
            os.kill(pid, signal.SIGSTOP)
            has_ended.wait(stopped_seconds)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals, daemon=True)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


def starve_origin(cluster, origin, period=0.3):
    """Lets `origin` run for a tenth of each `period` seconds."""
    (pid,) = cluster.list_pids(origin)
    return throttle_process(pid, period * 0.9, period * 0.1)


@contextlib.contextmanager
def filter_packets(rules):
    table = f"table inet slow {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "slow"], check=True)


def get_link_port(origin):
    return origin["link_address"].rsplit(":", 1)[1]


def lose_packets(_cluster, origin, percent=15):
    """Drops `percent` of the packets of each direction, on the connections that `origin` has accepted."""
    rules = (f"tcp {key} {get_link_port(origin)} numgen random mod 100 < {percent} drop;" for key in ("sport", "dport"))
    return filter_packets(" ".join(rules))


def drop_replies(_cluster, origin):
    """`origin` still receives requests and gets answers to its own, but none of its answers arrives."""
    return filter_packets(f"tcp sport {get_link_port(origin)} drop;")


def install_slow_disk(cluster, origin, size=512 * MIB, directory_name="blobs"):
    """Moves `directory_name` of a node's data directory to a block device that `delay_reads` can slow down."""
    cluster.kill_node(origin)
    disk = create_loop_disk(Path(origin["data_directory"]) / directory_name, size)
    disk.unmount_disk()
    origin["slow_disk"] = directory = cluster.directory / f"{origin['name']}-disk"
    directory.mkdir()
    disk.image.rename(directory / "image")
    disk.image, program = directory / "slow-image", directory / "slow_image"
    disk.image.touch()
    source = Path(__file__).with_name("slow_image.c")
    subprocess.run(["cc", "-D_FILE_OFFSET_BITS=64", source, "-lfuse3", "-o", program], check=True)
    cluster.children.append(subprocess.Popen([program, "-f", disk.image], cwd=directory))
    require_condition(wait_until(lambda: disk.image.stat().st_size == size, 30), "the FUSE file did not mount")
    disk.mount_disk()
    cluster.start_node(origin)
    cluster.wait_until_ready(origin)


@contextlib.contextmanager
def delay_reads(_cluster, origin, milliseconds):
    path = origin["slow_disk"] / "delay"
    path.write_text(str(milliseconds))
    try:
        yield
    finally:
        path.unlink()


def evict_from_page_cache(directory):
    for path in filter(Path.is_file, directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


FAULTS = {
    "starvation": functools.partial(starve_origin, period=0.1),
    "packet-loss": lose_packets,
    "one-way-partition": drop_replies,
    "slow-disk": functools.partial(delay_reads, milliseconds=200),
    "hanging-disk": functools.partial(delay_reads, milliseconds=10**9),
}


def list_slow_members(cluster, kind="slow_member"):
    problems = json.loads(cluster.run_command("status", "--json").stdout)["problems"]
    return [problem["subject"] for problem in problems if problem["kind"] == kind]

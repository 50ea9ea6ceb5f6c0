"""Measures what this machine's processors, disks and interfaces did since the previous sample."""

import contextlib
import os
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_SIZE = 512
NODE_ROLES = ("origin", "edge")

# The name of a sum, the source within that sum, and the source's total so far.
Counter = tuple[str, str, float]


def read_rows(path: str | Path) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_machine_counters() -> Iterator[Counter]:
    names = ("user", "user", "system", "idle", "iowait", "system", "system", "steal")
    for index, ticks in enumerate(read_rows("/proc/stat")[0][1:9]):
        yield f"cpu.{names[index]}", str(index), int(ticks) / TICKS_PER_SECOND
    for resource in ("cpu", "io"):
        microseconds = read_rows(f"/proc/pressure/{resource}")[0][-1].split("=")[1]
        yield f"pressure.{resource}", "", int(microseconds) / 1e6
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *fields = line.replace(":", " ").split()
        yield f"received.{interface}", "", int(fields[0])
        yield f"sent.{interface}", "", int(fields[8])
    for disk in Path("/sys/block").iterdir():
        if (disk / "device").exists():
            fields = read_rows(disk / "stat")[0]
            yield "disk.read", disk.name, int(fields[2]) * SECTOR_SIZE
            yield "disk.written", disk.name, int(fields[6]) * SECTOR_SIZE
            yield "disk.busy", disk.name, int(fields[9]) / 1e3


def read_process_counters(process: Path) -> Iterator[Counter]:
    """Names a node by its role, and any other process by its program."""
    arguments = (process / "cmdline").read_text().split("\0")
    if not arguments[0]:
        return
    name = (process / "comm").read_text().strip()
    is_node = name == "splitkey" and arguments[1] in NODE_ROLES
    name = arguments[1] if is_node else name
    fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
    yield f"user.{name}", process.name, int(fields[11]) / TICKS_PER_SECOND
    yield f"system.{name}", process.name, int(fields[12]) / TICKS_PER_SECOND
    if not is_node:
        return
    for thread in (process / "task").iterdir():
        with contextlib.suppress(OSError):
            pool = (thread / "comm").read_text().strip().rstrip("-0123456789")
            running, runnable, switch_count = read_rows(thread / "schedstat")[0]
            yield f"running.{name}.{pool}", thread.name, int(running) / 1e9
            yield f"runnable.{name}.{pool}", thread.name, int(runnable) / 1e9
            yield f"switches.{name}.{pool}", thread.name, int(switch_count)


class UsageSampler:
    def __init__(self) -> None:
        self.totals: dict[tuple[str, str], float] = {}
        self.take_sample()

    def take_sample(self) -> dict[str, float]:
        """Returns the increases. A process that has exited loses its last interval."""
        counters = list(read_machine_counters())
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError, UnicodeDecodeError):
                counters += read_process_counters(process)
        increases: dict[str, float] = defaultdict(float)
        for name, source, total in counters:
            increases[name] += max(0, total - self.totals.get((name, source), 0))
        self.totals = {(name, source): total for name, source, total in counters}
        return {name: round(value, 5) for name, value in increases.items()}

"""Measures what each case costs, and stores the result in costs.tsv, from which the cases are scheduled."""

import contextlib
import dataclasses
import resource
import shutil
import threading
import time
from pathlib import Path

import psutil

COSTS_PATH = Path(__file__).with_name("costs.tsv")
SAMPLE_SECONDS = 1


@dataclasses.dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float
    # The peak of the processes' anonymous memory and the temporary directory together.
    memory_mib: float


def read_costs():
    """Returns the cost of each case by its pytest name."""
    rows = [line.split("\t") for line in COSTS_PATH.read_text().splitlines()[1:]]
    return {name: Cost(*map(float, values)) for name, *values in rows}


def write_costs(costs):
    rows = [["name", *(field.name for field in dataclasses.fields(Cost))]]
    rows += [[name, *(f"{value:.0f}" for value in dataclasses.astuple(cost))] for name, cost in sorted(costs.items())]
    COSTS_PATH.write_text("".join("\t".join(row) + "\n" for row in rows))


def get_child_cpu_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def get_child_memory_size(temporary_directory):
    processes, size = psutil.Process().children(recursive=True), 0
    for process in processes:
        with contextlib.suppress(psutil.Error):
            memory = process.memory_info()
            size += memory.rss - memory.shared
    with contextlib.suppress(OSError, IndexError):
        mounted_directory = Path(f"/proc/{processes[0].pid}/root{temporary_directory}")
        size += shutil.disk_usage(mounted_directory).used if mounted_directory.is_mount() else 0
    return size


@contextlib.contextmanager
def measure_cost(temporary_directory, report_cost):
    """Calls `report_cost` with the cost of the child processes that ran inside the block."""
    start_time, start_cpu_seconds, sizes, stop_event = time.monotonic(), get_child_cpu_seconds(), [0], threading.Event()

    def sample_memory():
        while not stop_event.wait(SAMPLE_SECONDS):
            sizes.append(get_child_memory_size(temporary_directory))

    threading.Thread(target=sample_memory, daemon=True).start()
    try:
        yield
    finally:
        stop_event.set()
    report_cost(Cost(time.monotonic() - start_time, get_child_cpu_seconds() - start_cpu_seconds, max(sizes) / 2**20))


class CostRecorder:
    """pytest plugin that merges the costs from the workers' reports into costs.tsv."""

    def __init__(self):
        self.costs = read_costs()

    def pytest_runtest_logreport(self, report):
        if values := dict(report.user_properties).get("cost"):
            self.costs[report.nodeid.split("::", 1)[1]] = Cost(*values)

    def pytest_sessionfinish(self):
        write_costs(self.costs)

"""pytest plugin that starts the longest cases first, and as many at once as their recorded costs allow."""

import contextlib
import fcntl
import itertools
import math
import os
import tempfile
import time

import psutil
import pytest

from regressions.runner.costs import Cost, read_costs

# Most cases sleep, so the budget below limits the load, not the number of workers.
WORKERS_PER_CORE = 2
# The running cases together may use this fraction of the cores and of the memory. The rest absorbs their bursts.
BUDGET_FRACTION = 0.4
SLOT_COUNT = 1024
UNRECORDED_COST = Cost(seconds=30, cpu_seconds=15, memory_mib=1024)
COSTS = read_costs()


def get_core_count():
    return len(os.sched_getaffinity(0))


def pytest_xdist_auto_num_workers():
    return WORKERS_PER_CORE * get_core_count()


def pytest_xdist_setupnodes(config):
    slot_file = tempfile.NamedTemporaryFile(prefix="splitkey-slots-")  # noqa: SIM115
    config.add_cleanup(slot_file.close)
    config.slot_path = slot_file.name


def pytest_configure_node(node):
    node.workerinput["slot_path"] = node.config.slot_path


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """`--dist worksteal` gives each worker one contiguous part, the shorter parts first, and steals from their ends."""
    worker_count = getattr(config, "workerinput", {}).get("workercount", 1)
    items.sort(key=lambda item: -COSTS.get(item.name, UNRECORDED_COST).seconds)
    items[:] = [item for index in reversed(range(worker_count)) for item in items[index::worker_count]]


def count_slots(cost):
    """A case that exceeds the whole budget runs alone."""
    cpu_fraction = cost.cpu_seconds / max(cost.seconds, 1) / get_core_count()
    memory_fraction = cost.memory_mib * 2**20 / psutil.virtual_memory().total
    return min(math.ceil(SLOT_COUNT * max(cpu_fraction, memory_fraction) / BUDGET_FRACTION), SLOT_COUNT)


def acquire_slots(slot_file, slot_count):
    """Each slot is a lock on one byte. One worker acquires slots at a time, so a large request is never starved."""
    fcntl.lockf(slot_file, fcntl.LOCK_EX, 1, SLOT_COUNT)
    held_slots, candidates = set(), itertools.cycle(range(SLOT_COUNT))
    while len(held_slots) < slot_count:
        slot = next(candidates)
        with contextlib.suppress(BlockingIOError):
            fcntl.lockf(slot_file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, slot)
            held_slots.add(slot)
        if slot == SLOT_COUNT - 1:
            time.sleep(0.05)
    fcntl.lockf(slot_file, fcntl.LOCK_UN, 1, SLOT_COUNT)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    if not hasattr(item.config, "workerinput"):
        return (yield)
    # Closing the file releases the slots.
    with open(item.config.workerinput["slot_path"], "wb") as slot_file:
        acquire_slots(slot_file, count_slots(COSTS.get(item.name, UNRECORDED_COST)))
        return (yield)

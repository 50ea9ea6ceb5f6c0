"""OPS-5, CFG-2: `doctor` calls an edge's configuration valid although the edge refuses to start with it.

Trigger: `cache.pooled_percent = 100`, or `cache.memory_size = 512` (a number without a unit).
Expected: exit 1; "`splitkey doctor --config FILE` checks a file without starting a node".
Got: "ok configuration: valid", exit 0, while `splitkey edge` exits 1.
With --control, the invalid value is `fill.concurrency = 0`.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.steering import StubResolver
from regressions.support.waiting import measure_wait_time

EDITS = [(r"\[cache\]", "[cache]\npooled_percent = 100"), (r"memory_size = .*", "memory_size = 512")]
CONTROL_EDITS = [(r"\Z", "\n[fill]\nconcurrency = 0\n")]


@pytest.mark.bug("H7")
def test_doctor_passes_invalid_edge_config(cluster):
    edge, missed_values = cluster.edges[0], []
    valid_config = Path(edge["config"]).read_text()
    for pattern, replacement in CONTROL_EDITS if IS_CONTROL else EDITS:
        cluster.kill_node(edge)
        Path(edge["config"]).write_text(valid_config)
        cluster.edit_config(edge, pattern, replacement)
        doctor = cluster.run_command("doctor", "--resolver", StubResolver(0, {}).address, config=edge["config"])
        process = cluster.start_node(edge)
        measure_wait_time(lambda: process.poll() is not None, 5)
        value = replacement.strip().splitlines()[-1]
        log_line(
            f"{value}: doctor exits {doctor.returncode}, the edge {process.poll()}:",
            Path(edge["log"]).read_text().splitlines()[-1],
        )
        if doctor.returncode == 0 and process.poll():
            missed_values.append(value)
    assert not missed_values, f"values that pass doctor and stop the edge: {missed_values}"

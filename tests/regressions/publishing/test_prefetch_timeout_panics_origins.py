"""SEC-10: no input from a client or node causes a panic.

Trigger: a publisher limited to one prefix passes `--prefetch --prefetch-timeout 500000000000years`.
Expected: a confirmed publish, or a refusal of the value. Got: the request handler panics on every origin in turn
(`Instant::now() + timeout` overflows) for 20 s, then exit 1. The origins keep running.
--control passes 30s.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import enroll_publisher, run_logged


@pytest.mark.bug("X3")
def test_prefetch_timeout_panics_origins():
    with Cluster(origin_count=3) as cluster:
        write_files(cluster.directory / "debian", {"index": b"index"})
        result = run_logged(
            cluster,
            "publish",
            cluster.directory / "debian",
            "--prefix",
            "/debian",
            "--prefetch",
            "--prefetch-timeout",
            "30s" if IS_CONTROL else "500000000000years",
            config=enroll_publisher(cluster, "debian", "/debian"),
        )
        panic_counts = [Path(origin["log"]).read_text(errors="replace").count("panicked") for origin in cluster.origins]
        assert not any(panic_counts) and result.returncode in (0, 1, 2), (
            f"publish exited {result.returncode}; panics by origin: {panic_counts}"
        )

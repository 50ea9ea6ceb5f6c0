"""SEC-10: no input from a client or node causes a panic.

Trigger: a publisher limited to one prefix passes `--prefetch --prefetch-timeout 500000000000years`.
Expected: a confirmed publish, or a refusal of the value. Got: the request handler panics on every origin in turn
(`Instant::now() + timeout` overflows) for 20 s, then exit 1. The origins keep running.
--control passes 30s.
"""

from pathlib import Path

from harness import Cluster, report_result, write_files
from site_helpers import IS_CONTROL, enroll_publisher, run_logged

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
    report_result(
        not any(panic_counts) and result.returncode in (0, 1, 2),
        f"publish exited {result.returncode}; panics by origin: {panic_counts}",
    )

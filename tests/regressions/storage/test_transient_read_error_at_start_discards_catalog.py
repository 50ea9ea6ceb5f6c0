"""REP-2: one transient EIO at start makes a sole origin discard its intact catalog.

Trigger: after a crash, the first read of `catalog/snapshot` fails once with EIO (strace). The origin is then started again with no fault.
Expected: the failed start changes nothing, and the next one serves the confirmed publishes.
Got: the snapshot is unlinked and the log is emptied, so every later start refuses requests. The intact files remain only as
`*.damaged`, which the documentation says may be deleted.

--control runs strace without the error. All settings are defaults.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import start_wrapped_node
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("L6")
def test_transient_read_error_at_start_discards_catalog(cluster):
    origin = cluster.origins[0]
    directory = Path(origin["data_directory"]) / "catalog"
    cluster.publish_files(
        {f"{index % 100}/libexample-package-{index}_1.2.3-4_amd64.deb": b"hello\n" for index in range(12_000)}
    )
    require_condition(
        measure_wait_time((directory / "snapshot").exists, 20, interval=0.02) is not None, "a snapshot is written"
    )
    for index in range(15):
        cluster.publish_files({"version": b"%d" % index})
    cluster.publish_files(
        {f"{index % 100}/libexample-package-{index}_1.2.3-5_amd64.deb": b"hello\n" for index in range(12_000)}
    )
    time.sleep(3)
    cluster.kill_node(origin)
    injection = [] if IS_CONTROL else ["-e", "inject=read:error=EIO:when=1"]
    start_wrapped_node(
        cluster, origin, ["strace", "-f", "-qq", "-o", "/dev/null", f"-P{directory}/snapshot", *injection]
    )
    time.sleep(5)
    cluster.kill_node(origin)
    cluster.start_node(origin)
    has_recovered = (
        measure_wait_time(lambda: fetch_responses(cluster, ["/version"]) == [(200, b"14")], 30, 1) is not None
    )
    if not has_recovered:
        log_line({path.name: path.stat().st_size for path in directory.iterdir()})
        result = cluster.run_command("recover", "--accept-data-loss")
        log_line(f"recover --accept-data-loss: exit {result.returncode}: {result.output}")
    assert has_recovered, f"the confirmed publishes are served after a start with no fault: {has_recovered}"

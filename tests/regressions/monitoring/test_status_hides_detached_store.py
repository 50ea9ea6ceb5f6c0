"""OPS-4: `status` says whether clients can download, and gives each problem's action.

Trigger: a sole origin's `blobs` directory is deleted.
Bug: every file answers 503, but `status` says that clients can download, and advises waiting for a catch-up.
`--control` leaves the directory in place.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import remove_live_directory
from regressions.support.http_client import fetch_responses


@pytest.mark.bug("B49")
def test_status_hides_detached_store():
    files = {f"/{index}": create_content(index, MIB) for index in range(5)}
    with Cluster() as cluster:
        cluster.publish_files(files)
        if not IS_CONTROL:
            remove_live_directory(Path(cluster.origins[0]["data_directory"], "blobs"))
        time.sleep(12)
        output = cluster.run_command("status").output
        statuses = {status for status, _ in fetch_responses(cluster, files)}
        log_line(output.split("Latest generation")[0])
        time.sleep(3)
        log_line("after the requests:", cluster.run_command("status").output.split("Latest generation")[0])
    summary = output.splitlines()[0]
    assert summary.startswith("Clients can download") == (statuses == {200}), f"{summary!r}; statuses: {statuses}"

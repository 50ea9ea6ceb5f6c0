"""AVL-4: a download waits up to 5 minutes for a silent origin.

An edge is revoked, and a `restore` of an earlier backup loses the revocation, so the edge serves again. From then on it cuts
its downloads whenever the origins are silent for 5 s. `--control` revokes nothing.
"""

import os
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import restore_site, run_checked
from regressions.support.http_client import SlowDownload, fetch_when_available


@pytest.mark.bug("H112")
def test_once_revoked_edge_cuts_downloads(cluster):
    content = create_content(1, 60 * MIB)

    (edge,), (origin,) = cluster.edges, cluster.origins
    cluster.publish_files({"image": content})
    run_checked(cluster, "backup", cluster.directory / "backup")
    if not IS_CONTROL:
        run_checked(cluster, "revoke", edge["name"])
    time.sleep(3)
    restore_site(cluster, cluster.directory / "backup")
    status = fetch_when_available(cluster, "/hello.txt")[0]
    require_condition(status == 200, f"the status after the restore is {status}")
    download = SlowDownload(cluster, edge, "/image", content)
    time.sleep(6)
    (pid,) = cluster.list_pids(origin)
    os.kill(pid, signal.SIGSTOP)
    download.bytes_per_second = 0
    time.sleep(15)
    os.kill(pid, signal.SIGCONT)
    outcome = download.finish_download()
    assert outcome == "ok", f"after the origin's pause of 15 s, the download's outcome is {outcome}"

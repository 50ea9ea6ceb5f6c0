"""CRED-2: edges follow a revocation within 1 s, and a revoked edge ends its downloads (H93).

Six edges are revoked by consecutive commands, as in a shell loop, with no fault. An edge that has just received another's
revocation has no poll open, so it never learns of its own. Expected: each download is cut within 15 s, so that its client
resumes elsewhere. Some stall instead. `--control` waits 1 s between the commands.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import SlowDownload


@pytest.mark.bug("H123")
def test_consecutive_revocations_stall_downloads():
    content = create_content(1, 40 * MIB)

    with Cluster(1, 6) as cluster:
        cluster.publish_files({"image": content})
        downloads = {edge["name"]: SlowDownload(cluster, edge, "/image", content) for edge in cluster.edges}
        time.sleep(5)
        for name in downloads:
            run_checked(cluster, "revoke", name)
            time.sleep(1 if IS_CONTROL else 0)
        for download in downloads.values():
            download.bytes_per_second = 0
        time.sleep(15)
        stalled_edges = [name for name, download in downloads.items() if download.outcome is None]
    assert not stalled_edges, f"15 s after the last revocation, downloads are stalled at {stalled_edges}"

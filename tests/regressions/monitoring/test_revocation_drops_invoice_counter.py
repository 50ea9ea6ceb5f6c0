"""OPS-6: the counter for invoices is an upper bound of what each edge delivered.

An edge delivers a file and is revoked. Its series leaves /metrics within a second, so the next scrape never sees the
bytes since the previous one. `--control` revokes nothing. `--listed` first waits until the edge has series.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path


@pytest.mark.bug("B75")
@pytest.mark.bug("B75", "--listed")
def test_revocation_drops_invoice_counter(cluster):
    if "--listed" in ARGUMENTS:
        deadline = time.monotonic() + 60
        while not cluster.get_metrics(cluster.origins[0], "edge_bytes_total"):
            require_condition(time.monotonic() < deadline, "the edge has no series")
            time.sleep(0.1)
    content = create_content("file", 8 * MIB)
    cluster.publish_files({"file": content})
    require_condition(fetch_path(cluster, "/file")[2] == content, "the download failed")
    if not IS_CONTROL:
        run_checked(cluster, "revoke", cluster.edges[0]["name"])
    time.sleep(5)
    byte_count = cluster.sum_metrics(cluster.origins[0], 'edge_bytes_total.*kind="released"')
    assert byte_count >= len(content), f"the counter has {byte_count:.0f} of {len(content)} delivered bytes"

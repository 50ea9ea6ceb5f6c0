"""K15, CRED-2: an origin process that was replaced in place goes on sending to an edge that is revoked later.

Trigger: a passthrough download runs, its origin is restarted in place, and the edge is revoked.
Expected: origins refuse the name "also on open connections", so the download ends.
Got: the replaced process sends the rest of the file over the revoked edge's link.
--control leaves out the restart.
"""

import ssl
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import SlowDownload


@pytest.mark.bug("X6")
def test_replaced_origin_serves_revoked_edge(cluster):
    content = create_content("image", 100 * MIB)
    cluster.publish_files({"image": content})
    cluster.tls_context.minimum_version = ssl.TLSVersion.TLSv1_3
    download = SlowDownload(cluster, cluster.edges[0], "/image", content, bytes_per_second=300_000)
    if not IS_CONTROL:
        run_checked(cluster, "restart", config=cluster.origins[0]["config"])
    run_checked(cluster, "revoke", cluster.edges[0]["name"])
    time.sleep(3)
    offset, outcome = download.offset, download.finish_download()
    assert outcome != "ok", (
        f"{download.offset - offset} bytes passed the revoked edge; the download ended with: {outcome}"
    )

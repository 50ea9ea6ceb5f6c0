"""OPS-1, AVL-1 (H129): a configuration that `restart` refuses still takes effect in a replaced edge process.

Trigger: an edge restarts during an uncached download. Its file then gets a wrong port for the only origin, so that the
next `restart` is refused. Expected: no effect. Got: the download stalls, while /ready is 200 and new requests succeed.
With --control, the file has an unknown key in place of the wrong port.
"""

import re
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, reserve_base_port
from regressions.support.commands import run_checked
from regressions.support.http_client import SlowDownload, fetch_path


@pytest.mark.bug("H132")
def test_refused_restart_stalls_replaced_edge(cluster):
    content, edge, origin = create_content("image", 40 * MIB), cluster.edges[0], cluster.origins[0]
    cluster.publish_files({"image": content})
    download = SlowDownload(cluster, edge, "/image", content)
    time.sleep(4)
    run_checked(cluster, "restart", config=edge["config"])
    if IS_CONTROL:
        cluster.edit_config(edge, r"\A", "unknown_key = 1\n")
    else:
        cluster.edit_config(edge, re.escape(origin["link_address"]), f"127.0.0.1:{reserve_base_port()}")
    require_condition(cluster.restart_node(edge).returncode != 0, "the second restart was not refused")
    require_condition(fetch_path(cluster, "/hello.txt")[0] == 200, "new requests fail")
    cluster.wait_until_ready(edge)
    download.bytes_per_second = 0
    download.thread.join(15)
    assert download.outcome == "ok", f"{download.outcome or 'stalled'}: {download.offset} of {len(content)} bytes"

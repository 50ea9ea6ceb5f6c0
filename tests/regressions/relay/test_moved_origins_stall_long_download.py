"""AVL-1, AVL-3: a long download survives the replacement of one origin after another, and restarts of its edge.

Each of three origins is replaced under its name at a new address, by the manual's steps, which restart the edge. The
replaced edge process keeps the addresses that its file had at its start, and ends up without an origin.
`--control` makes the same replacements and restarts at the old addresses.
"""

import shutil
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import run_checked
from regressions.support.http_client import SlowDownload, fetch_path


@pytest.mark.bug("H129")
def test_moved_origins_stall_long_download():
    with Cluster(origin_count=3) as cluster:
        content, edge = create_content("image", 130 * MIB), cluster.edges[0]
        cluster.publish_files({"image": content})
        download = SlowDownload(cluster, edge, "/image", content)
        time.sleep(10)
        for origin in cluster.origins:
            cluster.kill_node(origin)
            shutil.rmtree(origin["data_directory"])
            old_address = origin["link_address"]
            new_address = old_address if IS_CONTROL else old_address.replace("127.0.0.1", "127.0.0.2")
            for path in map(Path, [cluster.admin_config, *(node["config"] for node in [*cluster.origins, edge])]):
                path.write_text(path.read_text().replace(old_address, new_address))
            cluster.start_node(origin)
            for other in cluster.origins:
                if other is not origin:
                    run_checked(cluster, "reload", config=other["config"])
            cluster.wait_until_ready(origin)
            run_checked(cluster, "restart", config=edge["config"])
            time.sleep(4)
        require_condition(fetch_path(cluster, "/hello.txt")[0] == 200, "new requests fail")
        download.bytes_per_second = 0
        download.thread.join(20)
        assert download.outcome == "ok", f"{download.outcome or 'stalled'}: {download.offset} of {len(content)} bytes"

"""UPG-1: a site of an earlier release upgrades one node at a time, in any order, and loses no request or download.

--edges-first upgrades the edges before the origins. The site runs 0.5.0, or 0.4.0 with --from-0.4.0. A publish follows each node's upgrade.
"""

import pytest

from regressions.support.case import ARGUMENTS
from regressions.support.cluster import BINARY, KIB, MIB, Cluster, create_content, get_release_binary
from regressions.support.commands import install_binary, run_checked
from regressions.support.http_client import SlowDownload, fetch_path


@pytest.mark.bug("U4")
@pytest.mark.bug("U4", "--edges-first")
@pytest.mark.bug("U4", "--from-0.4.0")
@pytest.mark.bug("U4", "--from-0.4.0", "--edges-first")
def test_rolling_upgrade():
    image = create_content("image", 40 * MIB)
    previous_binary = get_release_binary("SPLITKEY_0_4" if "--from-0.4.0" in ARGUMENTS else "SPLITKEY_0_5")
    with Cluster(3, 2, binary=previous_binary) as cluster:
        cluster.publish_files({"image": image})
        downloads = [SlowDownload(cluster, edge, "/image", image) for edge in cluster.edges]
        nodes = cluster.edges + cluster.origins if "--edges-first" in ARGUMENTS else cluster.origins + cluster.edges
        for index, node in enumerate(nodes):
            install_binary(cluster, BINARY)
            run_checked(cluster, "restart", config=node["config"])
            # The commands of both releases take turns. One file is pushed, and the other is filled.
            install_binary(cluster, BINARY if index % 2 else previous_binary)
            files = {f"/{index}/{size}": create_content(f"{index} {size}", size) for size in (20 * KIB, 3 * MIB)}
            cluster.publish_files(files)
            for edge in cluster.edges:
                for path, content in files.items():
                    status, _, body = fetch_path(cluster, path, edge=edge)
                    assert status == 200 and body == content, f"{path} got {status} after the upgrade of {node['name']}"
        assert [download.finish_download() for download in downloads] == ["ok", "ok"]

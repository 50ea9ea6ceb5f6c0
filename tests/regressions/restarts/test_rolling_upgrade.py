"""UPG-1: a site of an earlier release upgrades one node at a time, in any order, and loses no request or download.

--edges-first upgrades the edges before the origins. With --from-0.4.0, the site has just come to 0.5.0 in that order.
A publish follows each node's upgrade.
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
    previous_binary = get_release_binary("SPLITKEY_0_5")
    initial_binary = get_release_binary("SPLITKEY_0_4") if "--from-0.4.0" in ARGUMENTS else previous_binary
    with Cluster(3, 2, binary=initial_binary) as cluster:
        cluster.publish_files({"image": image})
        nodes = cluster.edges + cluster.origins if "--edges-first" in ARGUMENTS else cluster.origins + cluster.edges
        install_binary(cluster, previous_binary)
        for node in nodes if "--from-0.4.0" in ARGUMENTS else []:
            run_checked(cluster, "restart", config=node["config"])
        downloads = [SlowDownload(cluster, edge, "/image", image) for edge in cluster.edges]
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

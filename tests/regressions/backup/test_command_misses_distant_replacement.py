"""PUB-1, P3: every publish exits with 0 at a replaced cluster, although it reaches the replacement while it runs.

Trigger: a backup was restored with `--replace-site` on one origin, and no node has told the former majority. The restored
origin answers the publisher after 1.2 s, which is four round trips between continents. The upload takes 5 s.
Expected: exit 4, and a repeat that reaches the site. Got: exit 0, and the old content. --control shortens the delay.
"""

from pathlib import Path

import pytest

from regressions.backup.test_command_confirms_at_other_cluster import replace_site
from regressions.support.case import IS_CONTROL
from regressions.support.cluster import create_content, write_files
from regressions.support.commands import run_logged
from regressions.support.consensus import DeployedConsensusCluster
from regressions.support.identity import count_responses, publish_package, wait_for_content
from regressions.support.tcp_proxies import start_link


@pytest.mark.bug("L950")
def test_command_misses_distant_replacement():
    with DeployedConsensusCluster(3) as cluster:
        publish_package(cluster, b"old")
        config, restored_origin = Path(cluster.admin_config), cluster.origins[2]
        cluster.attach_edge(cluster.edges[0], [restored_origin])
        replace_site(cluster)
        delay = 0.05 if IS_CONTROL else 0.3
        for origin in cluster.origins:
            options = {"one_way_delay": delay} if origin is restored_origin else {"bytes_per_second": 200_000}
            port = start_link(int(origin["link_address"].rsplit(":", 1)[1]), **options)
            config.write_text(config.read_text().replace(origin["link_address"], f"127.0.0.1:{port}"))
        write_files(cluster.directory / "source", {"package": b"new", "image": create_content(1, 1_000_000)})
        result = run_logged(cluster, "publish", cluster.directory / "source")
        assert result.returncode == 4, f"the edge serves {dict(count_responses(cluster))} after: {result.output}"
        publish_package(cluster, b"new")
        wait_for_content(cluster, b"new")

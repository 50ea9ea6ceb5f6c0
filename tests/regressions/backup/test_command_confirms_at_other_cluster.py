"""PUB-1, P3: a command exits with 0 at a cluster that is not the site, and clients keep the old content.

Trigger: a removed origin, which admin.toml still lists first, runs a test cluster. The site is healthy, and `bootstrap`
has recorded its identity beside the administrator's certificate.
With --replaced, a backup was restored with `--replace-site` on one origin, and the edge follows it. The former majority
still runs and cannot reach that origin; the publisher reaches all three, and that one is the farthest.
Expected: a failure, or the new content. Got: exit 0, and the old content. --control stops the other cluster.
"""

from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.consensus import ConsensusCluster, set_link
from regressions.support.identity import count_responses, isolate_origins, publish_package, start_nodes
from regressions.support.tcp_proxies import start_link
from regressions.support.waiting import wait_until


def start_test_cluster(cluster):
    """Returns the origins that are not the site."""
    spare = cluster.origins[0]
    run_checked(cluster, "origins remove", spare["name"])
    config = isolate_origins(cluster, [spare])
    cluster.start_node(spare)
    run_checked(cluster, "bootstrap", "--first", config=config)
    cluster.wait_until_ready(spare)
    return [spare]


def replace_site(cluster):
    """Returns the origins that are not the site."""
    *former_origins, origin = cluster.origins
    proxies = cluster.route_through_proxies()
    cluster.restart_origins()
    run_checked(cluster, "backup", cluster.directory / "backup")
    publish_package(cluster, b"lost")
    for former_origin in former_origins:
        set_link(proxies, former_origin, origin, False)
    isolate_origins(cluster, [origin])
    run_checked(cluster, "restore", "--replace-site", cluster.directory / "backup", config=origin["config"])
    start_nodes(cluster, [origin])
    return former_origins


@pytest.mark.bug("L613", xfail=True)
@pytest.mark.bug("L613", "--replaced", xfail=True)
def test_command_confirms_at_other_cluster():
    with ConsensusCluster(3) as cluster:
        publish_package(cluster, b"old")
        run_checked(cluster, "bootstrap")
        other_origins = replace_site(cluster) if "--replaced" in ARGUMENTS else start_test_cluster(cluster)
        require_condition(wait_until(lambda: set(count_responses(cluster)) == {b"old"}, 60), "the site does not serve")
        for origin in other_origins if IS_CONTROL else ():
            cluster.kill_node(origin)
        address, config = cluster.origins[2]["link_address"], Path(cluster.admin_config)
        port = start_link(int(address.rsplit(":", 1)[1]), one_way_delay=0.05)
        config.write_text(config.read_text().replace(address, f"127.0.0.1:{port}"))
        for index in range(6):
            content = b"version %d" % index
            write_files(cluster.directory / "source", {"package": content})
            result = run_logged(cluster, "publish", cluster.directory / "source")
            responses = count_responses(cluster, count=6)
            assert result.returncode != 0 or set(responses) <= {content, None}, (
                f"the edge serves {dict(responses)} after: {result.output}"
            )

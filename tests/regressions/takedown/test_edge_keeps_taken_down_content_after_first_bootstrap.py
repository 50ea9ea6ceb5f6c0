"""PUB-15: edges keep taken-down content after `bootstrap --first --replace-site`.

`bootstrap` without `--first` on a new site prints: "empty the origins' data directories and run `splitkey bootstrap
--first --replace-site`". After that step the running edges follow the new cluster, but they ignore its takedowns for an
hour, and the content stays on their disks.

The control passes `--first` to the earlier `bootstrap` too.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, create_content
from regressions.support.commands import erase_origins, run_checked, run_logged
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import is_on_disk
from regressions.support.waiting import wait_until

POLL_INTERVAL = 5


def bootstrap_site(cluster, *arguments):
    erase_origins(cluster)
    cluster.start_node(cluster.origins[0])
    require_condition(run_logged(cluster, "bootstrap", "--replace-site", *arguments).returncode == 0, "bootstrap")
    cluster.wait_until_ready(cluster.edges[0])


@pytest.mark.bug("B614", xfail=True)
def test_edge_keeps_taken_down_content_after_first_bootstrap():
    content = create_content("secret", 500 * KIB)
    with ConsensusCluster() as cluster:
        edge = cluster.edges[0]
        bootstrap_site(cluster, *(["--first"] if IS_CONTROL else []))
        time.sleep(POLL_INTERVAL + 2)
        bootstrap_site(cluster, "--first")

        cluster.publish_files({"secret": content})
        for _ in range(3):
            require_condition(cluster.fetch_until_answered("/secret", 30)[1] == content, "the edge serves /secret")
        require_condition(wait_until(lambda: is_on_disk(edge, content), 20), "the edge has stored /secret")
        run_checked(cluster, "takedown", "/secret")
        assert wait_until(lambda: not is_on_disk(edge, content), 25, 0.5), "the edge has the content after 25 s"

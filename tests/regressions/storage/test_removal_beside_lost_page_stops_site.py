"""CAT-3, AVL-7: with one catalog page lost on every origin, removing other, readable files stops the whole site.

Trigger: the page's 20 or so paths give 503, and all others are served. `remove` names only served files near that page.
Expected: it succeeds or fails, and the other paths are still served. Got: exit 4, and every path is refused, also after
a restart. --control removes as many files of another directory.
"""

import time

import pytest

from regressions.storage.test_catalog_on_disk import DAMAGED_PATH, FILES, PATHS, damage_page, publish_catalog
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.commands import run_logged
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import fetch_responses


def restart_origins(cluster, damages_page):
    for origin in cluster.origins:
        cluster.kill_node(origin)
    for origin in cluster.origins:
        if damages_page:
            damage_page(origin)
        cluster.start_node(origin)


@pytest.mark.bug("L612", xfail=True)
def test_removal_beside_lost_page_stops_site():
    with ConsensusCluster(3) as cluster:
        publish_catalog(cluster)
        time.sleep(4)
        restart_origins(cluster, damages_page=True)
        require_condition(cluster.fetch_until_answered(f"/{PATHS[0]}", 20)[0] == 200, "the site does not serve")
        index = PATHS.index(DAMAGED_PATH) + IS_CONTROL
        paths = [f"/{path}" for path in PATHS[index - 800 : index + 800 : 4]]
        responses = fetch_responses(cluster, paths)
        served_paths = [path for path, (status, _) in zip(paths, responses, strict=True) if status == 200]
        log_line(len(served_paths), "of", len(paths), "paths are served")
        result = run_logged(cluster, "remove", *served_paths, "--timeout=3s")
        if cluster.fetch_until_answered(f"/{PATHS[0]}", 5)[0] != 200:
            restart_origins(cluster, damages_page=False)
        status, body, _ = cluster.fetch_until_answered(f"/{PATHS[0]}", 15)
        assert (status, body) == (200, FILES[PATHS[0]]), (
            f"exit code {result.returncode}; {cluster.run_command('status').output[:500]}"
        )

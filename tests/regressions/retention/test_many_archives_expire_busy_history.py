"""PUB-18: a busy archive loses the history of its last `minimum_retention`.

Trigger: the site has more archives than `max_generations`. With --thinned, one archive has more publishes than that.
Expected: the archive can be rolled back to its first generation, and `history` says if it is thinned.
Got: "not retained", seconds after that generation. --control leaves `max_generations` at its default.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import get_generation, get_history, run_checked
from regressions.support.http_client import get_response
from regressions.support.waiting import wait_until

MAX_GENERATIONS = 20


@pytest.mark.bug("L92")
@pytest.mark.bug("L92", "--thinned")
def test_many_archives_expire_busy_history():
    is_thinned = "--thinned" in ARGUMENTS
    with Cluster(origin_settings=[] if IS_CONTROL else [f"publishing.max_generations={MAX_GENERATIONS}"]) as cluster:
        for index in range(0 if is_thinned else MAX_GENERATIONS + 2):
            cluster.publish_files({"index": b"quiet"}, "--prefix", f"/quiet-{index}")
        cluster.publish_files({"index": b"good"}, "--prefix", "/busy")
        target = get_generation(cluster)
        for index in range(2 * MAX_GENERATIONS if is_thinned else 7):
            cluster.publish_files({"index": b"%d" % index}, "--prefix", "/busy")
        # The leader applies the limit in the same pass that removes this path.
        cluster.publish_files({"kept": b"1", "expiring": b"1"}, "--prefix", "/marker")
        cluster.publish_files({"kept": b"1"}, "--prefix", "/marker", "--delete-after", "1s")
        has_expired = lambda: get_response(cluster, "/marker/expiring")[0] == 404
        require_condition(wait_until(has_expired, 30), "the leader removes no path")
        thinned_archives = list(get_history(cluster).get("thinned_before", {}))
        text = run_checked(cluster, "history").stdout
        result = cluster.run_command("rollback", target, "--prefix", "/busy")
        assert result.returncode == 0, result.output
        assert get_response(cluster, "/busy/index")[2] == b"good"
        assert thinned_archives == (["/busy"] if is_thinned and not IS_CONTROL else [])
        assert ("Thinned by age" in text) == bool(thinned_archives)

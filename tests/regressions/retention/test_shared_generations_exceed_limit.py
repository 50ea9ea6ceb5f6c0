"""PUB-18: generations that several archives share have no site-wide bound.

Trigger: one job changes 40 archives with each publish, so each of them lists every generation.
Expected: once the site has the versions of 32 full archives, each is thinned below `max_generations`.
Got: every archive keeps `max_generations` versions. --control changes 10 archives, which fit.
"""

import json

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until

MAX_GENERATIONS = 24
ARCHIVE_COUNT = 10 if IS_CONTROL else 40


@pytest.mark.bug("B131")
def test_shared_generations_exceed_limit():
    settings = [f"publishing.max_generations={MAX_GENERATIONS}", "publishing.retained_generations=2"]
    with Cluster(origin_settings=settings) as cluster:
        for index in range(ARCHIVE_COUNT):
            cluster.publish_files({"index": b"first"}, "--prefix", f"/archive-{index}")
        for version in range(MAX_GENERATIONS - 1):
            cluster.publish_files({f"archive-{index}/index": b"%d" % version for index in range(ARCHIVE_COUNT)})

        def count_versions():
            archives = json.loads(run_checked(cluster, "archives", "--json").stdout)["archives"]
            return sum(len(archive["generations"]) for archive in archives)

        assert wait_until(lambda: count_versions() <= 32 * MAX_GENERATIONS, 30), count_versions()

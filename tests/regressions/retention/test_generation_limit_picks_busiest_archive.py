"""PUB-18: each archive keeps its newest 16 generations; past `max_generations`, the archive with most loses its oldest.

/pub/nightly is published once at its own prefix, and afterwards by a job at /pub. One `remove` withdraws a file from it and
from /debian, which then gets a bad publish. The job reaches `max_generations`. The `remove` and all the job's generations count
for /pub/nightly, which has the fewest commands, so /debian's second newest generation expires.
`--control` first publishes /pub/nightly at /pub too.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked


@pytest.mark.bug("L56")
def test_generation_limit_picks_busiest_archive():
    with Cluster(origin_settings=["publishing.max_generations=40"]) as cluster:
        cluster.publish_files({"index": b"good", "withdrawn": b"withdrawn"}, "--prefix", "/debian")
        prefix, directory = ("/pub", "nightly/") if IS_CONTROL else ("/pub/nightly", "")
        cluster.publish_files(
            {f"{directory}index": b"first", f"{directory}withdrawn": b"withdrawn"}, "--prefix", prefix
        )
        generation = run_checked(cluster, "remove", "/debian/withdrawn", "/pub/nightly/withdrawn").stdout.split()[1]
        cluster.publish_files({"index": b"bad"}, "--prefix", "/debian")
        for index in range(42):
            cluster.publish_files({"nightly/index": b"%d" % index}, "--prefix", "/pub")
        time.sleep(4)
        print(*run_checked(cluster, "history").stdout.splitlines()[-6:], sep="\n")
        result = cluster.run_command("rollback", generation, "--prefix", "/debian")
    assert result.returncode == 0, f"`rollback {generation} --prefix /debian`: {result.output}"

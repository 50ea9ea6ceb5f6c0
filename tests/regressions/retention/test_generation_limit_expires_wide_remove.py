"""PUB-18: each archive keeps its newest 16 generations; past `max_generations`, the archive with most loses its oldest.

One `remove` withdraws a file from /debian and /ubuntu, and /debian then gets a bad publish. Publishes of the archive at `/`,
which change neither, reach `max_generations`. The generation of the `remove` is counted for `/` and expires, although it is the second
newest of /debian. The only target left for a rollback has the removed file. `--control` runs one `remove` for each archive.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked


@pytest.mark.bug("L50")
def test_generation_limit_expires_wide_remove():
    with Cluster(origin_settings=["publishing.max_generations=40"]) as cluster:
        for prefix in ("/debian", "/ubuntu"):
            cluster.publish_files({"index": b"good", "withdrawn": b"withdrawn"}, "--prefix", prefix)
        paths = ["/ubuntu/withdrawn", "/debian/withdrawn"]
        for arguments in [[path] for path in paths] if IS_CONTROL else [paths]:
            generation = run_checked(cluster, "remove", *arguments).stdout.split()[1]
        cluster.publish_files({"index": b"bad"}, "--prefix", "/debian")
        for index in range(42):
            cluster.publish_files({"status.html": b"%d" % index})
        time.sleep(4)
        print(*run_checked(cluster, "history").stdout.splitlines()[-6:], sep="\n")
        result = cluster.run_command("rollback", generation, "--prefix", "/debian")
    assert result.returncode == 0, f"`rollback {generation} --prefix /debian`: {result.output}"

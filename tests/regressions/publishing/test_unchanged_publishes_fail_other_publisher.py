"""PUB-24, PUB-4: one publisher's unchanged publishes make another archive's `publish --if-generation` exit 3.

Trigger: more than `max_generations` publishes without changes at /debian, which no quota limits. `max_generations=10`
only shortens the run.
Expected: the publish at /fedora commits, because nothing on the site has changed.
Got: exit 3, because a later generation has expired.

--control makes 3 unchanged publishes instead of 13.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked


@pytest.mark.bug("L16")
def test_unchanged_publishes_fail_other_publisher():
    with Cluster(origin_settings=("publishing.max_generations=10", "publishing.audit_interval=1s")) as cluster:
        source = cluster.directory / "source"
        write_files(source, {"index": b"1"})
        run_checked(cluster, "publish", source, "--prefix", "/debian")
        generation = run_checked(cluster, "publish", source, "--prefix", "/fedora").stdout.split()[1]
        for _ in range(3 if IS_CONTROL else 13):
            run_checked(cluster, "publish", source, "--prefix", "/debian")
        time.sleep(5)
        write_files(source, {"index": b"22"})
        result = cluster.run_command("publish", source, "--prefix", "/fedora", "--if-generation", generation)
        log_line(cluster.run_command("history").output)
    assert result.returncode == 0, f"exit {result.returncode}: {result.output}"

"""PUB-18: each archive keeps its newest 16 generations; past `max_generations`, the archive with most loses its oldest.

Trigger: ten directories are each published once at their own prefix. /debian has 8 generations. A job at / then makes 40,
each of which changes /index and one of those directories. They count for the directories and not for /, so /debian is the
largest archive and loses its oldest. `--control` first publishes the directories at / too.
`--shared` checks /project-0 instead. It has only 5 generations, but shares one with the oldest of the job at /.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked

IS_SHARED = "--shared" in ARGUMENTS
ARCHIVE = "/project-0" if IS_SHARED else "/debian"


@pytest.mark.bug("L58")
@pytest.mark.bug("L58", "--shared")
def test_generation_limit_spreads_root_job():
    with Cluster(origin_settings=["publishing.max_generations=50"]) as cluster:
        for index in range(10):
            prefix, path = ("/", f"project-{index}/file") if IS_CONTROL else (f"/project-{index}", "file")
            cluster.publish_files({path: b"first"}, "--prefix", prefix)
        for index in range(8):
            cluster.publish_files({"index": b"%d" % index}, "--prefix", "/debian")
            if index == 0:
                generation = run_checked(cluster, "history").stdout.splitlines()[-1].split()[0]
        for index in range(40):
            cluster.publish_files({"index": b"%d" % index, f"project-{index % 10}/file": b"%d" % index})
            if index == 0 and IS_SHARED:
                generation = run_checked(cluster, "history").stdout.splitlines()[-1].split()[0]
        time.sleep(4)
        result = cluster.run_command("rollback", generation, "--prefix", ARCHIVE)
    assert result.returncode == 0, f"`rollback {generation} --prefix {ARCHIVE}`: {result.output}"

"""PUB-18: each archive keeps its newest 16 generations, whatever their age.

16 `remove` commands each withdraw a file from /debian and /ubuntu. The last publish of /debian then expires, and the catalog forgets
that archive. After 16 publishes of /fedora, /debian has no generation left, so the last `remove` cannot be undone. `--control` runs 15.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked


@pytest.mark.bug("L51")
def test_wide_removes_end_archive():
    with Cluster(origin_settings=["publishing.minimum_retention=1s"]) as cluster:
        for prefix in ("/debian", "/ubuntu", "/fedora"):
            cluster.publish_files({str(index): b"package" for index in range(40)}, "--prefix", prefix)
        generations = [
            run_checked(cluster, "remove", f"/debian/{index}", f"/ubuntu/{index}").stdout.split()[1]
            for index in range(15 if IS_CONTROL else 16)
        ]
        time.sleep(4)
        for index in range(16):
            cluster.publish_files({"index": b"%d" % index}, "--prefix", "/fedora")
        time.sleep(4)
        result = cluster.run_command("rollback", generations[-2], "--prefix", "/debian")
    assert result.returncode == 0, f"`rollback {generations[-2]} --prefix /debian`: {result.output}"

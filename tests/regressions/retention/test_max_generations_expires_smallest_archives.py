"""PUB-18: past 1,000 generations, archives with 2 generations lose one while an archive with 420 keeps all.

Trigger: 300 archives /pub/N are published twice each, and /debian 420 times, all within minutes.
Expected: "past 1,000 in all, the archive with most loses its oldest", which is /debian.
Got: the count is by directory, so archives below /pub lose their only earlier generation, and their rollback fails.

--control publishes the small archives at /pub-N. All settings are defaults.
"""

import collections
import re
import time

import pytest

from regressions.support.case import IS_CONTROL


@pytest.mark.manual
def test_max_generations_expires_smallest_archives(cluster):
    stem = "/pub-" if IS_CONTROL else "/pub/"
    for index in range(300):
        for version in (1, 2):
            cluster.publish_files({"index": b"%d version %d" % (index, version)}, "--prefix", f"{stem}{index}")
    for version in range(420):
        cluster.publish_files({"Release": b"%d" % version}, "--prefix", "/debian")
    time.sleep(2)
    counts = collections.Counter(re.findall(r" at (/\S+)", cluster.run_command("history").output))
    result = cluster.run_command("rollback", 2, "--prefix", f"{stem}0")
    reduced_count = sum(counts[f"{stem}{index}"] < 2 for index in range(300))
    assert result.returncode == 0, (
        f"/debian keeps {counts['/debian']} of 420 generations; {reduced_count} small archives have lost one; the rollback of {stem}0 exits {result.returncode}"
    )

"""PUB-18: an archive whose newest 16 generations are not publishes loses all of them to another archive's publishes.

Trigger: /a is published, 16 of its files are removed one at a time, and /b is published 17 times. `minimum_retention` is 0 s,
which stands for the passing of 48 h; `retained_generations` is the default, 16.
Expected: /a keeps its newest 16 generations, so the last removal can be rolled back.
Got: once the publish of /a has expired, /a no longer counts as an archive. The rollback fails, and the content is deleted.

--control removes 14 files.
"""

import re
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.disks import get_blob_path


@pytest.mark.bug("L20")
def test_archive_is_forgotten_after_sixteen_removals():
    with Cluster(origin_settings=("publishing.minimum_retention=0s", "publishing.audit_interval=2s")) as cluster:
        cluster.publish_files({str(index): b"package %d\n" % index for index in range(30)}, "--prefix", "/a")
        for index in range(14 if IS_CONTROL else 16):
            generation = int(re.search(r"generation (\d+)", cluster.run_command("remove", f"/a/{index}").output)[1])
        time.sleep(2)
        for version in range(17):
            cluster.publish_files({"index": b"%d" % version}, "--prefix", "/b")
        time.sleep(6)
        is_stored = get_blob_path(cluster.origins[0], b"package %d\n" % index).exists()
        result = cluster.run_command("rollback", generation - 1, "--prefix", "/a")
        assert result.returncode == 0, (
            f"the rollback of /a's last change exits {result.returncode}; its content is stored: {is_stored}"
        )

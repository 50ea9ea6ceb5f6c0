"""PUB-18: publishes of an enclosing archive expire the generations of an archive inside it.

Trigger: /debian has 3 generations. Then the site's front page is published 17 times at `/`, with `--exclude /debian`.
`minimum_retention` is 0 s, which stands for the passing of 48 h; `retained_generations` is the default, 16.
Expected: /debian keeps its newest 16 generations, whatever their age, so `rollback --prefix /debian` to the second newest works.
Got: all generations of /debian expire, the rollback fails, and an audit deletes the earlier content.

--control publishes the front page at /www.
"""

import re
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.disks import get_blob_path
from regressions.support.http_client import fetch_responses


@pytest.mark.bug("L20")
def test_enclosing_archive_expires_inner_history():
    with Cluster(origin_settings=("publishing.minimum_retention=0s", "publishing.audit_interval=2s")) as cluster:
        generations = [
            int(
                re.search(
                    r"generation (\d+)",
                    cluster.publish_files({"Release": b"release %d\n" % index}, "--prefix", "/debian").output,
                )[1]
            )
            for index in range(3)
        ]
        for index in range(17):
            cluster.publish_files(
                {"index.html": b"front page %d\n" % index},
                "--prefix",
                "/www" if IS_CONTROL else "/",
                "--exclude",
                "/debian",
            )
        time.sleep(6)
        print(cluster.run_command("history").output)
        is_stored = get_blob_path(cluster.origins[0], b"release 1\n").exists()
        result = cluster.run_command("rollback", generations[1], "--prefix", "/debian")
        response = fetch_responses(cluster, ["/debian/Release"])[0]
        assert response == (200, b"release 1\n"), (
            f"rollback to the second newest generation of /debian: exit {result.returncode}, {result.output!r}; its content is stored: {is_stored}"
        )

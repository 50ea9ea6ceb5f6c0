"""PUB-6: a well-known secret is withdrawn at once, even if it is excluded.

Trigger: /pub/docs is published once at its own prefix. Only the job at /pub changes it afterwards, until that first
generation has expired. The job publishes docs/.env with `--include-secret`, and then runs with `--exclude .env` instead.
Expected, as before L57's fix: 404. Got: 200, because the catalog still records /pub/docs as another job's archive.
`--rollback` instead expects `rollback` without `--prefix` to undo the job's last publish (PUB-13).
`--control` makes the first publish at /pub too.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path


@pytest.mark.bug("X46")
def test_former_archive_keeps_secret():
    with Cluster(origin_settings=["publishing.minimum_retention=1s"]) as cluster:
        prefix, directory = ("/pub", "docs/") if IS_CONTROL else ("/pub/docs", "")
        cluster.publish_files({f"{directory}index": b"first"}, "--prefix", prefix)
        for index in range(24):
            files = {"index": b"%d" % index, "docs/index": b"%d" % index}
            cluster.publish_files(files, "--prefix", "/pub")
        time.sleep(5)
        if "--rollback" in ARGUMENTS:
            generation = run_checked(cluster, "history").stdout.splitlines()[-2].split()[0]
            result = cluster.run_command("rollback", generation)
            has_passed, message = result.returncode == 0, f"`rollback {generation}`: {result.output}"
        else:
            files["docs/.env"] = b"TOKEN=example"
            cluster.publish_files(files, "--prefix", "/pub", "--include-secret", ".env")
            earlier_status = fetch_path(cluster, "/pub/docs/.env")[0]
            cluster.publish_files(files, "--prefix", "/pub", "--exclude", ".env")
            statuses = [earlier_status, fetch_path(cluster, "/pub/docs/.env")[0]]
            has_passed, message = statuses == [200, 404], f"statuses before and after the exclusion: {statuses}"
    assert has_passed, message

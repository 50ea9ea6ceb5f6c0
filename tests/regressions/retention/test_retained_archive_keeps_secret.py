"""PUB-6 (X46): a well-known secret is withdrawn at once, even if it is excluded.

Trigger: /pub/docs is published once at its own prefix. Afterwards only the job at /pub changes it, in every third run, until
that first generation has expired. The job publishes docs/.env with `--include-secret`, and then runs with `--exclude .env`.
Expected, as in release 0.3.0: 404. Got: 200, because the job's own generations are retained for /pub/docs, which therefore
counts as another job's archive. `--control` changes /pub/docs in every run, as X46's case does.
`--directory` excludes /docs instead of the secret.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path


@pytest.mark.bug("X48")
@pytest.mark.bug("X48", "--directory")
def test_retained_archive_keeps_secret():
    with Cluster(origin_settings=["publishing.minimum_retention=1s"]) as cluster:
        cluster.publish_files({"index": b"first"}, "--prefix", "/pub/docs")
        for index in range(60):
            files = {"index": b"%d" % index, "docs/index": b"%d" % (index if IS_CONTROL else index // 3)}
            cluster.publish_files(files, "--prefix", "/pub")
        deadline = time.monotonic() + 40
        while " at /pub/docs" in run_checked(cluster, "history").stdout:
            require_condition(time.monotonic() < deadline, "the publish at /pub/docs has not expired after 40 s")
            time.sleep(0.5)
        files["docs/.env"] = b"TOKEN=example"
        cluster.publish_files(files, "--prefix", "/pub", "--include-secret", ".env")
        earlier_status = fetch_path(cluster, "/pub/docs/.env")[0]
        cluster.publish_files(files, "--prefix", "/pub", "--exclude", "/docs" if "--directory" in ARGUMENTS else ".env")
        statuses = [earlier_status, fetch_path(cluster, "/pub/docs/.env")[0]]
    assert statuses == [200, 404], f"statuses before and after the exclusion: {statuses}"

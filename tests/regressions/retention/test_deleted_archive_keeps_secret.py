"""PUB-6 (X48): a well-known secret is withdrawn at once, even if it is excluded.

Trigger: /pub/docs is published once at its own prefix. The job at /pub then publishes it, with docs/.env, and later runs with
`--delete --exclude .env` from a source without docs.
Expected, as in release 0.3.0: 404. Got: the job deletes docs/index, but spares docs/.env as another job's.
--nested keeps docs in the source, with its only other file in the former archive /pub/docs/v1.
--control leaves out the publishes below /pub.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.http_client import fetch_path

IS_NESTED = "--nested" in ARGUMENTS


@pytest.mark.bug("X49")
@pytest.mark.bug("X49", "--nested")
def test_deleted_archive_keeps_secret(cluster):
    index_path = "v1/index" if IS_NESTED else "index"
    if not IS_CONTROL:
        cluster.publish_files({index_path: b"first"}, "--prefix", "/pub/docs")
        if IS_NESTED:
            cluster.publish_files({"index": b"second"}, "--prefix", "/pub/docs/v1")
    files = {"index": b"site", f"docs/{index_path}": b"third", "docs/.env": b"TOKEN=example"}
    cluster.publish_files(files, "--prefix", "/pub", "--include-secret", ".env")
    earlier_status = fetch_path(cluster, "/pub/docs/.env")[0]
    cluster.publish_files(
        files if IS_NESTED else {"index": b"site"}, "--prefix", "/pub", "--delete", "--exclude", ".env"
    )
    statuses = [earlier_status, fetch_path(cluster, "/pub/docs/.env")[0]]
    assert statuses == [200, 404], f"statuses before and after the exclusion: {statuses}"

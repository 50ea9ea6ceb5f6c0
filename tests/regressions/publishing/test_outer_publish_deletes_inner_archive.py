"""ARC-1, PUB-1: the job of the deployment guide deletes every archive that another job publishes.

deployment.md has a job run `publish /srv/mirror --delete-after 2d` at `/`. credentials.md and publishing.md add jobs
with a prefix and a credential of their own. `rollback` refuses to touch such an inner archive, but `publish` does not.
Expected: the inner archive stays, or the outer publish fails or names it. Got: exit code 0 with no warning, then 404.
--control gives the outer job `--exclude /docs`.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import write_files
from regressions.support.commands import enroll_publisher, run_checked
from regressions.support.http_client import get_response_status

DELETE_AFTER_SECONDS = 2


@pytest.mark.bug("L618")
def test_outer_publish_deletes_inner_archive(cluster):
    mirror, documents = cluster.directory / "mirror", cluster.directory / "documents"
    write_files(mirror, {f"debian/package-{index}.deb": b"%d" % index for index in range(600)} | {"hello.txt": b"a"})
    write_files(documents, {f"page-{index}.html": b"page %d" % index for index in range(200, 250)})
    mirror_config, documents_config = (
        enroll_publisher(cluster, "mirror", "/"),
        enroll_publisher(cluster, "docs", "/docs"),
    )
    options = ("--delete-after", f"{DELETE_AFTER_SECONDS}s", *("--exclude", "/docs") * IS_CONTROL)
    run_checked(cluster, "publish", mirror, *options, config=mirror_config)
    run_checked(cluster, "publish", documents, "--prefix", "/docs", config=documents_config)
    result = cluster.run_command("publish", mirror, *options, config=mirror_config)
    log_line(result.output)
    time.sleep(DELETE_AFTER_SECONDS + 5)
    status = get_response_status(cluster, "/docs/page-200.html")
    assert status == 200 or "/docs" in result.output, f"status {status}; the outer publish printed: {result.output}"

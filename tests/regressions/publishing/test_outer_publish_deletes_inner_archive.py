"""ARC-1, PUB-1: the job of the deployment guide deletes every archive that another job publishes.

deployment.md has a job run `publish /srv/mirror --delete-after 2d` at `/`. credentials.md and publishing.md add jobs
with a prefix and a credential of their own. `rollback` refuses to touch such an inner archive, but `publish` does not.
Expected: the inner archive stays. Got: exit code 0 with no warning, then 404.
--control gives the outer job `--exclude /docs`.
"""

import shutil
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
    assert (result.returncode, status) == (0, 200), f"status {status}; the outer publish printed: {result.output}"


@pytest.mark.bug("L618", "--overlap")
def test_inner_archive_stays_whatever_the_outer_source_has_there(cluster, tmp_path):
    mirror, removals = tmp_path / "mirror", tmp_path / "removals"
    write_files(mirror, {"hello.txt": b"a", "pub/docs/README": b"readme"})
    run_checked(cluster, "publish", mirror)
    cluster.publish_files(
        {"page": b"page", "old": b"old", ".htaccess": b"x"}, "--prefix=/pub/docs", "--include-secret=*"
    )

    def check_publish(expected_exit_code, *options):
        result = cluster.run_command("publish", mirror, "--max-delete=100", *(options or ["--delete"]))
        status = get_response_status(cluster, "/pub/docs/page")
        assert (result.returncode, status) == (expected_exit_code, 200), result.output

    check_publish(0)
    assert get_response_status(cluster, "/pub/docs/.htaccess") == 200
    write_files(mirror, {"pub/docs/README": b"changed"})
    check_publish(1)
    # Without a deletion, the write succeeds and becomes the archive's last publish.
    check_publish(0, "--checksum")
    check_publish(0)
    (mirror / "pub").chmod(0o700)
    check_publish(0)
    shutil.rmtree(mirror / "pub")
    check_publish(0)
    removals.write_text("pub\npub/docs/old\n")
    check_publish(0, "--remove-from", removals)
    assert get_response_status(cluster, "/pub/docs/old") == 404
    write_files(mirror, {"pub": b"file"})
    check_publish(1)
    run_checked(cluster, "archives remove", "/pub/docs")
    run_checked(cluster, "publish", mirror, "--delete", "--max-delete=100")
    assert get_response_status(cluster, "/pub/docs/page") == 404


def test_publish_of_a_subdirectory_leaves_its_archive_to_the_outer_job(cluster, tmp_path):
    write_files(tmp_path, {"hello.txt": b"a", "debian/kept": b"kept", "debian/old": b"old"})
    run_checked(cluster, "publish", tmp_path / "debian", "--prefix=/debian")
    (tmp_path / "debian/old").unlink()
    run_checked(cluster, "publish", tmp_path, "--delete")
    assert get_response_status(cluster, "/debian/old") == 404

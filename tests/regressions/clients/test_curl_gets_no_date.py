"""HTTP-4: to keep curl from discarding a new version, the origin omits the date, also for a current copy."""

import os

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.programs import run_text_program

MODIFICATION_TIME = 1_600_000_000


def publish_old_file(cluster):
    write_files(cluster.directory, {"source/file": b"content"})
    os.utime(cluster.directory / "source/file", (MODIFICATION_TIME, MODIFICATION_TIME))
    assert cluster.run_command("publish", cluster.directory / "source").returncode == 0


def download_file(cluster, *options):
    """Returns the length of the received body."""
    command = ["curl", "-sO", "--noproxy", "*", "--cacert", cluster.ca_certificate, "-w", "%{size_download}", *options]
    url = f"https://localhost:{cluster.edges[0]['port']}/file"
    return int(run_text_program(*command, url, cwd=cluster.directory, check=True).stdout)


@pytest.mark.bug("B800", xfail=True)
def test_current_copy_without_remote_time_is_not_downloaded(deployed_cluster):
    """Trigger: `curl -z` without `-R` dates its copy by the download. --control adds `-R`."""
    publish_old_file(deployed_cluster)
    options = ["-R"] * IS_CONTROL
    download_file(deployed_cluster, *options)
    assert download_file(deployed_cluster, *options, "-z", "file") == 0


@pytest.mark.bug("W70", xfail=True)
def test_current_copy_with_outdated_tag_keeps_remote_time(deployed_cluster):
    """Trigger: `curl -R -z --etag-compare` has a current copy, and an outdated saved tag. In --control the tag is current."""
    publish_old_file(deployed_cluster)
    download_file(deployed_cluster, "-R", "--etag-save", "tag")
    if not IS_CONTROL:
        write_files(deployed_cluster.directory, {"tag": b'"outdated"\n'})
    download_file(deployed_cluster, "-R", "-z", "file", "--etag-compare", "tag", "--etag-save", "tag")
    assert (deployed_cluster.directory / "file").stat().st_mtime == MODIFICATION_TIME

"""ARC-1: an outer job deletes another job's archive if its directory has a file there, and the history seems to agree.

Trigger: in L901, `remove` commands have pushed the inner job's last publish out of the archive's history. In L902, the
inner job runs on another host, under its own credential, and its directory has the same path. In L904, the two
hosts also share a credential.
Expected: the inner archive stays. Got: exit code 0 without a warning, then 404.
--control leaves out the `remove` commands, or gives the inner directory another path.
"""

import shutil
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import DeployedCluster, write_files
from regressions.support.commands import enroll_publisher, run_checked
from regressions.support.http_client import get_response_status
from regressions.support.waiting import wait_until

SETTINGS = ["publishing.minimum_retention=1s", "publishing.audit_interval=200ms"]
README = {"README": b"readme"}


@pytest.mark.bug("L901")
def test_outer_publish_deletes_archive_after_its_history_has_expired(tmp_path):
    with DeployedCluster(origin_settings=SETTINGS) as cluster:
        mirror, documents = tmp_path / "mirror", tmp_path / "documents"
        write_files(mirror, {"hello.txt": b"a"} | {f"debian/{index}": b"x" for index in range(50)})
        write_files(mirror / "docs", README)
        write_files(documents, README | {"page": b"page", "other": b"other"} | {f"old-{n}": b"x" for n in range(20)})
        run_checked(cluster, "publish", mirror)
        run_checked(cluster, "publish", documents, "--prefix=/docs")
        for index in range(20):
            (documents / f"old-{index}").unlink()
            if not IS_CONTROL:
                run_checked(cluster, "remove", f"/docs/old-{index}")
        if not IS_CONTROL:
            is_expired = wait_until(lambda: str(documents) not in run_checked(cluster, "history").stdout, 60)
            require_condition(is_expired, "the inner publish is still in the history")
        result = cluster.run_command("publish", mirror, "--delete", "--max-delete=100")
        log_line(result.output)
        assert get_response_status(cluster, "/docs/page") == 200


@pytest.mark.bug("L902")
@pytest.mark.bug("L904", "--shared-credential")
def test_outer_publish_deletes_archive_of_another_host(deployed_cluster, tmp_path):
    cluster, mirror = deployed_cluster, tmp_path / "mirror"
    write_files(mirror, {"hello.txt": b"a", "docs/README": b"readme"} | {f"debian/{n}": b"x" for n in range(50)})
    run_checked(cluster, "publish", mirror)
    config = None if "--shared-credential" in ARGUMENTS else enroll_publisher(cluster, "docs", "/docs")
    # The time of a publish is in whole seconds.
    time.sleep(2)
    # The other host's file system, at the same path.
    mirror.rename(tmp_path / "outer-host")
    documents = tmp_path / "documents" if IS_CONTROL else mirror / "docs"
    write_files(documents, README | {"page": b"page"})
    run_checked(cluster, "publish", documents, "--prefix=/docs", config=config)
    shutil.rmtree(mirror, ignore_errors=True)
    (tmp_path / "outer-host").rename(mirror)
    log_line(cluster.run_command("publish", mirror, "--delete").output)
    assert get_response_status(cluster, "/docs/page") == 200


@pytest.mark.bug("L902", "--import")
def test_import_under_another_credential_leaves_its_archive_to_the_outer_job(deployed_cluster, tmp_path):
    write_files(tmp_path, dict.fromkeys(["hello.txt", "debian/index", "debian/pool/kept", "debian/pool/old"], b"1"))
    config = enroll_publisher(deployed_cluster, "import", "/")
    time.sleep(2)
    run_checked(deployed_cluster, "publish", tmp_path / "debian", "--prefix=/debian", config=config)
    (tmp_path / "debian/pool/old").unlink()
    write_files(tmp_path, {"debian/index": b"22"})
    run_checked(deployed_cluster, "publish", tmp_path, "--delete")
    assert get_response_status(deployed_cluster, "/debian/pool/old") == 404


@pytest.mark.bug("L904", "--import")
def test_deletion_before_a_publish_of_one_part_leaves_it_to_the_outer_job(deployed_cluster, tmp_path):
    write_files(tmp_path, dict.fromkeys(["hello.txt", "debian/index", "debian/pool/kept", "debian/pool/old"], b"1"))
    run_checked(deployed_cluster, "publish", tmp_path / "debian", "--prefix=/debian")
    (tmp_path / "debian/pool/old").unlink()
    time.sleep(2)
    for content, arguments in [(b"22", [tmp_path / "debian", "--prefix=/debian"]), (b"333", [tmp_path, "--delete"])]:
        write_files(tmp_path, {"debian/index": content})
        run_checked(deployed_cluster, "publish", *arguments)
    assert get_response_status(deployed_cluster, "/debian/pool/old") == 404


@pytest.mark.bug("L1280", xfail=True)
def test_outer_publish_deletes_archive_after_its_own_directory_has_changed(deployed_cluster, tmp_path):
    """As L904, but the outer host has written its part of the directory since. --control leaves that out."""
    cluster, mirror = deployed_cluster, tmp_path / "mirror"
    write_files(mirror, {"hello.txt": b"a", "docs/README": b"readme"} | {f"debian/{n}": b"x" for n in range(50)})
    run_checked(cluster, "publish", mirror)
    time.sleep(2)
    mirror.rename(tmp_path / "outer-host")
    write_files(mirror / "docs", README | {"page": b"page"})
    run_checked(cluster, "publish", mirror / "docs", "--prefix=/docs")
    shutil.rmtree(mirror)
    (tmp_path / "outer-host").rename(mirror)
    if not IS_CONTROL:
        write_files(mirror, {"docs/NEWS": b"news"})
    log_line(cluster.run_command("publish", mirror, "--delete").output)
    assert get_response_status(cluster, "/docs/page") == 200


@pytest.mark.bug("L1450")
def test_outer_publish_deletes_archive_after_updates_without_new_paths(deployed_cluster, tmp_path):
    """As L904, but the inner job's last 17 publishes only replace a file. --control has 2 of them."""
    cluster, mirror = deployed_cluster, tmp_path / "mirror"
    write_files(mirror, {"hello.txt": b"a", "docs/README": b"readme"} | {f"debian/{n}": b"x" for n in range(50)})
    run_checked(cluster, "publish", mirror)
    time.sleep(2)
    mirror.rename(tmp_path / "outer-host")
    for index in range(3 if IS_CONTROL else 18):
        write_files(mirror / "docs", README | {"page": b"page %d" % index})
        run_checked(cluster, "publish", mirror / "docs", "--prefix=/docs")
    shutil.rmtree(mirror)
    (tmp_path / "outer-host").rename(mirror)
    log_line(cluster.run_command("publish", mirror, "--delete").output)
    assert get_response_status(cluster, "/docs/page") == 200


@pytest.mark.bug("B1451", xfail=True)
def test_earlier_directory_that_is_moved_back_counts_as_another_job(deployed_cluster, tmp_path):
    """One host undoes a publish of one part by moving the earlier directory back. --control copies it back."""
    cluster, mirror = deployed_cluster, tmp_path / "mirror"
    write_files(mirror, {"hello.txt": b"a", "docs/index": b"good", "docs/pages/good": b"good"})
    run_checked(cluster, "publish", mirror)
    time.sleep(2)
    (mirror / "docs").rename(tmp_path / "earlier")
    write_files(mirror / "docs", {"index": b"bad", "pages/good": b"good", "pages/bad": b"bad"})
    run_checked(cluster, "publish", mirror / "docs", "--prefix=/docs")
    shutil.rmtree(mirror / "docs")
    (shutil.copytree if IS_CONTROL else shutil.move)(tmp_path / "earlier", mirror / "docs")
    result = cluster.run_command("publish", mirror, "--delete")
    assert (result.returncode, get_response_status(cluster, "/docs/pages/bad")) == (0, 404), result.output

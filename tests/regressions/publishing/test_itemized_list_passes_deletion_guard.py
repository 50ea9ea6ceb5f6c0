"""PUB-10, PUB-30: the manual's `--itemized-from` recipe withdraws a whole archive after upstream has lost a mount.

Trigger: upstream's `pool` is an empty mount point for one run of `rsync --delete`. With --empty, the whole module is.
Expected: exit 1, as from the manual's full publish of the same directory. Got: exit 0 without a warning, and status 404.
--control publishes the same directory without the list.
"""

import shutil
import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until

PACKAGES = {f"pool/main/{index % 20}/package-{index}.deb": b"%d" % index for index in range(500)}


@pytest.mark.bug("L609", xfail=True)
@pytest.mark.bug("L609", "--empty", xfail=True)
def test_itemized_list_passes_deletion_guard(cluster, tmp_path):
    upstream, source, list_path = tmp_path / "upstream", tmp_path / "source", tmp_path / "changes"
    rsync = ["rsync", "-aH", "--delete", "--itemize-changes", "--no-motd", f"{upstream}/", f"{source}/"]
    write_files(upstream, {"README": b"readme", "dists/InRelease": b"index", **PACKAGES})
    subprocess.check_output(rsync)
    run_checked(cluster, "publish", source, "--prefix=/debian")

    mount_point = upstream if "--empty" in ARGUMENTS else upstream / "pool"
    shutil.rmtree(mount_point)
    mount_point.mkdir()
    list_path.write_bytes(subprocess.check_output(rsync))
    options = [] if IS_CONTROL else ["--itemized-from", list_path]
    result = run_logged(cluster, "publish", source, "--prefix=/debian", *options, "--delete-after=1s")

    def count_missing_packages():
        return sum(status == 404 for status, _ in fetch_responses(cluster, [f"/debian/{path}" for path in PACKAGES]))

    missing_count = wait_until(count_missing_packages, 8, 1)
    assert (result.returncode, missing_count) == (1, 0), f"{missing_count} packages give 404 after: {result.output}"

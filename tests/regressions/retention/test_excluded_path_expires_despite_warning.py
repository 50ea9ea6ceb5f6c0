"""PUB-9: `--exclude` does not delete matches, and warns of those that stay public.

Trigger: `publish --delete-after` omits a local file by mistake. Within the period, the administrator adds `--exclude` for it.
Expected: the file stays, or the command does not claim so. Got: "is skipped or excluded, but stays public", and it is removed at the old time.
--require-kept accepts only that the file stays.
--control has the --exclude from the start.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.http_client import get_response_status


@pytest.mark.bug("L13")
@pytest.mark.bug("L13", "--require-kept", xfail=True, strict=False)
def test_excluded_path_expires_despite_warning():
    with Cluster() as cluster:
        options, exclusion = ["--prefix", "/debian", "--delete-after", "5s"], ["--exclude", "local.iso"]
        cluster.publish_files({"index": b"index", "local.iso": b"image"}, "--prefix", "/debian")
        cluster.publish_files({"index": b"index"}, *options, *(exclusion if IS_CONTROL else []))
        warning = cluster.publish_files({"index": b"index"}, *options, *exclusion).stderr.strip()
        time.sleep(9)
        status = get_response_status(cluster, "/debian/local.iso")
        is_expiry_accepted = "--require-kept" not in ARGUMENTS and "stays public;" not in warning
        assert status == 200 or is_expiry_accepted, f"the excluded file gives {status} after {warning!r}"

"""PUB-11: later publishes do not extend the period of `--delete-after`.

A full job omits an image and does not run again. A quick job with `--exclude /iso` follows. These are the commands of
`test_excluded_path_expires_despite_warning.py`, so no build can pass both this script and that one's `--require-kept`.
Expected, and release 0.3.0: the image is removed. --control leaves out the quick job.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.http_client import get_response_status
from regressions.support.waiting import wait_until

OPTIONS = ["--prefix", "/debian", "--delete-after", "5s"]


@pytest.mark.bug("W29")
def test_excluding_publish_extends_expiry(cluster):
    cluster.publish_files({"index": b"index", "iso": b"image"}, *OPTIONS)
    cluster.publish_files({"index": b"index"}, *OPTIONS)
    if not IS_CONTROL:
        cluster.publish_files({"index": b"index"}, *OPTIONS, "--exclude", "/iso")
    is_removed = wait_until(lambda: get_response_status(cluster, "/debian/iso") == 404, 30, 0.5)
    assert is_removed, f"a path kept for 5 s is {'removed' if is_removed else 'still served after 30 s'}"

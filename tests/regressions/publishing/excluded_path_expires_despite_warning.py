"""PUB-9: `--exclude` does not delete matches, and warns of those that stay public.

Trigger: `publish --delete-after` omits a local file by mistake. Within the period, the administrator adds `--exclude` for it.
Expected: the file stays, or the command does not claim so. Got: "is skipped or excluded, but stays public", and it is removed at the old time.
--require-kept accepts only that the file stays.
--control has the --exclude from the start.
"""

import sys
import time

from harness import Cluster, report_result
from site_helpers import IS_CONTROL, get_status

with Cluster() as cluster:
    options, exclusion = ["--prefix", "/debian", "--delete-after", "5s"], ["--exclude", "local.iso"]
    cluster.publish_files({"index": b"index", "local.iso": b"image"}, "--prefix", "/debian")
    cluster.publish_files({"index": b"index"}, *options, *(exclusion if IS_CONTROL else []))
    warning = cluster.publish_files({"index": b"index"}, *options, *exclusion).stderr.strip()
    time.sleep(9)
    status = get_status(cluster, "/debian/local.iso")
    is_expiry_accepted = "--require-kept" not in sys.argv and "stays public;" not in warning
    report_result(status == 200 or is_expiry_accepted, f"the excluded file gives {status} after {warning!r}")

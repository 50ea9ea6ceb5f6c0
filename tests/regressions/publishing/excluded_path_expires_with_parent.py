"""PUB-9: `--exclude` does not delete matches.

Trigger: `publish --delete-after` omits a directory by mistake. Within the period, `--exclude` is added for a file in it.
Expected: the file stays, and its directory has no expiry time. Got: the directory keeps its time.
--control excludes the directory.
"""

import time

from harness import Cluster, report_result
from site_helpers import IS_CONTROL, get_status, run_checked

with Cluster() as cluster:
    options = ["--prefix", "/debian", "--delete-after", "10s"]
    cluster.publish_files({"index": b"index", "local/a.iso": b"image", "local/other": b"other"}, "--prefix", "/debian")
    cluster.publish_files({"index": b"index"}, *options)
    cluster.publish_files({"index": b"index"}, *options, "--exclude", "/local" if IS_CONTROL else "*.iso")
    listing = run_checked(cluster, "ls", "/debian").stdout
    time.sleep(14)
    status = get_status(cluster, "/debian/local/a.iso")
    report_result(status == 200 and "expires" not in listing, f"the excluded file gives {status} after {listing!r}")

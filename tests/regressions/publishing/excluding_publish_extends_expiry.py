"""PUB-11: later publishes do not extend the period of `--delete-after`.

A full job omits an image and does not run again. A quick job with `--exclude /iso` follows. These are the commands of
`excluded_path_expires_despite_warning.py`, so no build can pass both this script and that one's `--require-kept`.
Expected, and release 0.3.0: the image is removed. --control leaves out the quick job.
"""

from consensus_helpers import IS_CONTROL, wait_until
from harness import Cluster, report_result
from site_helpers import get_status

OPTIONS = ["--prefix", "/debian", "--delete-after", "5s"]

with Cluster() as cluster:
    cluster.publish_files({"index": b"index", "iso": b"image"}, *OPTIONS)
    cluster.publish_files({"index": b"index"}, *OPTIONS)
    if not IS_CONTROL:
        cluster.publish_files({"index": b"index"}, *OPTIONS, "--exclude", "/iso")
    is_removed = wait_until(lambda: get_status(cluster, "/debian/iso") == 404, 30, 0.5)
report_result(is_removed, f"a path kept for 5 s is {'removed' if is_removed else 'still served after 30 s'}")

"""PUB-11: a path never expires if two jobs share a prefix, because one clears the expiry time that the other sets.

Trigger: one job has `--exclude /iso`, the other `--exclude /pool`, and both have `--delete-after 5s`. They alternate.
Expected, and release 0.3.0: /iso/old.iso is removed 5 s after its omission. Got: it is served for as long as the jobs run.
--control runs only the job that omits the path.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.http_client import get_response_status

OPTIONS = ["--prefix", "/mirror", "--delete-after", "5s"]


@pytest.mark.bug("W29")
def test_excluding_publish_restarts_expiry(cluster):
    cluster.publish_files({"iso/old.iso": b"old", "pool/a.deb": b"a"}, *OPTIONS)
    start_time = time.monotonic()
    while time.monotonic() - start_time < 20:
        print(cluster.publish_files({"iso/new.iso": b"new"}, *OPTIONS, "--exclude", "/pool").stdout, end="")
        time.sleep(1)
        if not IS_CONTROL:
            print(cluster.publish_files({"pool/a.deb": b"a"}, *OPTIONS, "--exclude", "/iso").stdout, end="")
        time.sleep(1)
    status = get_response_status(cluster, "/mirror/iso/old.iso")
    assert status == 404, f"20 s after `--delete-after 5s` omitted it, the file has status {status}"

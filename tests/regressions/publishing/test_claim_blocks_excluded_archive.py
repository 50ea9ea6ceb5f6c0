"""ARC-2, ARC-3: the claim of `publish --delete` blocks a nested archive that it excludes.

Trigger: a slow `publish --prefix /pub --delete --exclude /pypi` loses twice to other publishes of /pub.
Expected: it claims only what it has compared, so publishes of /pub/pypi go on. Got: they wait for its whole attempt.
--control publishes the other archive beside /pub.
"""

import itertools
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.processes import create_distant_config

ONE_WAY_DELAY, MIN_BLOCKED_SECONDS = 0.3, 3
EXCLUDED_PREFIX = "/pypi" if IS_CONTROL else "/pub/pypi"


@pytest.mark.bug("B610")
def test_claim_blocks_excluded_archive(cluster, tmp_path):
    max_durations, is_stopped = {"/pub": 0, EXCLUDED_PREFIX: 0}, threading.Event()

    def publish_continuously(prefix):
        for version in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
            result = cluster.publish_files({"index": str(version).encode()}, "--prefix", prefix)
            max_durations[prefix] = max(max_durations[prefix], result.duration)
            time.sleep(0.1)

    for prefix in max_durations:
        cluster.publish_files({"index": b"initial"}, "--prefix", prefix)
    publishers = [threading.Thread(target=publish_continuously, args=(prefix,)) for prefix in max_durations]
    for publisher in publishers:
        publisher.start()
    try:
        write_files(tmp_path, {"index": b"full"})
        options = ["--prefix", "/pub", "--delete", "--exclude", "/pypi"]
        run_checked(cluster, "publish", tmp_path, *options, config=create_distant_config(cluster, ONE_WAY_DELAY))
    finally:
        is_stopped.set()
        for publisher in publishers:
            publisher.join()
    require_condition(max_durations["/pub"] >= MIN_BLOCKED_SECONDS, f"the publish made no claim: {max_durations}")
    assert max_durations[EXCLUDED_PREFIX] < MIN_BLOCKED_SECONDS, max_durations

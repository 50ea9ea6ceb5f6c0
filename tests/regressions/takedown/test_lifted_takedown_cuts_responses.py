"""PUB-14: after `takedown --lift`, a file that was served before answers 200 and is then cut, instead of 503.

Trigger: download a file, take it down, lift the takedown, and request it again without a new upload.
Expected: 503 until it is uploaded again.
Got: the origin still has the taken-down content in its memory cache and skips the store lookup, so each response starts, waits
5 s for a fill that no origin can serve, and ends in a reset.

--control omits the download before the takedown. All settings are defaults.
"""

import collections
import time

import blake3
import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.disks import get_blob_path
from regressions.support.http_client import fetch_responses


@pytest.mark.bug("H26")
def test_lifted_takedown_cuts_responses(cluster):
    content = create_content("file", 20 * MIB)
    cluster.publish_files({"file.bin": content})
    if not IS_CONTROL:
        require_condition(
            all(response == (200, content) for response in fetch_responses(cluster, ["/file.bin"] * 16)),
            "the file is served",
        )
    require_condition(cluster.run_command("takedown", "/file.bin").returncode == 0, "the takedown succeeds")
    time.sleep(8)
    require_condition(not get_blob_path(cluster.origins[0], content).exists(), "the blob is deleted")
    require_condition(
        cluster.run_command("takedown", "--lift", blake3.blake3(content).hexdigest()).returncode == 0,
        "the lift succeeds",
    )
    outcomes = collections.Counter()
    for _ in range(5):
        statuses = [status for status, _ in fetch_responses(cluster, ["/file.bin"] * 4)]
        log_line(statuses)
        outcomes.update(statuses)
    assert set(outcomes) == {503}, f"outcomes after the lift: {dict(outcomes)}"

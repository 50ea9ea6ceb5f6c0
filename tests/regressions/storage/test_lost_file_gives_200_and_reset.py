"""ADM-2, PUB-20: a file that the origin knows to be lost answers 200 and a reset instead of 503.

Trigger: a file is downloaded in passthrough mode, so the edge does not cache it. Its only copy is then truncated.
Expected: 503 or the whole content, once a read has found the loss.
Got: 200 and a reset on every request. The origin's workers still list the blob as present, and tag it from their memory cache.
--control omits the downloads before the loss.
"""

import collections
import os

import pytest

from regressions.support.case import IS_CONTROL, get_option, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.disks import get_blob_path
from regressions.support.http_client import create_passthrough_context, fetch_responses


def count_statuses(cluster, request_count):
    return dict(collections.Counter(status for status, _ in fetch_responses(cluster, ["/file"] * request_count)))


@pytest.mark.bug("H96")
@pytest.mark.bug("H96", "--file-size", "20000")
@pytest.mark.bug("H96", "--file-size", "200000")
def test_lost_file_gives_200_and_reset(cluster):
    content = create_content("file", get_option("--file-size", 3 * MIB))

    cluster.publish_files({"file": content})
    if not IS_CONTROL:
        split_context, cluster.tls_context = cluster.tls_context, create_passthrough_context(cluster)
        require_condition(200 in count_statuses(cluster, 24), "/file is not served")
        cluster.tls_context = split_context
    os.truncate(get_blob_path(cluster.origins[0], content), 0)
    rounds = [count_statuses(cluster, 4) for _ in range(3)]
    assert {*rounds[1], *rounds[2]} <= {200, 503}, f"outcomes of three rounds of requests: {rounds}"

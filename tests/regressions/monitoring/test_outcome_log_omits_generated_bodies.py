"""OPS-6: the outcome log reports `released_bytes` 0 for an error page that the client has received whole.

Trigger: a client requests a missing path. Redirects and digest manifests behave alike.
Expected: no client accepts more than `released_bytes`. Got: 0, with the outcome `claimed_sent`.
--control requests a file.
"""

import http.client
import json
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster

TARGET = "/hello.txt" if IS_CONTROL else "/missing"


@pytest.mark.bug("B71")
def test_outcome_log_omits_generated_bodies():
    with Cluster(origin_settings=["access_log.outcome_path=outcome.log"]) as cluster:
        connection = http.client.HTTPSConnection("localhost", cluster.edges[0]["port"], context=cluster.tls_context)
        connection.request("GET", TARGET)
        body_length = len(connection.getresponse().read())
        log_path, deadline = Path(cluster.origins[0]["config"]).with_name("outcome.log"), time.monotonic() + 30
        while not log_path.read_text().endswith("\n") and time.monotonic() < deadline:
            time.sleep(0.1)
        row = json.loads(log_path.read_text())
        assert row["released_bytes"] >= body_length, (
            f"the client accepted {body_length} bytes; released_bytes is {row['released_bytes']} ({row['outcome']})"
        )

"""P3 (known bug K12, EXC-8): a pipelined response whose first byte leaves the edge after a confirmed publish is old.

Trigger: a client pipelines a 1.9 MiB package and an index, and reads slowly. The index is replaced while the
edge has written less than the package.
Expected: the new index, a refusal or a closed connection. Got: the old index with status 200.
`--control` sends the second request after the publish. `--short` makes the package 900 KiB, which the socket's buffer
and the least window cover.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, Cluster, create_content
from regressions.support.record_client import RecordClient


@pytest.mark.bug("W16", "--short", xfail=True, strict=False)
def test_pipelined_response_is_stale():
    PACKAGE = create_content("package", (900 if "--short" in ARGUMENTS else 1900) * KIB)

    with Cluster() as cluster:
        cluster.publish_files({"/package.deb": PACKAGE, "/InRelease": b"old"})
        client = RecordClient(cluster.ca_certificate, cluster.edges[0]["port"], "ECDHE-ECDSA-AES128-SHA256", 32 * KIB)
        client.socket.sendall(
            client.seal_request("/package.deb") + (b"" if IS_CONTROL else client.seal_request("/InRelease"))
        )
        require_condition(client.read_head()[0] == 200, "/package.deb is not served")
        cluster.publish_files({"/InRelease": b"new"})
        time.sleep(3)
        sent_length = int(cluster.sum_metrics(cluster.edges[0], "edge_sent_bytes_total"))
        require_condition(0 < sent_length < len(PACKAGE), f"the edge has written {sent_length} bytes")
        if IS_CONTROL:
            client.socket.sendall(client.seal_request("/InRelease"))
        client.read_plaintext(len(PACKAGE))
        status, body = client.read_head()[0], client.read_plaintext(3)
    assert (status, body) != (200, b"old"), (
        f"3 s after the publish the edge had written {sent_length} bytes of the first response; the second has status {status} and body {body}"
    )

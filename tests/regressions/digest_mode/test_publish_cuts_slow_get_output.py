"""AVL-2: with healthy nodes, a publish cuts `splitkey get --output -` whose reader takes 2 kB/s. Takes 200 s.

The client's buffers hold over 120 s of data, so the edge times out its connection, and the resumption finds another version.
Expected: the download completes, as curl's does. Got: exit code 6. --control publishes nothing.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, MIB, create_content

BYTES_PER_SECOND, SLOW_DURATION_SECONDS = 2000, 190


@pytest.mark.bug("H111")
def test_publish_cuts_slow_get_output(cluster):
    content = create_content(1, 40 * MIB)
    cluster.publish_files({"image": content})
    command = [BINARY, "get", "--cacert", cluster.ca_certificate, "--edge", cluster.edges[0]["https_address"]]
    process = subprocess.Popen([*command, "https://localhost/image", "--output", "-"], stdout=subprocess.PIPE)
    received = bytearray(process.stdout.read(1))
    if not IS_CONTROL:
        cluster.publish_files({"image": b"new"})
    for _ in range(SLOW_DURATION_SECONDS):
        received += process.stdout.read(BYTES_PER_SECOND)
        time.sleep(1)
    received += process.stdout.read()
    exit_code = process.wait()
    assert exit_code == 0 and received == content, f"exit {exit_code} after {len(received)} of {len(content)} bytes"

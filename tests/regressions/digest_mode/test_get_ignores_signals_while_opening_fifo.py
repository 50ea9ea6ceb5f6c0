"""DIG-3: `get -o FIFO` ignores SIGINT and SIGTERM until the FIFO has a reader. --control opens a reader first."""

import os
import signal
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, MIB, create_content


@pytest.mark.bug("B21")
def test_get_ignores_signals_while_opening_fifo(cluster):
    cluster.publish_files({"image": create_content(1, 8 * MIB)})
    os.mkfifo(path := cluster.directory / "fifo")
    if IS_CONTROL:
        os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    process = subprocess.Popen(
        [
            BINARY,
            "get",
            "--cacert",
            cluster.ca_certificate,
            "-o",
            path,
            f"https://localhost:{cluster.edges[0]['port']}/image",
        ]
    )
    cluster.children.append(process)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        time.sleep(2)
        process.send_signal(signal_number)
    time.sleep(3)
    exit_code = process.poll()
    assert exit_code is not None, f"after SIGINT and SIGTERM, get's exit code is {exit_code}"

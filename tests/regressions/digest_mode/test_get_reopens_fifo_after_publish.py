"""DIG-2, DIG-3: `get -o FIFO` gives its reader an empty file and then hangs, if it restarts before the first byte.

Trigger: the connection for the content is cut inside the first 64 KiB, and a publish has replaced the file.
Expected: the reader gets the new version and `get` exits with 0, or `get` exits with 6.
Got: `get` closes the FIFO, so the reader ends successfully with 0 bytes. It then waits for ever for another reader.
With --control, the connection is cut without a publish. Each run has five rounds, because the reader races the reopening.
"""

import os
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, KIB, MIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("H100")
def test_get_reopens_fifo_after_publish(cluster):
    proxy, outcomes = TruncatingProxy(cluster.edges[0]["port"]), []
    url = f"https://localhost:{proxy.port}/image"
    versions = [create_content(seed, MIB) for seed in range(2)]
    for round_index in range(5):
        fifo_path, copy_path = cluster.directory / f"fifo-{round_index}", cluster.directory / "copy"
        os.mkfifo(fifo_path)
        cluster.publish_files({"image": versions[0]})
        proxy.schedule_cuts(32 * KIB, before_cut=lambda: IS_CONTROL or cluster.publish_files({"image": versions[1]}))
        with open(copy_path, "wb") as copy:
            reader = subprocess.Popen(["cat", fifo_path], stdout=copy)
        cluster.children.append(reader)
        try:
            command = [BINARY, "get", "--cacert", cluster.ca_certificate, "--output", fifo_path, url]
            exit_code = run_program(*command, timeout=8).returncode
        except subprocess.TimeoutExpired:
            exit_code = "timeout"
        require_condition(proxy.cut_count == 0, "no connection was cut")
        reader.wait(10)
        is_correct = exit_code == 6 or (exit_code == 0 and copy_path.read_bytes() in versions)
        outcomes.append((is_correct, exit_code, copy_path.stat().st_size))
    assert all(outcome[0] for outcome in outcomes), (
        f"get's exit code and the reader's byte count: {[outcome[1:] for outcome in outcomes]}"
    )

"""ADM-6: an origin that has not measured its tag capacity yet admits more downloads than it can tag.

Trigger: a new origin with one worker runs for only 5% of the time, like a small machine. 900 clients start an image within 10 s,
and read 1.25 MB/s each.
Expected: the excess gets 503, and no admitted download stalls for over 2 s.
--control starts 50 clients.
"""

import json
import subprocess
import sys
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import BINARY, Cluster

CLIENT_COUNT, MAX_STALL_SECONDS = 50 if IS_CONTROL else 900, 2
THROTTLE_SCRIPT = """
import os, signal, sys, time
while True:
    for number, seconds in ((signal.SIGSTOP, 0.04), (signal.SIGCONT, 0.002)):
        os.kill(int(sys.argv[1]), number)
        time.sleep(seconds)
"""


@pytest.mark.bug("U6", xfail=True, strict=False)
def test_unmeasured_origin_admits_too_much():
    LOAD_BINARY = BINARY.with_name("splitkey-load")
    CORPUS_ARGUMENTS = ["--packages", "1", "--indexes", "1", "--images", "1", "--image-size", "1GiB"]

    with Cluster(origin_settings=["workers=1"], edge_settings=["cache.memory_size=2GiB", "relay.workers=3"]) as cluster:
        origin, edge, history = cluster.origins[0], cluster.edges[0], cluster.directory / "history"
        subprocess.run(
            [LOAD_BINARY, "corpus", cluster.directory / "corpus", *CORPUS_ARGUMENTS], check=True, capture_output=True
        )
        require_condition(
            cluster.run_command("publish", "--prefetch", cluster.directory / "corpus").returncode == 0,
            "the publish failed",
        )
        [pid] = cluster.list_pids(origin)
        cluster.children.append(subprocess.Popen([sys.executable, "-c", THROTTLE_SCRIPT, str(pid)]))
        options = f"--clients {CLIENT_COUNT} --downloads {CLIENT_COUNT} --history {history} --mix image=1 --random-offsets --slow 1"
        options += " --slow-rate 1250kB --ramp 10s --duration 30s --drain 0s --retries 0 --threads 3"
        command = [
            LOAD_BINARY,
            "run",
            "--cacert",
            cluster.ca_certificate,
            edge["https_address"],
            *CORPUS_ARGUMENTS,
            *options.split(),
        ]
        cluster.children.append(load := subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        while load.poll() is None:
            time.sleep(2)
            rate, utilization = (
                cluster.sum_metrics(origin, f"origin_demand_{name}") for name in ("bytes_per_second", "cores")
            )
            log_line(f"committed {rate / 1e6:.0f} MB/s of a capacity of {rate / max(utilization, 1e-9) / 1e6:.0f} MB/s")
        entries = [
            entry for entry in map(json.loads, history.read_text().splitlines()) if entry.get("status") in (200, 206)
        ]
    stalls = [(entry["stall"][1] - entry["stall"][0]) / 1e6 for entry in entries if "stall" in entry]
    require_condition(entries, "no download was admitted")
    long_stall_count = sum(stall > MAX_STALL_SECONDS for stall in stalls)
    log_line(
        f"{len(entries)} admitted; {sum(stall > 1 for stall in stalls)} stalled for over 1 s, at most {max(stalls, default=0):.1f} s"
    )
    assert long_stall_count == 0, (
        f"{long_stall_count} of {len(entries)} admitted downloads stalled for over {MAX_STALL_SECONDS} s, at most {max(stalls, default=0):.1f} s"
    )

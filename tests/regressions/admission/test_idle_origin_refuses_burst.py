"""K25, ADM-6: an idle origin refuses part of a burst of slow downloads that need a few percent of its tag capacity.

Trigger: an origin with one worker; 5,000 clients start a 256 MiB image within 5 s, and read 25 kB/s each (125 MB/s in all).
Expected: no 503. Got: 503 `tag_work` for hundreds, because each download counts with 10 Mbit/s until its rate is known.
--control starts 1,000 clients.
"""

import os
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster

CLIENT_COUNT = 1000 if IS_CONTROL else 5000


@pytest.mark.bug("B6")
def test_idle_origin_refuses_burst():
    LOAD_BINARY = BINARY.with_name("splitkey-load")
    CORPUS_ARGUMENTS = ["--packages", "1", "--indexes", "1", "--images", "1", "--image-size", "256MiB"]

    with Cluster(origin_settings=["workers=1"]) as cluster:
        origin, edge = cluster.origins[0], cluster.edges[0]
        subprocess.run(
            [LOAD_BINARY, "corpus", cluster.directory / "corpus", *CORPUS_ARGUMENTS], check=True, capture_output=True
        )
        require_condition(
            cluster.run_command("publish", cluster.directory / "corpus").returncode == 0, "the publish failed"
        )
        start_ticks = cluster.get_usage(origin)["cpu_ticks"]
        subprocess.run(
            [
                LOAD_BINARY,
                "run",
                "--cacert",
                cluster.ca_certificate,
                edge["https_address"],
                *CORPUS_ARGUMENTS,
                "--clients",
                str(CLIENT_COUNT),
                "--downloads",
                str(CLIENT_COUNT),
            ]
            + [
                "--mix",
                "image=1",
                "--slow",
                "1",
                "--slow-rate",
                "25kB",
                "--ramp",
                "5s",
                "--duration",
                "15s",
                "--drain",
                "0s",
                "--retries",
                "0",
                "--threads",
                "2",
            ],
            capture_output=True,
            check=False,
        )
        refusal_count = cluster.sum_metrics(origin, "origin_refusals_total.*tag_work")
        admitted_count = cluster.sum_metrics(origin, 'origin_responses_total.*"200"')
        cpu_seconds = (cluster.get_usage(origin)["cpu_ticks"] - start_ticks) / os.sysconf("SC_CLK_TCK")
    require_condition(
        admitted_count + refusal_count >= CLIENT_COUNT * 0.8,
        f"only {admitted_count + refusal_count:.0f} requests reached the origin",
    )
    assert refusal_count == 0, (
        f"{admitted_count:.0f} downloads were admitted and {refusal_count:.0f} got 503 tag_work; the origin used {cpu_seconds:.1f} CPU seconds in 15 s"
    )

"""PUB-3: a repeat with --if-generation undoes a later confirmed publish, if that publish found nothing to change.

Trigger, with default settings: the site has version 1. A publish of version 2 is killed before its commit. Its outcome is unknown,
so an operator who wants version 1 publishes that again, and gets exit 0. The first job then repeats itself as documented, with
--if-generation set to the generation before its first attempt.
Expected: exit 3, and the site keeps version 1: "It then never undoes a later publish" (publishing.md).
Got: exit 0, and the site serves version 2.
`--control` makes the operator's publish add another file too.
"""

import asyncio
import json
import os
import signal
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.http_client import Connection


async def get_index(cluster):
    connection = await Connection.open(cluster, cluster.edges[0])
    return (await connection.get_response("/archive/index"))[2]


@pytest.mark.bug("L16")
def test_repeat_with_if_generation_undoes_unchanged_publish():
    with Cluster(origin_count=3) as cluster:
        cluster.publish_files({"index": b"version 1"}, "--prefix", "/archive")
        generation = json.loads(cluster.run_command("status", "--json").stdout)["generation"]
        write_files(cluster.directory / "job", {"index": b"version 2"})
        job_arguments = ("publish", cluster.directory / "job", "--prefix", "/archive")
        pids = [pid for origin in cluster.origins for pid in cluster.list_pids(origin)]
        for pid in pids:  # The short pause only ensures that the kill precedes the commit.
            os.kill(pid, signal.SIGSTOP)
        try:
            require_condition(
                False, f"the job was not killed: {cluster.run_command(*job_arguments, timeout=0.2).output}"
            )
        except subprocess.TimeoutExpired:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        log_line(
            "later publish:",
            cluster.publish_files(
                {"index": b"version 1", **({"other": b""} if IS_CONTROL else {})}, "--prefix", "/archive"
            ).output,
        )
        repeat = cluster.run_command(*job_arguments, "--if-generation", generation)
        log_line("repeat:", repeat.output)
        body = asyncio.run(get_index(cluster))
        assert body == b"version 1", f"the repeat exited with {repeat.returncode}, and the site serves {body!r}"

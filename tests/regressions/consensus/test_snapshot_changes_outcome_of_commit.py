"""REP-2, P3, PUB-2: an origin that replays its log from a snapshot decides a commit differently, and loses later publishes.

Trigger: the first publishes of /mirror/debian and /mirror/ubuntu overlap. A large second one of the latter causes a snapshot.
The front page's job, which excludes both, changes nothing. /mirror/debian (`--if-generation`) then exits with 3, and
/mirror/ubuntu is published twice more. The origin is restarted.
Expected: the restart changes nothing. Got: the refused publish is served, and both later confirmed ones are lost.
A paused edge and `--prefetch` stand for a long upload. --control publishes too few files for a snapshot.
"""

import http.client
import os
import signal
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files

FILE_COUNT = 1 if IS_CONTROL else 10_000
EXCLUSIONS = ("--exclude", "/mirror/debian", "--exclude", "/mirror/ubuntu")


@pytest.mark.bug("L64")
def test_snapshot_changes_outcome_of_commit(cluster):
    origin, edge = cluster.origins[0], cluster.edges[0]

    def fetch_releases():
        cluster.wait_until_ready(edge)
        connection, responses = (
            http.client.HTTPSConnection("localhost", edge["port"], context=cluster.tls_context),
            [],
        )
        for archive in ("debian", "ubuntu"):
            connection.request("GET", f"/mirror/{archive}/Release")
            response = connection.getresponse()
            body = response.read().decode()
            require_condition(response.status in (200, 404), body)
            responses.append(body if response.status == 200 else 404)
        return responses

    write_files(source := cluster.directory / "debian", {"Release": b"debian 1"})
    os.kill(edge_pid := cluster.list_pids(edge)[0], signal.SIGSTOP)
    options = ["--prefix", "/mirror/debian", "--if-generation", "1", "--prefetch", "--prefetch-timeout", "2m"]
    command = [cluster.program, "publish", "--config", cluster.admin_config, source, *options]
    cluster.children.append(publisher := subprocess.Popen(command, env=cluster.environment))
    time.sleep(1)
    publisher.send_signal(signal.SIGSTOP)
    os.kill(edge_pid, signal.SIGCONT)
    require_condition(publisher.poll() is None, "the publish of /mirror/debian has ended")
    cluster.publish_files({"Release": b"ubuntu 1"}, "--prefix", "/mirror/ubuntu")
    cluster.publish_files({f"pool/{index:0100}": b"" for index in range(FILE_COUNT)}, "--prefix", "/mirror/ubuntu")
    time.sleep(3)
    cluster.publish_files({"hello.txt": b"hello\n"}, "--delete", *EXCLUSIONS)
    publisher.send_signal(signal.SIGCONT)
    exit_code = publisher.wait()
    for version in (2, 3):
        cluster.publish_files({"Release": b"ubuntu %d" % version}, "--prefix", "/mirror/ubuntu")
    before = fetch_releases()
    result = cluster.restart_node(origin)
    require_condition(result.returncode == 0, result.output)
    time.sleep(2)
    after = fetch_releases()
    assert before == after and after[1] == "ubuntu 3", (
        f"/mirror/debian exited with {exit_code}; served before the restart: {before}; after it: {after}"
    )

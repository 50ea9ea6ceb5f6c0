"""PUB-24: a publisher's requests to count copies exhaust an origin's memory.

Trigger: a publisher that may change only /other asks for the copies in a directory of 50,000 files. One request of 2 kB names
that directory 400 times, or with `--concurrent` 600 requests name it once. Expected: bounded memory, while downloads and other
publishes continue. Got: 2 MB for each mention. `--control` sends one request with one name.
"""

import os
import threading

import h2.events
import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, MIB, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.publisher_client import (
    PublisherConnection,
    create_publisher_context,
    encode_bytes,
    encode_integers,
)

MAX_GROWTH_MIB = 300


def send_requests(connection, body, count, statuses):
    for _ in range(count):
        connection.state.send_data(connection.start_request("/admin/publishing/copies"), body, end_stream=True)
    connection.stream.settimeout(240)
    while len(statuses) < count:
        connection.flush_output()
        data = connection.stream.recv(64 * KIB)
        require_condition(data, "the origin has closed the connection")
        for event in connection.state.receive_data(data):
            if isinstance(event, h2.events.ResponseReceived):
                statuses.append(int(dict(event.headers)[b":status"]))


@pytest.mark.bug("X70")
@pytest.mark.bug("X70", "--concurrent")
def test_copy_checks_exhaust_origin():
    request_count, name_count = (1, 1) if IS_CONTROL else (600, 1) if "--concurrent" in ARGUMENTS else (1, 400)
    content = create_content("package", 3 * MIB)
    with ConsensusCluster(3, 1) as cluster:
        origin, source = cluster.origins[0], cluster.directory / "source"
        write_files(source, {str(index): create_content(index, 100) for index in range(100)})
        for index in range(100, 50_000):
            os.link(source / str(index % 100), source / str(index))
        run_checked(cluster, "publish", source, "--prefix", "/other")
        connection = PublisherConnection(origin, create_publisher_context(cluster, "/other"))
        generation = connection.call_route("generation", b"")[1][1:]
        body = generation + encode_integers(name_count) + encode_bytes(b"other") * name_count
        initial_size = peak_size = cluster.get_usage(origin)["anonymous_mib"]
        statuses, durations = [], []
        sender = threading.Thread(target=send_requests, args=(connection, body, request_count, statuses), daemon=True)
        sender.start()
        while sender.is_alive():
            durations.append(cluster.publish_files({"package": content}, "--prefix", "/debian").duration)
            assert cluster.fetch_path("/debian/package", timeout=30)[:2] == (200, content)
            peak_size = max(peak_size, cluster.get_usage(origin)["anonymous_mib"])
        log_line(
            f"growth: {peak_size - initial_size} MiB; {len(durations)} publishes, longest {max(durations, default=0)} s"
        )
        require_condition(statuses == [200] * request_count, f"statuses: {set(statuses)}")
        assert peak_size - initial_size < MAX_GROWTH_MIB

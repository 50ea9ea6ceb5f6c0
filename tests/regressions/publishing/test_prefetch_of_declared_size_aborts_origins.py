"""SEC-10, PUB-24: no input from a node causes a panic, and one publisher cannot stall all responses.

Trigger: a publisher that may change only /other stages a file with a declared size of 2^64 - 1, uploads nothing, and
asks each origin to prefetch the publication. It also asks for a prefetch with a timeout of 2^64 - 1 seconds.
Expected: errors, or empty reports.
Got: each origin that has a quorum tries to allocate a list of 2^43 segments and aborts. The timeout causes a panic.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.fault_cluster import FaultCluster
from regressions.support.publisher_client import (
    PublisherConnection,
    create_publisher_context,
    encode_bytes,
    encode_integers,
)

# The list for this size exceeds the address space, so the allocation fails without using memory.
DECLARED_SIZE, TIMEOUT_SECONDS = (1000, 1) if IS_CONTROL else (2**64 - 1, 2**64 - 1)
OK, NONE, SOME, PUT, FILE = b"\0", b"\0", b"\1", b"\0", b"\0"


@pytest.mark.bug("X3")
def test_prefetch_of_declared_size_aborts_origins():
    with FaultCluster(origin_count=3) as cluster:
        tls_context = create_publisher_context(cluster, "/other")
        connections = [PublisherConnection(origin, tls_context) for origin in cluster.origins]
        publication_id = connections[0].call_route("generation", b"")[1].removeprefix(OK) + encode_integers(12345)
        status, reply = connections[0].call_route(
            "begin-scoped", publication_id + encode_integers(int(time.time())) + SOME + encode_bytes(b"other") + b"\1"
        )
        require_condition(status == 200 and reply.startswith(OK), f"begin-scoped returned {status} {reply!r}")
        log_line(
            "long timeout:", connections[0].call_route("prefetch", publication_id + encode_integers(TIMEOUT_SECONDS, 0))
        )
        change = PUT + encode_bytes(b"other/image") + FILE + bytes(32) + encode_integers(DECLARED_SIZE) + NONE
        log_line("stage:", connections[0].call_route("stage", publication_id + encode_integers(0, 1) + change))
        for connection in connections:
            log_line("prefetch:", connection.call_route("prefetch", publication_id + encode_integers(1, 0)))
        time.sleep(3)
        exit_codes, status = (
            [origin["process"].poll() for origin in cluster.origins],
            cluster.fetch_path("/hello.txt")[0],
        )
        panics = cluster.list_panics(cluster.origins[0])
        log_line(
            [line for line in Path(cluster.origins[0]["log"]).read_text().splitlines() if "memory allocation" in line],
            panics,
        )
    assert exit_codes == [None] * 3 and status == 200 and not panics, (
        f"exit codes of the origins (None while running): {exit_codes}; download: {status}; panics: {len(panics)}"
    )

"""SEC-10, DNS-2: TCP clients take all file descriptors of the DNS server, which then spins and fails every probe.

Trigger: one address keeps more TCP connections open than the server's limit of 1,024 descriptors.
Expected: the server holds a bounded number, keeps the edge healthy, and answers another address over TCP.
--control opens 100 connections.
"""

import contextlib
import resource
import socket
import time

import dns.message
import dns.query
import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.steering import DnsServer, assign_edge_addresses

DESCRIPTOR_LIMIT = 1024
CLIENT_COUNT = 100 if IS_CONTROL else 1100


@pytest.mark.bug("X618")
def test_tcp_clients_exhaust_dns_server():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    with Cluster(origin_settings=["concentrate_load=true"]) as cluster, contextlib.ExitStack() as stack:
        assign_edge_addresses(cluster)
        server = DnsServer(cluster).start_server()
        server.wait_for_edges(cluster.edges)
        resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
        address, query = ("127.0.0.1", server.port), dns.message.make_query("mirror.example", "A")
        other_client = stack.enter_context(socket.create_connection(address, source_address=("127.0.0.2", 0)))
        other_client.setblocking(False)
        for _ in range(CLIENT_COUNT):
            stack.enter_context(socket.create_connection(address))
        descriptor_counts = []
        for _ in range(10):
            reply = dns.query.tcp(query, "127.0.0.1", timeout=5, sock=other_client)
            assert [record.address for record in reply.answer[0]] == [cluster.edges[0]["ip"]]
            descriptor_counts.append(cluster.get_usage(server.node)["descriptor_count"])
            time.sleep(0.2)
        assert max(descriptor_counts) < DESCRIPTOR_LIMIT // 2, descriptor_counts
        assert dns.query.tcp(query, "127.0.0.1", timeout=5, port=server.port).answer

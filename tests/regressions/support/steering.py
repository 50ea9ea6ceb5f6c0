"""Runs `splitkey dns` in front of a harness cluster, and a stub resolver for `splitkey doctor`."""

import contextlib
import json
import socket
import threading
import urllib.error
from pathlib import Path

import dns.flags
import dns.message
import dns.query
import dns.rdatatype
import dns.rrset

from regressions.support.case import require_condition
from regressions.support.cluster import get_spare_port
from regressions.support.waiting import measure_wait_time

SAFE_CAA = "ca.example; accounturi=https://ca.example/account/1; validationmethods=dns-01"


def assign_edge_addresses(cluster, edges=None, ipv6_edges=(), omitted_origin=None):
    """Moves edge N to 127.0.1.(N+1), because DNS never names the origins' 127.0.0.1.

    `ipv6_edges` also get ::1. `omitted_origin` is deleted from the edges' configurations.
    """
    edges = edges or cluster.edges
    for edge in edges:
        edge["ip"] = f"127.0.1.{cluster.edges.index(edge) + 1}"
        if omitted_origin:
            cluster.edit_config(
                edge, rf'\[\[origins\]\]\n(address = .*\n)?name = "{omitted_origin["name"]}"\n(address = .*\n)?', ""
            )
        addresses = [f"{edge['ip']}:{edge['port']}"]
        listen_address = addresses[0]
        if edge in ipv6_edges:
            addresses.append(f"[::1]:{edge['port']}")
            listen_address = f"[::]:{edge['port']}"
        cluster.edit_config(edge, r'https_address = ".*"', f'https_address = "{listen_address}"')
        cluster.edit_config(edge, r"public_addresses = \[.*\]", f"public_addresses = {json.dumps(addresses)}")
        cluster.kill_node(edge)
        cluster.start_node(edge)
    for edge in edges:
        cluster.wait_until_ready(edge)


def get_readiness(cluster, node):
    try:
        return 200, cluster.get_endpoint(node, "/ready").strip()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode().strip()
    except OSError as error:
        return None, str(error)


class DnsServer:
    def __init__(self, cluster, index=0, origin_addresses=None, extra_config=""):
        self.cluster, self.port = cluster, get_spare_port(cluster, 2 * index)
        directory = Path(cluster.admin_config).parent
        origin_addresses = origin_addresses or {origin["name"]: origin["link_address"] for origin in cluster.origins}
        origins = ", ".join(
            f'{{ name = "{name}", address = "{address}" }}' for name, address in origin_addresses.items()
        )
        self.node = {
            "name": f"dns-{index}",
            "role": "dns",
            "config": str(directory / f"dns-{index}.toml"),
            "log": str(directory / f"dns-{index}.log"),
            "metrics_address": f"127.0.0.1:{self.port + 1}",
            "process_groups": [],
        }
        Path(self.node["config"]).write_text(f"""
listen_addresses = ["127.0.0.1:{self.port}"]
metrics_address = "{self.node["metrics_address"]}"
origins = [{origins}]
credentials = {{ ca_certificate = "cluster-ca.pem", certificate = "steering.pem", private_key = "steering.key" }}
health = {{ path = "/hello.txt", ca_certificate = "{cluster.ca_certificate}" }}
[zone]
hostnames = ["localhost", "mirror.example"]
name_servers = ["ns1.example.org"]
caa = ["{SAFE_CAA}"]
{extra_config}
""")

    def start_server(self):
        self.process = self.cluster.start_node(self.node)
        return self

    def send_query(self, name="mirror.example", record_type="A"):
        return dns.query.udp(
            dns.message.make_query(name, record_type, use_edns=0), "127.0.0.1", port=self.port, timeout=1
        )

    def list_addresses(self, record_type="A"):
        with contextlib.suppress(dns.exception.Timeout, OSError):
            return sorted(
                record.address for rrset in self.send_query(record_type=record_type).answer for record in rrset
            )
        return []

    def list_edges(self):
        return json.loads(self.cluster.get_endpoint(self.node, "/edges.json"))["edges"]

    def wait_for_edges(self, edges, timeout=30):
        expected = sorted(edge["ip"] for edge in edges)
        require_condition(
            measure_wait_time(lambda: self.list_addresses() == expected, timeout) is not None,
            f"DNS answers {self.list_addresses()}, expected {expected}",
        )


class StubResolver:
    """Answers UDP queries from `records`, which maps (name, type) to values. It drops queries while `is_silent`."""

    def __init__(self, port, records, address="127.0.0.1"):
        self.records, self.is_silent = records, False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, port))
        self.address = "{}:{}".format(*self.socket.getsockname())
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self):
        while True:
            data, client = self.socket.recvfrom(4096)
            if self.is_silent:
                continue
            response = dns.message.make_response(dns.message.from_wire(data), recursion_available=True)
            question = response.question[0]
            if values := self.records.get((question.name.to_text().lower(), dns.rdatatype.to_text(question.rdtype))):
                response.answer.append(dns.rrset.from_text_list(question.name, 60, "IN", question.rdtype, values))
            self.socket.sendto(response.to_wire(), client)

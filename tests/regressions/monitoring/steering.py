"""Runs `splitkey dns` in front of a harness cluster, and a stub resolver for `splitkey doctor`."""

import contextlib
import datetime
import json
import socket
import struct
import sys
import threading
import time
import urllib.error
from pathlib import Path

sys.dont_write_bytecode = True

import os
import subprocess
import sys

import dns.flags
import dns.message
import dns.query
import dns.rdatatype
import dns.rrset
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from harness import MIB, require_condition

SAFE_CAA = "ca.example; accounturi=https://ca.example/account/1; validationmethods=dns-01"


def wait_until(condition, timeout, interval=0.05):
    """Returns the seconds until `condition()` was true, or None after `timeout`."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < timeout:
        if condition():
            return time.monotonic() - start_time
        time.sleep(interval)
    return None


def get_spare_port(cluster, index):
    """Returns a port of the cluster's reserved range that no node uses."""
    return cluster.edges[0]["port"] + 100 + index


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


def run_curl(cluster, edge, path="/hello.txt", address=None, timeout=5):
    """Returns curl's exit status and the HTTP status."""
    address = address or edge.get("ip", "127.0.0.1")
    address = f"[{address}]" if ":" in address else address
    result = subprocess.run(
        [
            "curl",
            "-s",
            "--noproxy",
            "*",
            "-m",
            str(timeout),
            "-o",
            os.devnull,
            "-w",
            "%{http_code}",
            "--cacert",
            cluster.ca_certificate,
            "--resolve",
            f"localhost:{edge['port']}:{address}",
            f"https://localhost:{edge['port']}{path}",
        ],
        capture_output=True,
        text=True,
        check=False,
    )
    return result.returncode, result.stdout


def get_status(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)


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
            wait_until(lambda: self.list_addresses() == expected, timeout) is not None,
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


class TcpProxy:
    def __init__(self, port, target_address, address="127.0.0.1"):
        host, target_port = target_address.rsplit(":", 1)
        self.target, self.corrupts_responses, self.resets_connections = (host, int(target_port)), False, False
        self.sockets = [
            socket.create_server((address, port), family=socket.AF_INET6 if ":" in address else socket.AF_INET)
        ]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client = self.sockets[0].accept()[0]
                if self.resets_connections:
                    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    client.close()
                    continue
                pair = client, socket.create_connection(self.target)
                self.sockets += pair
                for direction in (pair, pair[::-1]):
                    threading.Thread(target=self.forward_data, args=direction, daemon=True).start()

    def forward_data(self, source, destination):
        with contextlib.suppress(OSError):
            is_response = source.getpeername() == self.target
            while data := bytearray(source.recv(65536)):
                data[min(20, len(data) - 1)] ^= is_response and self.corrupts_responses
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)

    def close_sockets(self):
        for open_socket in self.sockets:
            with contextlib.suppress(OSError):
                open_socket.shutdown(socket.SHUT_RDWR)


def replace_site_certificates(cluster, leaf_lifetime, intermediate_lifetime):
    """Issues the site's certificates through an intermediate CA. Each lifetime is in seconds from now, and may be negative."""
    directory, now = Path(cluster.ca_certificate).parent, datetime.datetime.now(datetime.UTC)
    load_key = lambda name: serialization.load_pem_private_key((directory / f"{name}.key").read_bytes(), None)

    def issue_certificate(name, key, issuer, issuer_key, lifetime, extension):
        builder = x509.CertificateBuilder(
            issuer.subject, x509.Name.from_rfc4514_string(f"CN={name}"), key.public_key(), x509.random_serial_number()
        )
        builder = builder.not_valid_before(now - datetime.timedelta(days=30)).not_valid_after(
            now + datetime.timedelta(seconds=lifetime)
        )
        return builder.add_extension(extension, isinstance(extension, x509.BasicConstraints)).sign(
            issuer_key, hashes.SHA256()
        )

    root, intermediate_key = (
        x509.load_pem_x509_certificate((directory / "ca.pem").read_bytes()),
        ec.generate_private_key(ec.SECP256R1()),
    )
    intermediate = issue_certificate(
        "intermediate", intermediate_key, root, load_key("ca"), intermediate_lifetime, x509.BasicConstraints(True, 0)
    )
    # The root that `dev` writes has a path length of 0.
    root = issue_certificate(
        root.subject.rfc4514_string()[3:],
        load_key("ca"),
        root,
        load_key("ca"),
        10**8,
        x509.BasicConstraints(True, None),
    )
    (directory / "ca.pem").write_bytes(root.public_bytes(serialization.Encoding.PEM))
    for name in ("ecdsa", "rsa"):
        leaf = issue_certificate(
            "localhost",
            load_key(name),
            intermediate,
            intermediate_key,
            leaf_lifetime,
            x509.SubjectAlternativeName([x509.DNSName("localhost")]),
        )
        (directory / f"{name}.pem").write_bytes(
            b"".join(certificate.public_bytes(serialization.Encoding.PEM) for certificate in (leaf, intermediate))
        )


class LogPipe:
    """A FIFO that stands for a log file. After `stall_writes`, each write blocks, as on a disk that does not respond."""

    def __init__(self, path):
        os.mkfifo(path)
        self.path, self.descriptor, self.is_stalled = path, os.open(path, os.O_RDWR | os.O_NONBLOCK), False
        threading.Thread(target=self.discard_data, daemon=True).start()

    def discard_data(self):
        while True:
            time.sleep(0.01)
            with contextlib.suppress(BlockingIOError):
                self.is_stalled or os.read(self.descriptor, MIB)

    def stall_writes(self):
        self.is_stalled = True
        time.sleep(0.1)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(self.descriptor, b"\n")

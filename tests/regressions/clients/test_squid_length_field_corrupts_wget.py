"""P1 (W57): behind a squid that does not name itself, wget with default options saves HTTP framing and exits 0.

Trigger: squid has `via off`, `forwarded_for delete` and `server_persistent_connections off`, and a wget with its own
`User-Agent` fills it. squid keeps the order of the fields, so it gets and stores a chunked 200 with `Content-Range`.
wget takes an unread last chunk for the next response if it arrives late, so a relay delays it by 50 ms.
Expected, as before W54's fix: the published bytes. --control leaves out the first wget.
"""

import contextlib
import signal
import socket
import subprocess
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, create_content, reserve_base_port
from regressions.support.programs import run_program

SQUID_DIRECTIVES = "via off\nforwarded_for delete\nserver_persistent_connections off"


def forward_bytes(source, destination):
    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            prefix = data.removesuffix(b"0\r\n\r\n")
            destination.sendall(prefix)
            time.sleep(0.05)
            destination.sendall(data[len(prefix) :])
        destination.shutdown(socket.SHUT_WR)


@pytest.mark.bug("W66")
def test_squid_length_field_corrupts_wget():
    FILES = {f"package-{index}": create_content(index, 3_000) for index in range(3)}
    SQUID_PORT = reserve_base_port()
    RELAY_LISTENER = socket.create_server(("127.0.0.1", 0))
    RELAY_PORT = RELAY_LISTENER.getsockname()[1]
    WGET = [
        "wget",
        "--timeout=5",
        "--tries=2",
        "-e",
        "no_proxy=unused",
        "-e",
        f"http_proxy=http://127.0.0.1:{RELAY_PORT}",
    ]

    @contextlib.contextmanager
    def run_squid(cluster):
        (cluster.directory / "squid.conf").write_text(f"""
http_port 127.0.0.1:{SQUID_PORT}
{SQUID_DIRECTIVES}
cache_peer 127.0.0.1 parent {cluster.edges[0]["port"]} 0 no-query no-digest no-netdb-exchange originserver tls tls-flags=DONT_VERIFY_PEER
never_direct allow all
http_access allow all
visible_hostname localhost
dns_nameservers 127.0.0.1
pinger_enable off
pid_filename none
access_log none
cache_log /dev/null
""")
        process = subprocess.Popen(
            ["squid", "-N", "-n", f"test{SQUID_PORT}", "-f", cluster.directory / "squid.conf"], cwd="/"
        )
        cluster.children.append(process)
        for _ in range(100):
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", SQUID_PORT)):
                break
            time.sleep(0.2)
        yield
        process.send_signal(signal.SIGINT)
        process.wait(30)

    def accept_connections():
        while True:
            client, server = RELAY_LISTENER.accept()[0], socket.create_connection(("127.0.0.1", SQUID_PORT))
            for sockets in (client, server), (server, client):
                threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    with Cluster() as cluster, run_squid(cluster):
        cluster.publish_files(FILES, "--prefix", "/pool", "--immutable", "/pool")
        urls = [f"http://localhost:{cluster.edges[0]['port']}/pool/{name}" for name in FILES]
        if not IS_CONTROL:
            run_program(*WGET, "--user-agent=mirror-job", "--no-http-keep-alive", "-O", "/dev/null", *urls)
        result = run_program(*WGET, *urls, cwd=cluster.directory)
        saved = {name: (cluster.directory / name).read_bytes() for name in FILES}
    wrong_files = {name: content[:24] for name, content in saved.items() if content != FILES[name]}
    assert result.returncode == 0 and not wrong_files, (
        f"wget exited {result.returncode}; {len(wrong_files)} wrong: {wrong_files}"
    )

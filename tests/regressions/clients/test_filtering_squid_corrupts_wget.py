"""P1 (W57): behind an anonymizing squid, wget with default options saves HTTP framing as a file and exits 0.

Trigger: squid has `via off`, `forwarded_for delete` and `request_header_access Cache-Control deny all`, and a wget with its own
`User-Agent` fills it (--curl: `curl --compressed` does). squid asks for keep-alive, but gets and stores a chunked 200 with
`Content-Range`. wget takes an unread last chunk for the next response if it arrives late, so a relay delays it by 50 ms.
Expected, as in release 0.3.0: the published bytes. --control leaves out the first client.
"""

import contextlib
import socket
import threading
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster, create_content
from regressions.support.programs import ANONYMOUS_DIRECTIVES, run_program, run_squid

SQUID_DIRECTIVES = f"{ANONYMOUS_DIRECTIVES}\nrequest_header_access Cache-Control deny all"


def forward_bytes(source, destination):
    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            prefix = data.removesuffix(b"0\r\n\r\n")
            destination.sendall(prefix)
            time.sleep(0.05)
            destination.sendall(data[len(prefix) :])
        destination.shutdown(socket.SHUT_WR)


@pytest.mark.bug("W69")
@pytest.mark.bug("W69", "--curl")
def test_filtering_squid_corrupts_wget():
    FILES = {f"package-{index}": create_content(index, 3_000) for index in range(3)}
    RELAY_LISTENER = socket.create_server(("127.0.0.1", 0))
    PROXY_URL = f"http://127.0.0.1:{RELAY_LISTENER.getsockname()[1]}"
    WGET = ["wget", "--timeout=5", "--tries=2", "-e", "no_proxy=unused", "-e", f"http_proxy={PROXY_URL}"]
    CURL = ["curl", "--noproxy", "", "--proxy", PROXY_URL, "--compressed"]

    def accept_connections(squid_port):
        while True:
            client, server = RELAY_LISTENER.accept()[0], socket.create_connection(("127.0.0.1", squid_port))
            for sockets in (client, server), (server, client):
                threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()

    with Cluster() as cluster, run_squid(cluster, SQUID_DIRECTIVES) as port:
        threading.Thread(target=accept_connections, args=(port,), daemon=True).start()
        cluster.publish_files(FILES)
        urls = [f"http://localhost:{cluster.edges[0]['port']}/{name}" for name in FILES]
        if not IS_CONTROL:
            run_program(*(CURL if "--curl" in ARGUMENTS else [*WGET, "-O-"]), "--user-agent", "mirror-job", *urls)
        result = run_program(*WGET, *urls, cwd=cluster.directory)
        saved = {name: (cluster.directory / name).read_bytes() for name in FILES}
    wrong_files = {name: content[:24] for name, content in saved.items() if content != FILES[name]}
    assert result.returncode == 0 and not wrong_files, (
        f"wget exited {result.returncode}; {len(wrong_files)} wrong: {wrong_files}"
    )

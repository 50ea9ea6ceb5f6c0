"""DIG-3, DIG-4: with `--edge`, `get` cannot follow a redirect to another server, and exits with 3 (tampering).

Trigger: the site redirects a prefix to another HTTPS server. `get` sends that server's request to the site's edge too,
and takes the site's certificate for a forgery. With `--control`, the edge's address comes from the URL.
"""

import http.server
import ssl
import threading

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program

OTHER_ADDRESS, CONTENT = "127.0.0.2", b"archived\n"


class ArchiveHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", str(len(CONTENT)))
        self.end_headers()
        self.wfile.write(CONTENT)


def start_other_server(directory):
    """Returns its port. Its certificate is `directory`/other.pem."""
    key_path, certificate_path = directory / "other.key", directory / "other.pem"
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=other"]
    command += ["-addext", f"subjectAltName=IP:{OTHER_ADDRESS}", "-addext", "basicConstraints=critical,CA:FALSE"]
    run_program(*command, "-keyout", key_path, "-out", certificate_path).check_returncode()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    server = http.server.ThreadingHTTPServer((OTHER_ADDRESS, 0), ArchiveHandler)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


@pytest.mark.bug("B714")
def test_get_takes_redirect_for_tampering(cluster):
    port, edge = start_other_server(cluster.directory), cluster.edges[0]
    apply_settings(cluster, f'[[location]]\nprefix = "/old"\nredirect = "https://{OTHER_ADDRESS}:{port}/archive"\n')
    trusted_path = cluster.directory / "trusted.pem"
    with open(cluster.ca_certificate) as site_authority:
        trusted_path.write_text(site_authority.read() + (cluster.directory / "other.pem").read_text())
    options = [] if IS_CONTROL else ["--edge", edge["https_address"]]
    url = f"https://localhost:{edge['port']}/old/a.txt"
    result = run_program(BINARY, "get", url, "--output", "-", "--cacert", trusted_path, *options)
    assert (result.returncode, result.stdout) == (0, CONTENT), result.output

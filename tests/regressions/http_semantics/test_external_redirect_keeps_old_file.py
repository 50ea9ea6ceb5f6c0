"""K8 (P3, HTTP-2): after a redirect moves to another server, `curl -z` and `wget -N` get 304 and keep the old file.

Trigger: /latest moves from this site's /release-1 to a second HTTPS server, whose other content has an earlier date.
Expected: the second server's file, or a failure. Got: exit 0 with release 1.

`--control` moves the redirect to /release-2 of this site, with the same content and date.
"""

import functools
import http.server
import os
import ssl
import threading

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program


@pytest.mark.bug("W12")
def test_external_redirect_keeps_old_file():
    with Cluster() as cluster:
        tree = cluster.directory / "tree"
        for number, modification_time in ((1, 1_700_000_000), (2, 1_600_000_000)):
            write_files(tree, {f"release-{number}/image.iso": f"release {number}".encode()})
            os.utime(tree / f"release-{number}/image.iso", (modification_time,) * 2)
        require_condition(cluster.run_command("publish", tree).returncode == 0, "the publish failed")
        server = http.server.ThreadingHTTPServer(
            ("127.0.0.1", 0), functools.partial(http.server.SimpleHTTPRequestHandler, directory=tree)
        )
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(cluster.directory / "state/site/ecdsa.pem", cluster.directory / "state/site/ecdsa.key")
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()

        def download_from(target):
            apply_settings(cluster, f'[[location]]\nprefix = "/latest"\nredirect = "{target}"\nredirect_status = 302\n')
            results = {}
            for command in (
                ["curl", "-fsLR", "--cacert", cluster.ca_certificate, "-z", "image.iso", "-O"],
                ["wget", "--no-hsts", f"--ca-certificate={cluster.ca_certificate}", "-N"],
            ):
                directory = cluster.directory / command[0]
                directory.mkdir(exist_ok=True)
                result = run_program(
                    *command, f"https://localhost:{cluster.edges[0]['port']}/latest/image.iso", cwd=directory
                )
                results[command[0]] = (result.returncode, (directory / "image.iso").read_text())
            return results

        require_condition(set(download_from("/release-1").values()) == {(0, "release 1")}, "the first downloads failed")
        results = download_from("/release-2" if IS_CONTROL else f"https://127.0.0.1:{server.server_port}/release-2")
    assert all(text == "release 2" for exit_code, text in results.values() if exit_code == 0 or IS_CONTROL), (
        f"(exit code, file) after the move: {results}"
    )

"""HTTP-3: apt-offline saves no package and exits with 0, because urllib's responses have no `Content-Length`.

Trigger: `apt-offline get` with a URL of the site. --control requests the same file from nginx.
Expected: the package is in the output directory. Got: a TypeError in a worker thread, and an empty directory.
"""

import hashlib

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import create_content, write_files
from regressions.support.programs import run_nginx, run_text_program

NAME, CONTENT = "demo_1_all.deb", create_content(1, 300_000)


@pytest.mark.bug("W90")
def test_apt_offline_needs_length(cluster):
    with run_nginx(cluster, f"root {cluster.directory}/tree;") as (nginx_port, _):
        cluster.publish_files({NAME: CONTENT})
        url = f"https://localhost:{nginx_port if IS_CONTROL else cluster.edges[0]['port']}/{NAME}"
        signature = f"'{url}' {NAME} {len(CONTENT)} SHA256:{hashlib.sha256(CONTENT).hexdigest()}\n"
        write_files(cluster.directory, {f"tree/{NAME}": CONTENT, "offline.sig": signature.encode()})
        output_directory = cluster.directory / "output"
        output_directory.mkdir()
        environment = {**cluster.environment, "SSL_CERT_FILE": cluster.ca_certificate, "no_proxy": "*"}
        command = ["apt-offline", "get", cluster.directory / "offline.sig", "--download-dir", output_directory]
        result = run_text_program(*command, env=environment)
    assert [path.read_bytes() for path in output_directory.iterdir()] == [CONTENT], result.stdout

"""apt with an `http://` source and no CA certificates follows the redirect to HTTPS, fails and exits with 0.

Expected: with `plain_http` in the site's settings, it updates and downloads from the site's own plain server.
"""

import functools
import http.client
import http.server
import os
import threading

import pytest

from regressions.support.cluster import create_content, find_free_port, write_files
from regressions.support.commands import apply_settings
from regressions.support.programs import create_repository, run_text_program
from regressions.support.waiting import measure_wait_time


def get_redirect(port, target, host="localhost"):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    connection.request("GET", target, headers={"Host": host})
    response = connection.getresponse()
    return response.status, response.headers["Location"]


def run_apt(directory, url):
    """Returns the exit codes of `update` and `download`."""
    config = (
        f'Dir::Etc "{directory}/etc"; Dir::State "{directory}"; Dir::Cache "{directory}"; APT::Sandbox::User "root";\n'
    )
    config += f'Dir::State::status "{directory}/status"; Acquire::Retries "0"; Acquire::Languages "none";\n'
    files = {"apt.conf": config.encode(), "etc/sources.list": f"deb [trusted=yes] {url} ./\n".encode(), "status": b""}
    write_files(directory, files)
    options = {"cwd": directory, "env": {"PATH": os.environ["PATH"], "APT_CONFIG": str(directory / "apt.conf")}}
    results = [run_text_program("apt-get", *command, **options) for command in (["update"], ["download", "p0"])]
    print(*(result.stdout for result in results))
    return [result.returncode for result in results]


@pytest.mark.bug("H171")
def test_apt_without_certificates(cluster):
    edge, port, content = cluster.edges[0], find_free_port(), create_content(1, 100_000)
    files = create_repository("debian", [content])
    cluster.publish_files(files)
    write_files(cluster.directory / "copy/mirror", files)
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=cluster.directory / "copy")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster.edit_config(edge, "^", f'http_address = "127.0.0.1:{port}"\n')
    cluster.kill_node(edge)
    cluster.start_node(edge)
    cluster.wait_until_ready(edge)
    source_url, server_url = f"http://localhost:{port}/debian", f"http://127.0.0.1:{server.server_port}/mirror"
    assert run_apt(cluster.directory / "before", source_url) == [0, 100]

    apply_settings(cluster, f'[plain_http]\n"Localhost" = "{server_url}/"\n')
    measure_wait_time(lambda: get_redirect(port, "/")[0] == 302, 30)
    assert run_apt(cluster.directory / "after", source_url) == [0, 0]
    assert (cluster.directory / "after/p0_1_all.deb").read_bytes() == content
    assert get_redirect(port, "/a%20b?c", "LOCALHOST.:80") == (302, f"{server_url}/a%20b?c")
    assert get_redirect(port, "/a", "other.test") == (301, f"https://other.test:{edge['port']}/a")
    assert get_redirect(port, "/.well-known/acme-challenge/token") == (404, None)

    apply_settings(cluster, "# No settings\n")
    measure_wait_time(lambda: get_redirect(port, "/")[0] == 301, 30)
    assert get_redirect(port, "/a") == (301, f"https://localhost:{edge['port']}/a")

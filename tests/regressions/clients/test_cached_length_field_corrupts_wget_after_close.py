"""P1: behind an nginx cache that a Python program has filled, wget with default options saves HTTP framing and exits 0.

Trigger: the request of urllib3 1.x gets chunks and W54's `Content-Range`. nginx stores that field, and sends it with chunks on its own
persistent connections. wget then fails as in W56, whatever the origin does with its connection.
Expected, as before W54's fix: the published bytes.

--control lets wget fill the cache.
"""

import urllib.request

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.programs import run_nginx, run_program


@pytest.mark.bug("W57")
def test_cached_length_field_corrupts_wget_after_close():
    FILES = {f"package-{index}": create_content(index, 100_000) for index in range(3)}

    with Cluster() as cluster:
        cluster.publish_files(FILES, "--prefix", "/pool", "--immutable", "/pool")
        # The second server block only lets `proxy_cache_path` be outside the first.
        directives = f"""location / {{ proxy_pass https://127.0.0.1:{cluster.edges[0]["port"]}; proxy_cache packages;
        proxy_http_version 1.1;  }} }}
        proxy_cache_path {cluster.directory}/nginx-cache keys_zone=packages:1m;
        server {{ listen unix:{cluster.directory}/unused;"""
        with run_nginx(cluster, directives) as (port, _):
            urls = [f"https://localhost:{port}/pool/{name}" for name in FILES]
            opener = urllib.request.build_opener(
                urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=cluster.tls_context)
            )
            opener.addheaders = [("User-Agent", "python-urllib3/1.26.5")]
            for url in [] if IS_CONTROL else urls:
                require_condition(opener.open(url).read() in FILES.values(), "urllib got other bytes")
            command = ["wget", "--no-proxy", "--timeout=5", "--ca-certificate", cluster.ca_certificate]
            result = run_program(*command, *urls, cwd=cluster.directory)
        saved = {name: (cluster.directory / name).read_bytes() for name in FILES}
    wrong_files = {name: content[:24] for name, content in saved.items() if content != FILES[name]}
    assert result.returncode == 0 and not wrong_files, f"wget exited {result.returncode}; wrong: {wrong_files}"

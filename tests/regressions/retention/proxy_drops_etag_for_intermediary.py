"""HTTP-4, DIG-1: through `splitkey proxy`, conditional requests behave as they do at the site.

An nginx that uses HTTP/1.1 and adds `X-Forwarded-For` shares the loopback proxy with other machines. `curl --etag-compare
--etag-save` runs three times. Expected: 200, 304, 304. The proxy sends the tag in a trailer, which nginx drops, so each run
downloads the file. `--control` adds `Via` instead.
"""

from client_support import IS_CONTROL, run_program, start_splitkey_proxy
from clients import run_nginx
from harness import MIB, Cluster, create_content, report_result, require_condition

with Cluster() as cluster:
    cluster.publish_files({"image": create_content(0, 2 * MIB)})
    port = start_splitkey_proxy(cluster, "--edge", cluster.edges[0]["https_address"], "localhost")
    field = "Via '1.1 nginx'" if IS_CONTROL else "X-Forwarded-For $remote_addr"
    directives = (
        f"location / {{ proxy_pass http://127.0.0.1:{port}; proxy_http_version 1.1; proxy_set_header {field}; }}"
    )
    with run_nginx(cluster, directives) as ports:
        command = ["curl", "--noproxy", "*", "-fsO", "--cacert", cluster.ca_certificate, "-w", "%{http_code}"]
        command += [f"https://localhost:{ports[0]}/image", "--etag-compare", "etag", "--etag-save", "etag"]
        results = [run_program(*command, cwd=cluster.directory) for _ in range(3)]
    require_condition(not any(result.returncode for result in results), results)
statuses = [result.output for result in results]
report_result(statuses == ["200", "304", "304"], f"statuses {statuses}")

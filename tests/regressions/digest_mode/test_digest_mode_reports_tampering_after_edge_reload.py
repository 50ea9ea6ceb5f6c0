"""AVL-1, DIG-3: after an edge reloads a re-enrolled credential, every digest download through it fails as "tampering".

Trigger: the documented steps of credentials.md: `splitkey enroll` of the same name, copy edge.pem and edge.key, and
`splitkey reload`. (A CA rotation needs them too, for each credential outside the site's directory.) No fault.
Expected: `splitkey get` exits 0 and `splitkey proxy` delivers the file, or `reload` refuses the new key.
Got: `reload` exits 0, `/ready` and curl succeed, but `get` exits 3 and `proxy` resets each response until the edge restarts.

`--control` reloads the unchanged credential.
"""

import collections
import shutil
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY
from regressions.support.programs import run_program, start_splitkey_proxy

ATTEMPT_COUNT, ATTEMPT_INTERVAL = 20, 2


@pytest.mark.manual
def test_digest_mode_reports_tampering_after_edge_reload(cluster):
    edge = cluster.edges[0]
    site = f"https://localhost:{edge['port']}"
    proxy_port = start_splitkey_proxy(cluster, site, "--edge", edge["https_address"])

    def run_get():
        return run_program(
            BINARY,
            "get",
            f"{site}/hello.txt",
            "--output",
            "-",
            "--cacert",
            cluster.ca_certificate,
            "--edge",
            edge["https_address"],
        )

    require_condition(run_get().stdout == b"hello\n", "get failed before the reload")
    if not IS_CONTROL:
        output_directory = cluster.directory / "enrolled"
        result = cluster.run_command(
            "enroll",
            edge["name"],
            "--role",
            "edge",
            "--output",
            output_directory,
            "--region",
            edge["region"],
            "--address",
            edge["https_address"],
            "--link-address",
            edge["link_address"],
        )
        require_condition(result.returncode == 0, result.output)
        for name in ("edge.pem", "edge.key"):
            shutil.copy(output_directory / name, cluster.directory / "state" / edge["name"] / name)
    result = cluster.run_command("reload", config=edge["config"])
    print(f"reload: exit {result.returncode}: {result.output}")
    outcomes = collections.Counter()
    for _ in range(ATTEMPT_COUNT):
        result = run_get()
        outcomes[f"get exit {result.returncode}"] += 1
        for label, url in (("curl through proxy", f"http://127.0.0.1:{proxy_port}"), ("curl", site)):
            exit_code = run_program("curl", "-fs", "--cacert", cluster.ca_certificate, f"{url}/hello.txt").returncode
            outcomes[f"{label} exit {exit_code}"] += 1
        time.sleep(ATTEMPT_INTERVAL)
    print("last get:", result.output)
    print("/ready:", cluster.get_endpoint(edge, "/ready").strip())
    print("status:", cluster.run_command("status").output.splitlines()[0])
    assert outcomes["get exit 0"] == outcomes["curl through proxy exit 0"] == ATTEMPT_COUNT, (
        f"in {ATTEMPT_COUNT * ATTEMPT_INTERVAL} s after the reload: {dict(outcomes)}"
    )

"""AVL-1, CRED-3, DIG-3: after an edge is enrolled again and reloaded, every digest-mode download through it fails.

Trigger: `enroll edge-0 --output DIRECTORY`, copy the new certificate and key, `reload`. docs/credentials.md prescribes that
for an expiring credential and, during `rotate-ca`, for each credential whose files are outside the site's directory.
Expected: `splitkey get` works as before, or `reload` refuses the new key.
Got: `reload` exits 0 and /ready is 200, but `get` fails for as long as the edge's relay links stay open.
--control reloads the unchanged credential.
"""

import shutil
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import run_checked


@pytest.mark.bug("H19")
def test_reenrolled_edge_fails_digest_downloads():
    with Cluster(origin_count=3) as cluster:
        edge, content = cluster.edges[0], create_content("image", 3 * MIB)
        cluster.publish_files({"image": content})

        def download_image():
            return subprocess.run(
                [
                    cluster.program,
                    "get",
                    "--quiet",
                    "--cacert",
                    cluster.ca_certificate,
                    "--edge",
                    edge["https_address"],
                    "--output",
                    "-",
                    f"https://localhost:{edge['port']}/image",
                ],
                capture_output=True,
                timeout=100,
                check=False,
            )

        require_condition(download_image().stdout == content, "`get` fails before the reload")
        if not IS_CONTROL:
            output_directory = cluster.directory / "renewed"
            run_checked(cluster, "enroll", edge["name"], "--output", output_directory)
            for name in ("edge.pem", "edge.key"):
                shutil.copy(output_directory / name, Path(edge["config"]).parent)
        reload_result = cluster.run_command("reload", config=edge["config"])
        log_line("reload:", reload_result.returncode, reload_result.output)
        exit_codes = []
        for delay in (1, 10, 30):
            time.sleep(delay)
            cluster.wait_until_ready(edge)
            result = download_image()
            exit_codes.append(result.returncode)
            log_line("get:", result.returncode, result.stderr.decode().strip()[-300:])
        log_line("status:", cluster.run_command("status").output.splitlines()[0])
    assert not any(exit_codes), f"1, 11 and 41 s after the reload, `splitkey get` exited with {exit_codes}"

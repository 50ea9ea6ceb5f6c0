"""HTTP-1 (W55): through `splitkey proxy`, `wget2 --user-agent` exits with 0 after a refusal, and repeats a refused chunk without end.

Trigger: the proxy removes `Accept-Encoding` and moved `User-Agent` before `Accept`, which left nothing to recognize.
--control never replaces the file.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program, start_splitkey_proxy


@pytest.mark.bug("W55")
def test_proxy_hides_renamed_wget2(cluster):
    content, path = create_content(1, 3 * MIB), cluster.directory / "image"
    cluster.publish_files({"image": content})
    path.write_bytes(content[:MIB])
    if not IS_CONTROL:
        content = create_content(2, 3 * MIB)
        cluster.publish_files({"image": content})
    port = start_splitkey_proxy(cluster, f"localhost:{cluster.edges[0]['port']}")
    command = ["timeout", "20", "wget2", "--no-proxy", "--user-agent=tool", f"http://127.0.0.1:{port}/image"]
    exit_code = run_program(*command, "-c", cwd=cluster.directory).returncode
    assert exit_code != 0 or path.read_bytes() == content, "wget2 -c exited with 0 and a wrong file"
    path.unlink()
    exit_code = run_program(*command, "--chunk-size=500000", cwd=cluster.directory).returncode
    assert exit_code == 0 and path.read_bytes() == content, f"wget2 --chunk-size exited with {exit_code}"

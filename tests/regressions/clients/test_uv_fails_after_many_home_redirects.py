"""HTTP-12, H32: uv cannot install any wheel once the exact redirect of `/` has had 32 targets.

Trigger: `path = "/"` has led to 33 release pages in turn. The wheel has never changed.
Expected, as in release 0.3.0: uv installs it.
Got: HEAD offers ranges, because it omits the directory's history, and the range request gets 412.
--control has 3 targets.
"""

import io
import os
import sys
import zipfile

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program


@pytest.mark.bug("H58")
def test_uv_fails_after_many_home_redirects():
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as wheel:
        wheel.writestr("demo/data", create_content(1, MIB))
        wheel.writestr("demo-1.0.dist-info/METADATA", "Metadata-Version: 2.1\nName: demo\nVersion: 1.0\n")
        wheel.writestr("demo-1.0.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        wheel.writestr("demo-1.0.dist-info/RECORD", "")

    with Cluster() as cluster:
        for number in range(3 if IS_CONTROL else 33):
            apply_settings(
                cluster, f'[[location]]\npath = "/"\nredirect = "/news/{number}.html"\nredirect_status = 302\n'
            )
        cluster.publish_files({"simple/demo/demo-1.0-py3-none-any.whl": output.getvalue()})
        command = ["uv", "pip", "install", "demo", "--no-config", "--no-cache", "--python", sys.executable]
        command += ["--default-index", f"https://localhost:{cluster.edges[0]['port']}/simple"]
        result = run_program(
            *command,
            "--target",
            cluster.directory / "target",
            env={"PATH": os.environ["PATH"], "TMPDIR": str(cluster.directory), "SSL_CERT_FILE": cluster.ca_certificate},
        )
        print(result.output)
    assert result.returncode == 0, f"uv exited {result.returncode}"

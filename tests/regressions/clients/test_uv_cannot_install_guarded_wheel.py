"""HTTP-12, BAK-5: uv cannot install a wheel whose URL is under the resume guard, because it reads metadata with ranges.

Trigger: `recover --accept-data-loss`, which guards every path for good, as `restore` does. --replace replaces the wheel instead.
Expected: a first download works. --control does neither.
"""

import io
import os
import sys
import zipfile

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program, start_splitkey_proxy


def create_wheel(seed):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as wheel:
        wheel.writestr("demo/data", create_content(seed, MIB))
        wheel.writestr("demo-1.0.dist-info/METADATA", "Metadata-Version: 2.1\nName: demo\nVersion: 1.0\n")
        wheel.writestr("demo-1.0.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        wheel.writestr("demo-1.0.dist-info/RECORD", "")
    return output.getvalue()


WHEEL_PATH = "simple/demo/demo-1.0-py3-none-any.whl"


@pytest.mark.bug("H32")
def test_uv_cannot_install_guarded_wheel(cluster):
    port = cluster.edges[0]["port"]
    cluster.publish_files({WHEEL_PATH: create_wheel(1)})
    if "--replace" in ARGUMENTS and not IS_CONTROL:
        cluster.publish_files({WHEEL_PATH: create_wheel(2)})
    elif not IS_CONTROL:
        result = cluster.run_command("recover", "--accept-data-loss")
        require_condition(result.returncode == 0, result.output)
        cluster.wait_until_ready(cluster.origins[0])
    print(run_program("uv", "--version").output)
    failures = []
    for name, url in {
        "direct": f"https://localhost:{port}",
        "proxy": f"http://127.0.0.1:{start_splitkey_proxy(cluster, f'localhost:{port}')}",
    }.items():
        result = run_program(
            "uv",
            "pip",
            "install",
            "demo",
            "--no-config",
            "--no-cache",
            "--python",
            sys.executable,
            "--default-index",
            f"{url}/simple",
            "--target",
            cluster.directory / name,
            env={
                "PATH": os.environ["PATH"],
                "TMPDIR": str(cluster.directory),
                "SSL_CERT_FILE": cluster.ca_certificate,
            },
        )
        print(f"{name}: exit {result.returncode}: {result.output}")
        failures += [name] * bool(result.returncode)
    assert not failures, f"uv failed: {failures}" if failures else "uv installed the wheel"

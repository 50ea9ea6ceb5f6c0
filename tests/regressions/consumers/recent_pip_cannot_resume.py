"""pip 26 ends with a traceback after one cut connection, instead of resuming (HTTP-3: pip's archives get `Content-Length`).

Trigger: the connection is cut once inside a wheel. This pip compares the length and resumes with `If-Range`, but only if
the response has a length. With release 0.3.0 it resumes and exits with 0.
Usage: SCRIPT VERSION. `scripts/test-regressions` installs that pip in the directory `pip-VERSION` of its environment.
"""

import io
import os
import re
import sys
import zipfile

from clients import CuttingProxy, run_program
from harness import MIB, Cluster, create_content, report_result, require_condition

WHEEL_NAME = "example-1-py3-none-any.whl"
PIP_COMMAND = [sys.executable, "-m", "pip", "--isolated", "--disable-pip-version-check", "--no-cache-dir"]
environment = {"PYTHONPATH": f"{sys.prefix}/pip-{sys.argv[1]}", "PIP_CONFIG_FILE": os.devnull}
version = re.search(r"pip (\S+)", run_program(*PIP_COMMAND, "--version", env=environment, check=True).stdout)
require_condition(version[1] == sys.argv[1], f"expected pip {sys.argv[1]}, got {version[0]}")

wheel = io.BytesIO()
with zipfile.ZipFile(wheel, "w") as archive:
    archive.writestr("example/data", create_content(1, 2 * MIB))
    archive.writestr("example-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: example\nVersion: 1\n")
    archive.writestr("example-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")

with Cluster() as cluster:
    cluster.publish_files({WHEEL_NAME: wheel.getvalue()})
    proxy = CuttingProxy(cluster.edges[0]["port"])
    if "--control" not in sys.argv:
        proxy.set_fault(MIB)
    output_path = cluster.directory / "output" / WHEEL_NAME
    options = ["--cert", cluster.ca_certificate, "--no-index", "--dest", output_path.parent]
    url = f"https://localhost:{proxy.port}/{WHEEL_NAME}"
    result = run_program(*PIP_COMMAND, "download", *options, url, env=environment)
    require_condition(proxy.has_cut != ("--control" in sys.argv), "the connection was not cut")
    report_result(
        result.returncode == 0 and output_path.read_bytes() == wheel.getvalue(),
        f"{version[0]} exits with {result.returncode}: {result.stdout.splitlines()[-1]}",
    )

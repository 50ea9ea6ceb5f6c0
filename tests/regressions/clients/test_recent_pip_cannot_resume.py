"""pip 26 ends with a traceback after one cut connection, instead of resuming (HTTP-3: pip's archives get `Content-Length`).

Trigger: the connection is cut once inside a wheel. This pip compares the length and resumes with `If-Range`, but only if
the response has a length. With release 0.3.0 it resumes and exits with 0.
Usage: SCRIPT VERSION. `scripts/test-regressions` installs that pip in the directory `pip-VERSION` of its environment.
--override has the site's settings give pip the length.
"""

import io
import os
import re
import sys
import zipfile

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import apply_settings
from regressions.support.programs import run_text_program
from regressions.support.tcp_proxies import CuttingProxy

WHEEL_NAME = "example-1-py3-none-any.whl"
OVERRIDE = '[[location]]\nprefix = "/"\nclient = [{ user_agent = "pip/26.0", needs_chunked_body = false }]\n'
PIP_COMMAND = [sys.executable, "-m", "pip", "--isolated", "--disable-pip-version-check", "--no-cache-dir"]


@pytest.mark.bug("H124", "26.3.1")
@pytest.mark.bug("H124", "26.0", xfail=True)
@pytest.mark.bug("H124", "26.0", "--override")
def test_recent_pip_cannot_resume():
    environment = {"PYTHONPATH": f"{sys.prefix}/pip-{ARGUMENTS[0]}", "PIP_CONFIG_FILE": os.devnull}
    version = re.search(r"pip (\S+)", run_text_program(*PIP_COMMAND, "--version", env=environment, check=True).stdout)
    require_condition(version[1] == ARGUMENTS[0], f"expected pip {ARGUMENTS[0]}, got {version[0]}")

    wheel = io.BytesIO()
    with zipfile.ZipFile(wheel, "w") as archive:
        archive.writestr("example/data", create_content(1, 2 * MIB))
        archive.writestr("example-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: example\nVersion: 1\n")
        archive.writestr("example-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")

    with Cluster() as cluster:
        cluster.publish_files({WHEEL_NAME: wheel.getvalue()})
        if "--override" in ARGUMENTS:
            apply_settings(cluster, OVERRIDE)
        proxy = CuttingProxy(cluster.edges[0]["port"])
        if not IS_CONTROL:
            proxy.set_fault(MIB)
        output_path = cluster.directory / "output" / WHEEL_NAME
        options = ["--cert", cluster.ca_certificate, "--no-index", "--dest", output_path.parent]
        url = f"https://localhost:{proxy.port}/{WHEEL_NAME}"
        result = run_text_program(*PIP_COMMAND, "download", *options, url, env=environment)
        require_condition(proxy.has_cut != IS_CONTROL, "the connection was not cut")
        assert result.returncode == 0 and output_path.read_bytes() == wheel.getvalue(), (
            f"{version[0]} exits with {result.returncode}: {result.stdout.splitlines()[-1]}"
        )

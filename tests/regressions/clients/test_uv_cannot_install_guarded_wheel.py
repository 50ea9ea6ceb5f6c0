"""HTTP-12, BAK-5: uv cannot install a wheel whose URL is under the resume guard, because it reads metadata with ranges.

Trigger: `recover --accept-data-loss`, which guards every path for good, as `restore` does. --replace replaces the wheel instead.
Expected: a first download works. --control does neither.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.programs import run_program, start_splitkey_proxy
from regressions.support.repositories import WHEEL_PATH, create_wheel, install_wheel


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
        result = install_wheel(cluster, url, cluster.directory / name)
        print(f"{name}: exit {result.returncode}: {result.output}")
        failures += [name] * bool(result.returncode)
    assert not failures, f"uv failed: {failures}" if failures else "uv installed the wheel"

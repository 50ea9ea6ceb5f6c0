"""CRED-1, PUB-13: only `--prefix /` gives a publisher the whole site, or lets `rollback` revert several archives.

A script's unset variable makes it `--prefix ""`. `enroll` then prints "Enrolled job for ." and grants the whole site,
takedowns included. With `--rollback`, every archive is reverted. `--dot` passes `.`, and `--control` /debian.
"""

from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.http_client import fetch_path


@pytest.mark.bug("X44")
@pytest.mark.bug("X44", "--rollback")
@pytest.mark.bug("X44", "--dot")
def test_empty_prefix_means_whole_site(cluster):
    prefix = "/debian" if IS_CONTROL else "." if "--dot" in ARGUMENTS else ""
    generation = cluster.publish_files({"index": b"good"}, "--prefix", "/debian").stdout.split()[1]
    cluster.publish_files({"index": b"bad"}, "--prefix", "/debian")
    cluster.publish_files({"index": b"other"}, "--prefix", "/ubuntu")
    if "--rollback" in ARGUMENTS:
        print(cluster.run_command("rollback", generation, "--prefix", prefix).output)
    else:
        print(cluster.run_command("enroll", "job", "--role", "publisher", "--prefix", prefix).output)
        config = Path(cluster.admin_config).parent / "job/admin.toml"
        print(cluster.run_command("takedown", "/ubuntu/index", config=config).output)
    status = fetch_path(cluster, "/ubuntu/index")[0]
    assert status == 200, f"after --prefix {prefix!r}, /ubuntu/index gets {status}"

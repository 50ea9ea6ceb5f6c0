"""PUB-14, PUB-4: a takedown during a publish that contains the same content makes that whole publish fail.

Trigger: a publish to /b uploads at 40 Mbit/s (TCP proxy). One of its files is a copy of /a/leaked, which is taken down meanwhile.
Expected: the publish confirms, and only the copy answers 404, as when the takedown comes first.
Got: the blob stays reserved but is deleted, so the commit is retried for 20 s and exits 1, blaming the network or disk space.

--control takes the file down before the publish starts. All settings are defaults.
"""

import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.tcp_proxies import ThrottlingProxy


@pytest.mark.manual
def test_takedown_fails_publish_during_upload(cluster):
    origin, content = cluster.origins[0], create_content("leaked", 1000)
    cluster.publish_files({"leaked": content}, "--prefix", "/a")
    config_path = Path(cluster.admin_config).with_name("remote.toml")
    config_path.write_text(
        Path(cluster.admin_config)
        .read_text()
        .replace(origin["link_address"], ThrottlingProxy(origin["link_address"], 5_000_000).address)
    )
    write_files(cluster.directory / "b", {"copy": content, "large": create_content("large", 40 * MIB)})
    IS_CONTROL and cluster.run_command("takedown", "/a/leaked")
    publish = subprocess.Popen(
        [cluster.program, "publish", "--config", config_path, cluster.directory / "b", "--prefix", "/b"],
        env=cluster.environment,
    )
    cluster.children.append(publish)
    time.sleep(3)
    IS_CONTROL or require_condition(
        cluster.run_command("takedown", "/a/leaked").returncode == 0, "the takedown succeeds"
    )
    assert publish.wait() == 0, f"the publish exited with {publish.returncode}"

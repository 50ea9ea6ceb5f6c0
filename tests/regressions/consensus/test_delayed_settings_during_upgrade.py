"""REP-5: while one origin runs release 0.5.0, a delayed `settings` request undoes a later one.

Trigger: two of three origins are upgraded from $SPLITKEY_0_5. A proxy holds back one `settings` request until a second
command has been confirmed.

Expected: the second command's settings remain.
Got: the first command's.

--control upgrades all three origins.

The bug was found with an earlier release in the place of 0.5.0.
"""

import contextlib
import os
import subprocess
import threading
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY
from regressions.support.consensus import ConsensusCluster
from regressions.support.tcp_proxies import StallingProxy

# More than a handshake and the requests that precede the settings.
FORWARDED_BYTE_COUNT = 12_000


@pytest.mark.bug("U4")
def test_delayed_settings_during_upgrade():
    is_holding, is_released = threading.Event(), threading.Event()

    class LongRequestProxy(StallingProxy):
        """Holds back what a client sends after FORWARDED_BYTE_COUNT bytes, until `is_released` is set."""

        def copy_bytes(self, source, destination, is_enabled):
            byte_count = 0
            with contextlib.suppress(OSError):
                while data := source.recv(65536):
                    byte_count += len(data)
                    if is_enabled is self.is_sending and byte_count > FORWARDED_BYTE_COUNT:
                        is_holding.set()
                        is_released.wait()
                    destination.sendall(data)

    with ConsensusCluster(3, 1, binary=Path(os.environ["SPLITKEY_0_5"]).resolve()) as cluster:
        cluster.program = BINARY
        for origin in cluster.origins[: 3 if IS_CONTROL else 2]:
            cluster.kill_node(origin)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        address = cluster.origins[0]["link_address"]
        proxy = LongRequestProxy(int(address.rsplit(":", 1)[1]))
        config = cluster.create_admin_config(cluster.origins[:1])
        config.write_text(config.read_text().replace(address, f"127.0.0.1:{proxy.port}"))
        first_path, second_path = cluster.directory / "first.toml", cluster.directory / "second.toml"
        first_path.write_text("# first\n" * (FORWARDED_BYTE_COUNT // 8))
        second_path.write_text("# second\n")

        delayed = subprocess.Popen([BINARY, "settings", "--config", config, first_path], env=cluster.environment)
        cluster.children.append(delayed)
        require_condition(is_holding.wait(30), "the first request was not sent")
        require_condition(cluster.run_command("settings", second_path).returncode == 0, "the second command failed")
        is_released.set()
        delayed.wait()
        first_line = cluster.run_command("settings").output.splitlines()[0]
        assert first_line == "# second", f"the settings start with {first_line!r}"

"""K8 (HTTP-1, HTTP-2): a URL whose redirect was removed under release 0.2.0 has no resume guard after the upgrade.

Trigger: under 0.2.0, a download through /latest is cut, and the redirect is replaced by other files; then the site upgrades.
Expected: 412 for the resumption. Got: `curl -L -C -` exits 0 with a mixed file.

`--control` removes the redirect after the upgrade. Needs `$SPLITKEY_0_2`.
"""

import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, Cluster, create_content
from regressions.support.commands import apply_settings, upgrade_stopped_site
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W12")
def test_redirect_removed_before_upgrade():
    with Cluster(binary=os.path.abspath(os.environ["SPLITKEY_0_2"])) as cluster:
        old_content, new_content = create_content(1, 4 * MIB), create_content(2, 4 * MIB)
        proxy = TruncatingProxy(cluster.edges[0]["port"])

        def run_curl():
            return run_program(
                "curl",
                "-fsLO",
                "-C",
                "-",
                "--cacert",
                cluster.ca_certificate,
                f"https://localhost:{proxy.port}/latest/image.iso",
                cwd=cluster.directory,
            ).returncode

        def remove_redirect():
            cluster.publish_files({"latest/image.iso": new_content})
            apply_settings(cluster, "# no settings\n")

        def upgrade_cluster():
            upgrade_stopped_site(cluster, BINARY)
            time.sleep(10)  # The leader starts catalog format 3 in the background.

        cluster.publish_files({"release-1/image.iso": old_content})
        apply_settings(cluster, '[[location]]\nprefix = "/latest"\nredirect = "/release-1"\n')
        proxy.schedule_cuts(MIB)
        require_condition(run_curl() != 0 and proxy.cut_count == 0, "the first download was not cut")
        for run_step in (upgrade_cluster, remove_redirect) if IS_CONTROL else (remove_redirect, upgrade_cluster):
            run_step()
        exit_code, saved = run_curl(), (cluster.directory / "image.iso").read_bytes()
    assert exit_code != 0 or saved == new_content, (
        f"curl exited {exit_code}; the file is mixed: {saved[:1000] == old_content[:1000] and saved[-1000:] == new_content[-1000:]}"
    )

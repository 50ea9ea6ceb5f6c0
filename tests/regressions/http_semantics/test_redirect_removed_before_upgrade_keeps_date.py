"""HTTP-2 (W12): the date of a URL does not advance if release 0.2.0 removed its redirect.

Trigger: under 0.2.0, /latest is a redirect to a file, and is then replaced by an older file of its own. The site upgrades.
Expected: `curl -z` fetches the other content. Got: 304, so it keeps the file that the redirect led to.
`--through-0.3` replaces the settings once more under release 0.3.0.
`--control` removes the redirect after the upgrade. Needs `$SPLITKEY_0_2`.
"""

import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster
from regressions.support.commands import apply_settings, upgrade_stopped_site
from regressions.support.programs import run_program


@pytest.mark.bug("W12")
@pytest.mark.bug("W12", "--through-0.3", xfail=True, strict=False)
def test_redirect_removed_before_upgrade_keeps_date():
    with Cluster(binary=os.path.abspath(os.environ["SPLITKEY_0_2"])) as cluster:
        output_path = cluster.directory / "index"

        def fetch_content():
            url = f"https://localhost:{cluster.edges[0]['port']}/latest/index"
            options = ["--time-cond", output_path, "--output", output_path, "--cacert", cluster.ca_certificate]
            result = run_program("curl", "--fail", "--silent", "--location", "--remote-time", *options, url)
            require_condition(result.returncode == 0, result.output)
            return output_path.read_bytes()

        def remove_redirect():
            apply_settings(cluster, "# no settings\n")
            if "--through-0.3" in ARGUMENTS and not IS_CONTROL:
                upgrade_cluster(os.path.abspath(os.environ["SPLITKEY_0_3"]))
                apply_settings(cluster, "# still no settings\n")

        def upgrade_cluster(binary=BINARY):
            upgrade_stopped_site(cluster, binary)
            time.sleep(10)  # The leader starts the next catalog format in the background.

        cluster.publish_files({"latest/index": b"own"})
        time.sleep(2)
        cluster.publish_files({"release-1/index": b"target"})
        apply_settings(cluster, '[[location]]\nprefix = "/latest"\nredirect = "/release-1"\n')
        require_condition(fetch_content() == b"target", "the redirect was not followed")
        for run_step in (upgrade_cluster, remove_redirect) if IS_CONTROL else (remove_redirect, upgrade_cluster):
            run_step()
        content = fetch_content()
    assert content == b"own", f"after the redirect's removal, curl has {content}"

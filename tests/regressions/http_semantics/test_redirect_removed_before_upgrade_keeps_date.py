"""HTTP-2 (W12): the date of a URL does not advance if release 0.2.0 removed its redirect.

Trigger: under 0.2.0, /latest is a redirect to a file, and is then replaced by an older file of its own. The site upgrades.
Expected: `curl -z` fetches the other content. Got: 304, so it keeps the file that the redirect led to.
The URL's date must also be later than that of the earlier copy, because other clients get it and compare it themselves.
`--same-date` gives both files one modification time.
`--through-0.3` replaces the settings once more under release 0.3.0, which forgets that 0.2.0 had any. That is a limit:
see journal/bugs/w12-undated-settings.md. `--reapplied` then follows the remedy of docs/upgrading.md.
`--control` removes the redirect after the upgrade. Needs `$SPLITKEY_0_2`.
"""

import os
import time
from email.utils import parsedate_to_datetime

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster, write_files
from regressions.support.commands import apply_settings, run_checked, upgrade_stopped_site
from regressions.support.http_client import get_response
from regressions.support.programs import run_program

MODIFICATION_TIME = 1_700_000_000
REDIRECT = '[[location]]\nprefix = "/latest"\nredirect = "/release-1"\n'


@pytest.mark.bug("W12")
@pytest.mark.bug("W12", "--same-date")
@pytest.mark.bug("W12", "--through-0.3", xfail=True)
@pytest.mark.bug("W12", "--through-0.3", "--reapplied")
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

        tree, copy_date = cluster.directory / "tree", MODIFICATION_TIME + (0 if "--same-date" in ARGUMENTS else 2)
        write_files(tree, {"latest/index": b"own", "release-1/index": b"target"})
        os.utime(tree / "latest/index", (MODIFICATION_TIME,) * 2)
        os.utime(tree / "release-1/index", (copy_date,) * 2)
        run_checked(cluster, "publish", tree)
        apply_settings(cluster, REDIRECT)
        require_condition(fetch_content() == b"target", "the redirect was not followed")
        for run_step in (upgrade_cluster, remove_redirect) if IS_CONTROL else (remove_redirect, upgrade_cluster):
            run_step()
        if "--reapplied" in ARGUMENTS:
            apply_settings(cluster, REDIRECT)
            apply_settings(cluster, "# no settings\n")
        content = fetch_content()
        date = parsedate_to_datetime(get_response(cluster, "/latest/index")[1]["last-modified"]).timestamp()
    assert content == b"own", f"after the redirect's removal, curl has {content}"
    assert date > copy_date, f"the URL's date went from {copy_date} to {date}"

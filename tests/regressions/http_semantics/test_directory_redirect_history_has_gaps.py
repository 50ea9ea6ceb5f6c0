"""HTTP-2, P1: `wget -r -c` of /latest/ joins two versions and exits 0 in two cases that the redirects' history misses.

Each argument selects a case; the default is all. The first run is cut inside image.iso, then the settings change.
  many:  `path = "/latest/"` has led to 40 nightly directories, of which only the last has image.iso. Then /latest becomes
         an ordinary directory.
  root:  /latest/ was an ordinary directory, and now redirects to `/`, which has another image.iso.
Expected: the new image or a failure. Got: exit 0 with the start of the old image and the rest of the new one.
`--control` has 3 nightly directories, and redirects to /new/ instead of `/`.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy

INDEX = b'<html><a href="image.iso">image</a></html>'


def set_redirect(cluster, target):
    apply_settings(cluster, f'[[location]]\npath = "/latest/"\nredirect = "{target}"\nredirect_status = 302\n')


def publish_image(cluster, directory, content):
    cluster.publish_files({f"{directory}/image.iso": content, f"{directory}/index.html": INDEX})


@pytest.mark.bug("W33")
def test_directory_redirect_history_has_gaps():
    OLD_CONTENT, NEW_CONTENT = create_content(1, 4 * MIB), create_content(2, 4 * MIB)

    def run_case(cluster, case):
        """Returns wget's exit code and its file after the second run."""
        proxy, directory = TruncatingProxy(cluster.edges[0]["port"]), cluster.directory / "mirror"
        directory.mkdir()
        command = ["wget", "--no-hsts", f"--ca-certificate={cluster.ca_certificate}", "--tries=1", "-e", "robots=off"]
        command += ["-r", "-l1", "-nd", "-c", "-A", "iso", f"https://localhost:{proxy.port}/latest/"]
        if case == "many":
            nightly_count = 3 if IS_CONTROL else 40
            publish_image(cluster, f"nightly-{nightly_count:02}", OLD_CONTENT)
            for number in range(1, nightly_count + 1):
                set_redirect(cluster, f"/nightly-{number:02}/")
        else:
            publish_image(cluster, "latest", OLD_CONTENT)
        proxy.schedule_cuts(MIB)
        require_condition(run_program(*command, cwd=directory).returncode == 4, f"{case}: the first run was not cut")
        if case == "many":
            publish_image(cluster, "latest", NEW_CONTENT)
            apply_settings(cluster, "# No settings.\n")
        else:
            publish_image(cluster, "new" if IS_CONTROL else "", NEW_CONTENT)
            set_redirect(cluster, "/new/" if IS_CONTROL else "/")
        return run_program(*command, cwd=directory).returncode, (directory / "image.iso").read_bytes()

    failures = []
    for case in [argument for argument in ARGUMENTS if argument != "--control"] or ["many", "root"]:
        with Cluster() as cluster:
            exit_code, saved = run_case(cluster, case)
        is_mixed = saved[:64] == OLD_CONTENT[:64] and saved[-64:] == NEW_CONTENT[-64:]
        print(f"{case}: exit {exit_code}, {len(saved)} bytes, mixed: {is_mixed}")
        if exit_code == 0 and saved != NEW_CONTENT:
            failures.append(case)
    assert not failures, f"wget exited 0 with a wrong file in the cases {failures}"

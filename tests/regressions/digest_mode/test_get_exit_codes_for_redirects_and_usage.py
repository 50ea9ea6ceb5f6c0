"""DIG-3: `splitkey get` exits 2 (usage) for the site's redirects, and 1 (local error) for a usage error.

Triggers: a redirect loop; a redirect to http://; a URL without a file name and no `--output`.
Expected: 7 (another status) or 5 for the redirects, and 2 for the missing option. Got: 2, 2 and 1.

`--control` requests a missing file (7) and an http:// URL (2).
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program


@pytest.mark.bug("B17")
def test_get_exit_codes_for_redirects_and_usage(cluster):
    edge = cluster.edges[0]
    authority = f"localhost:{edge['port']}"
    apply_settings(
        cluster,
        f'[[location]]\npath = "/loop"\nredirect = "/loop"\n[[location]]\npath = "/plain"\nredirect = "http://{authority}/"\n',
    )
    expected_codes = (
        {f"https://{authority}/missing": {7}, f"http://{authority}/hello.txt": {2}}
        if IS_CONTROL
        else {
            f"https://{authority}/loop": {5, 7},
            f"https://{authority}/plain": {5, 7},
            f"https://{authority}/": {2},
        }
    )
    codes = {
        url: run_program(
            BINARY,
            "get",
            url,
            "--cacert",
            cluster.ca_certificate,
            "--edge",
            edge["https_address"],
            cwd=cluster.directory,
        ).returncode
        for url in expected_codes
    }
    assert all(code in expected_codes[url] for url, code in codes.items()), f"exit codes {codes}"

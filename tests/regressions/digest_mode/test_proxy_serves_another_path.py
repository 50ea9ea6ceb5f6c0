"""DIG-1, HTTP-6, HTTP-8: `splitkey proxy` answers 200 with another file than the site has at that path.

Triggers, without a fault:
  1. A backslash in the path, which curl sends as it is, becomes a slash.
  2. `/SECOND_HOST` without a final slash serves that site's root with no redirect, so its relative links lead into the first site.
Expected: the file that the site serves, or an error. Got: /a/b for /a\\b, and the first site's file for the second's.

`--control` escapes the backslash and adds the final slash.
"""

import re
import urllib.parse

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program, start_splitkey_proxy


@pytest.mark.bug("W13")
def test_proxy_serves_another_path(cluster):
    edge = cluster.edges[0]
    cluster.publish_files(
        {"a\\b": b"backslash", "a/b": b"slash", "notes": b"first site", "second/notes": b"second site"}
    )
    apply_settings(cluster, '[roots]\n"127.0.0.1" = "/second"\n')
    sites = [f"https://{host}:{edge['port']}" for host in ("localhost", "127.0.0.1")]
    proxy_url = f"http://127.0.0.1:{start_splitkey_proxy(cluster, *sites, '--edge', edge['https_address'])}"

    def get_body(url, *options):
        return run_program("curl", "-fsL", "--cacert", cluster.ca_certificate, *options, url).stdout.decode()

    path = "/a%5Cb" if IS_CONTROL else "/a\\b"
    require_condition(get_body(sites[0] + path) == "backslash", "the site does not serve the path with a backslash")
    listing, _, listing_url = get_body(
        f"{proxy_url}/127.0.0.1{'/' if IS_CONTROL else ''}", "-w", "\n%{url_effective}"
    ).rpartition("\n")
    link = re.search(r'href="(notes)"', listing)
    results = get_body(proxy_url + path), get_body(urllib.parse.urljoin(listing_url, link[1])) if link else ""
    assert results[0] in ("backslash", "") and results[1] in ("second site", ""), (
        f"{path} gave {results[0]!r}; the second site's link gave {results[1]!r}"
    )

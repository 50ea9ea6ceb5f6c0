"""A rule that denies `DIRECTORY/index.html` does not apply at `DIRECTORY/`, which serves the same file.

Expected: 403 with the rule's message at both URLs, also from `splitkey get`. Got: 200 and the file.
--control requests only the file's own URL.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response
from regressions.support.programs import run_text_program

RULES = '[[rule]]\nname = "page"\naction = "deny"\npaths = ["/a/index.html"]\nmessage = "Use \\u001brsync."\n'


@pytest.mark.bug("X100")
def test_index_file_evades_rule(cluster):
    cluster.publish_files({"a/index.html": b"page", "a/other": b"other", "b/index.html": b"page"})
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text(RULES)
    run_checked(cluster, "rules", rules_path)
    path = "/a/index.html" if IS_CONTROL else "/a/"
    statuses = [get_response(cluster, target)[0] for target in (path, "/a/index.html", "/a/other", "/b/")]
    assert statuses == [403, 403, 200, 200]
    url = f"https://localhost:{cluster.edges[0]['port']}{path}"
    result = run_text_program(BINARY, "get", url, "--output", "-", "--cacert", cluster.ca_certificate)
    assert result.returncode == 7 and "Use  rsync." in result.stdout, result.stdout

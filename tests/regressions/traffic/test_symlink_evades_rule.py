"""TRF-2: a file below a denied path is served through a symlink that leads to it.

Trigger: a rule denies /releases/12, and the tree has the usual symlink `stable -> releases/12`.
Expected: 403 at both URLs, or a warning that names the symlink from `rules`. Got: 200 and the file.
--control adds the symlink's path to the rule.
"""

import json

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response


@pytest.mark.bug("X611", xfail=True)
def test_symlink_evades_rule(cluster, tmp_path):
    source, rules_path = tmp_path / "source", tmp_path / "rules.toml"
    write_files(source, {"releases/12/restricted.iso": b"restricted"})
    (source / "stable").symlink_to("releases/12")
    run_checked(cluster, "publish", source)
    paths = ["/releases/12", *["/stable"] * IS_CONTROL]
    rules_path.write_text(f'[[rule]]\nname = "export"\naction = "deny"\npaths = {json.dumps(paths)}\n')
    result = run_checked(cluster, "rules", rules_path)
    require_condition(get_response(cluster, "/releases/12/restricted.iso")[0] == 403, "the rule does not apply")
    status, _, body = get_response(cluster, "/stable/restricted.iso")
    assert status == 403 or "/stable" in result.stderr, f"status {status} and {body} after: {result.output}"

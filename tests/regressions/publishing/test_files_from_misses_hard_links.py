"""PUB-5, PUB-1: `--files-from` leaves the other hard links of a listed file public, or with their old content.

Trigger: a file with two links gets mode 600, and the list names one link. With --rewrite, it is rewritten in place.
Expected: the other link follows, as with `--itemized-from`, or the command fails or names it.
Got: exit 0, and the old content at the other link. --control lists both links.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.http_client import get_response


@pytest.mark.bug("W604", xfail=True)
@pytest.mark.bug("W604", "--rewrite", xfail=True)
def test_files_from_misses_hard_links(cluster, tmp_path):
    source, list_path = tmp_path / "source", tmp_path / "list"
    write_files(source, {"releases/1.0.iso": b"old", "current/README": b"readme"})
    (source / "current/latest.iso").hardlink_to(source / "releases/1.0.iso")
    run_checked(cluster, "publish", source)
    if "--rewrite" in ARGUMENTS:
        (source / "releases/1.0.iso").write_bytes(b"new")
    else:
        (source / "releases/1.0.iso").chmod(0o600)
    list_path.write_text("releases/1.0.iso\n" + "current/latest.iso\n" * IS_CONTROL)
    result = run_logged(cluster, "publish", source, "--files-from", list_path)
    status, _, body = get_response(cluster, "/current/latest.iso")
    is_reported = result.returncode != 0 or "link" in result.stderr
    assert is_reported or body != b"old", f"status {status} and {body} after: {result.output}"

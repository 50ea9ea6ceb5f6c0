"""HTTP-5 (W72): behind an anonymous squid, a resumed `curl --etag-compare` without a tag hangs after its last byte.

Trigger: squid has `via off` and `forwarded_for delete`, so it gets a chunked 206, whose last chunk it never sends on.
Expected, as in release 0.3.0: exit 0. With --control, squid has default settings.
With --python, the request has the `User-Agent` of requests in place of the tag. Release 0.3.0 fails that too.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster, create_content, write_files
from regressions.support.programs import ANONYMOUS_DIRECTIVES, run_program, run_squid

OPTIONS = ["-A", "python-requests/2.31"] if "--python" in ARGUMENTS else ["--etag-compare", "tag", "--etag-save", "tag"]


@pytest.mark.bug("H136")
@pytest.mark.bug("H136", "--python")
def test_anonymous_squid_never_ends_range():
    CONTENT = create_content(0, 300_000)

    with Cluster() as cluster, run_squid(cluster, "" if IS_CONTROL else ANONYMOUS_DIRECTIVES) as port:
        cluster.publish_files({"a.iso": CONTENT})
        write_files(cluster.directory, {"a.iso": CONTENT[:100_000]})
        command = ["curl", "-fsS", "--max-time", "10", "--noproxy", "", "--proxy", f"http://127.0.0.1:{port}", *OPTIONS]
        url = f"http://localhost:{cluster.edges[0]['port']}/a.iso"
        result = run_program(*command, "-C", "-", "-O", url, cwd=cluster.directory)
        saved = (cluster.directory / "a.iso").read_bytes()
    assert result.returncode == 0 and saved == CONTENT, f"curl exited {result.returncode} with {len(saved)} bytes"

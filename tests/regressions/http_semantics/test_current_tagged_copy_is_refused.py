"""`curl -C - --etag-compare` fails at every run although its copy is complete and current (HTTP-4: RFC 9110's conditions).

Trigger: the URL has had other content. curl sends the current tag and a range that starts at the end of the file, and
gets the resume guard's 412 in place of 304. No cache or fault is involved. Release 0.3.0 answers 304.
With --listing, the URL is a directory's. With --user-agent, curl has its own `User-Agent`.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import create_content
from regressions.support.http_client import fetch_path
from regressions.support.programs import run_text_program


@pytest.mark.bug("B69")
@pytest.mark.bug("B69", "--listing")
@pytest.mark.bug("B69", "--user-agent")
def test_current_tagged_copy_is_refused(cluster):
    content = create_content(2, 100_000)
    if not IS_CONTROL:
        cluster.publish_files({"daily.iso": create_content(1, 90_000)})
    cluster.publish_files({"daily.iso": content})
    output_path, etag_path = cluster.directory / "daily.iso", cluster.directory / "etag"
    command = ["curl", "-fs", "--noproxy", "*", "--cacert", cluster.ca_certificate, "-w", "%{http_code}"]
    command += ["-C", "-", "--etag-save", etag_path, "--etag-compare", etag_path, "-o", output_path]
    command += ["--user-agent", "mirror-job"] * ("--user-agent" in ARGUMENTS)
    path = "/daily.iso"
    if "--listing" in ARGUMENTS:
        path, content = "/", fetch_path(cluster, "/")[2]
    command.append(f"https://localhost:{cluster.edges[0]['port']}{path}")
    run_text_program(*command, check=True)
    require_condition(output_path.read_bytes() == content and etag_path.read_text(), "the first download is incomplete")
    outcomes = [(result.returncode, result.stdout) for result in (run_text_program(*command) for _ in range(3))]
    assert outcomes == [(0, "304")] * 3, f"exit codes and statuses of three further runs: {outcomes}"

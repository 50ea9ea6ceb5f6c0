"""HTTP-4, P1: `?version=` equals `If-Match`, also in a redirect's target.

A file's URL becomes a redirect to `/current.iso?version=ETAG`, where `resume_guard` is lifted.
wget has a partial copy of that version.
Trigger: the file is replaced before `wget -c`. Expected: 412. Got: exit 0 and a mix of both versions.
`--control` does not replace the file.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_settings_command
from regressions.support.http_client import fetch_path
from regressions.support.programs import run_text_program


@pytest.mark.bug("W77")
def test_wget_resume_ignores_redirect_version(cluster):
    content = create_content(1, MIB)
    cluster.publish_files({"current.iso": content, "release.iso": content})
    etag = fetch_path(cluster, "/current.iso")[1]["etag"].strip('"')
    redirect = f'{{ path = "/release.iso", redirect = "/current.iso?version={etag}" }}'
    result = run_settings_command(cluster, f'location = [{{ prefix = "/", resume_guard = "0s" }}, {redirect}]')
    require_condition(result.returncode == 0, result.output)
    write_files(cluster.directory, {"release.iso": content[:1000]})
    if not IS_CONTROL:
        cluster.publish_files({"current.iso": create_content(2, MIB)})
    url = f"https://localhost:{cluster.edges[0]['port']}/release.iso"
    options = ["-c", "--no-proxy", "--tries=2", "--ca-certificate", cluster.ca_certificate]
    result = run_text_program("wget", *options, url, cwd=cluster.directory)
    is_intact = (cluster.directory / "release.iso").read_bytes() == content
    assert is_intact or (result.returncode != 0 and not IS_CONTROL), (
        f"wget exits with {result.returncode}; the file is the requested version: {is_intact}"
    )

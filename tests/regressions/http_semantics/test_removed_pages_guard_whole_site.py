"""HTTP-5, HTTP-12: once 1,025 removed pages redirect to the home page, no download of any file can be resumed.

Trigger: 1,100 pages such as /blog/7.html are published, removed, and redirected to `/`. `curl --continue-at -` and `wget -c`
then resume an image that has never changed.
Expected, as in release 0.3.0: 206. Got: 412. The former files count as former directories, of which 1,024 are examined.
--control has 1,000 pages.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program


@pytest.mark.bug("H69")
def test_removed_pages_guard_whole_site(cluster):
    CONTENT = create_content(1, 4 * MIB)
    paths = [f"/blog/{index}.html" for index in range(1000 if IS_CONTROL else 1100)]

    cluster.publish_files({"/image.iso": CONTENT} | {path: path.encode() for path in paths})
    result = cluster.run_command("remove", "/blog")
    require_condition(result.returncode == 0, result.output)
    apply_settings(cluster, "".join(f'[[location]]\npath = "{path}"\nredirect = "/"\n' for path in paths))
    url, output_path = f"https://localhost:{cluster.edges[0]['port']}/image.iso", cluster.directory / "image.iso"
    failures = {}
    for command in (
        ["curl", "-sSf", "--cacert", cluster.ca_certificate, "--continue-at", "-", "-O"],
        ["wget", "-nv", "--no-hsts", f"--ca-certificate={cluster.ca_certificate}", "-c"],
    ):
        output_path.write_bytes(CONTENT[:MIB])
        result = run_program(*command, url, cwd=cluster.directory)
        if output_path.read_bytes() != CONTENT:
            failures[command[0]] = (result.returncode, result.output[-70:])
    assert not failures, f"failed resumptions: {failures}"

"""P4, HTTP-12: `aria2c --continue` exits 0 and leaves the truncated file under its name. Release 0.3.0 completes it.

Trigger: aria2 has a browser's `User-Agent` and sends `Connection`, as the commands of "copy as aria2" do
(`--no-keep-alive`: with `--enable-http-keep-alive=false`). The origin takes it for Java and answers without
`Content-Length`. The first run is cut, and the same command runs again.
Expected: image.iso is complete. Got: exit 0 with image.iso still truncated; the download starts again into image.1.iso.
`--control` leaves out the `Connection` field.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W27")
@pytest.mark.bug("W27", "--no-keep-alive")
def test_aria2_continue_keeps_truncated_file(cluster):
    content, proxy = create_content(1, 4 * MIB), TruncatingProxy(cluster.edges[0]["port"])
    cluster.publish_files({"image.iso": content})
    directory = cluster.directory / "downloads"
    directory.mkdir()
    command = ["aria2c", "--continue", "--max-tries=1", "--user-agent=Mozilla/5.0"]
    command += [f"--ca-certificate={cluster.ca_certificate}", f"https://localhost:{proxy.port}/image.iso"]
    if not IS_CONTROL:
        is_closing = "--no-keep-alive" in ARGUMENTS
        command.append("--enable-http-keep-alive=false" if is_closing else "--header=Connection: keep-alive")
    proxy.schedule_cuts(MIB)
    require_condition(run_program(*command, cwd=directory).returncode != 0, "the first run was not cut")
    exit_code = run_program(*command, cwd=directory).returncode
    sizes = {path.name: path.stat().st_size for path in sorted(directory.iterdir())}
    is_complete = (directory / "image.iso").read_bytes() == content
    assert is_complete, f"the second run exited {exit_code} with {sizes}; image.iso has {len(content)} bytes"

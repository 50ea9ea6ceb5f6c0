"""P4: a download counts as complete only when the client verifies the final record.

Trigger: `wget -N --header 'Connection: close'` is cut, and the same command runs again. It is taken for urllib and gets no
Content-Length, so it compares only the dates.
Expected, as in release 0.3.0: the whole file. Got: exit 0 with the truncated file, on every later run.

--control leaves out the header.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import run_text_program
from regressions.support.tcp_proxies import CuttingProxy


@pytest.mark.bug("W50")
def test_wget_with_close_keeps_truncated_file():
    CONTENT = create_content("image", 4 * MIB)

    with Cluster() as cluster:
        cluster.publish_files({"image.iso": CONTENT})
        time.sleep(3)  # The partial file must not have the date of the publish, as in W24.
        proxy = CuttingProxy(cluster.edges[0]["port"])
        command = ["wget", "-N", "--no-proxy", "--tries=1", "-P", cluster.directory]
        command += ["--ca-certificate", cluster.ca_certificate, f"https://localhost:{proxy.port}/image.iso"]
        if not IS_CONTROL:
            command.append("--header=Connection: close")
        proxy.set_fault(remaining_bytes=MIB)
        require_condition(run_text_program(*command).returncode != 0, "the first run was not cut")
        proxy.set_fault()
        exit_code, saved = run_text_program(*command).returncode, (cluster.directory / "image.iso").read_bytes()
    assert bool(exit_code) or saved == CONTENT, (
        f"the second run exited {exit_code} with {len(saved)} of {len(CONTENT)} bytes"
    )

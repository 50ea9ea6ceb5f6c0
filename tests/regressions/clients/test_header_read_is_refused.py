"""HTTP-12: a range that cannot be a resumption gets the resume guard's 412.

Trigger: curl reads the first or the last bytes of a file whose URL has had other content. --control never replaces it.
Expected, as from nginx: those bytes, if the client is freshclam or the location has `reads_file_ends`.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program


@pytest.mark.bug("B100")
@pytest.mark.bug("B100", "--freshclam")
def test_header_read_is_refused(cluster):
    content, output_path = create_content(2, 3 * MIB), cluster.directory / "part"
    if not IS_CONTROL:
        cluster.publish_files({"image.zip": create_content(1, 3 * MIB)})
    cluster.publish_files({"image.zip": content})
    command = ["curl", "-fsS", "--noproxy", "*", "--cacert", cluster.ca_certificate, "-o", output_path]
    if "--freshclam" in ARGUMENTS:
        command += ["--user-agent", "ClamAV/1.4.3 (OS: Linux, ARCH: x86_64, CPU: x86_64, UUID: 0)"]
    else:
        apply_settings(cluster, '[[location]]\nprefix = "/"\n[[location.client]]\nreads_file_ends = true\n')
    parts = {"0-511": content[:512], "0-32767": content[:32768], "-22": content[-22:], "-1048576": content[-MIB:]}
    for byte_range, expected_bytes in parts.items():
        result = run_program(*command, "-r", byte_range, f"https://localhost:{cluster.edges[0]['port']}/image.zip")
        assert result.returncode == 0 and output_path.read_bytes() == expected_bytes, f"{byte_range}: {result.output}"

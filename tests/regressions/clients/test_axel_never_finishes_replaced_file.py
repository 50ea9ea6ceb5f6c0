"""Hang (a side effect of HTTP-1): a fresh `axel URL` of a file that was ever replaced never ends.

Trigger: publish a file twice, and then download it with axel's defaults. No fault and no partial file.
Expected: the file, or an error. Got: axel's size probe gets 206, so it starts segments, which get 412. It repeats them without
limit or message, each with a new TLS handshake at the origin (about 40 a second).

`--control` publishes the file once. Needs axel (seen with 2.17.11).
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program

TIMEOUT = 60


@pytest.mark.bug("H27")
def test_axel_never_finishes_replaced_file(cluster):
    content, output_path = create_content(2, 8 * MIB), cluster.directory / "image.iso"
    if not IS_CONTROL:
        cluster.publish_files({"image.iso": create_content(1, 8 * MIB)})
    cluster.publish_files({"image.iso": content})
    try:
        # axel's host name verification rejects the development certificate.
        result = run_program(
            "axel",
            "--insecure",
            "--output",
            output_path,
            f"https://localhost:{cluster.edges[0]['port']}/image.iso",
            timeout=TIMEOUT,
        )
    except subprocess.TimeoutExpired:
        metrics = cluster.get_metrics(cluster.origins[0], "origin_(responses|handshakes)_total")
        pytest.fail(f"axel still ran after {TIMEOUT} s, with {output_path.stat().st_size} bytes written: {metrics}")
    is_complete = output_path.exists() and output_path.read_bytes() == content
    assert is_complete or (result.returncode != 0 and not IS_CONTROL), (
        f"axel exited {result.returncode}; the file is complete: {is_complete}"
    )

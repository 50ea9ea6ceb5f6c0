"""HTTP-1, P5 (as H27 for axel): `wget2 --chunk-size` never finishes a file that was once replaced.

Trigger: the path has had other content. There is no fault, and no partial file.
Expected: the file, or a prompt failure. Got: wget2 repeats its first chunk without limit, with
hundreds of handshakes and 412 responses a second, and the output file holds the 412's text.
With --control, the path has had only one version.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program


@pytest.mark.bug("H106")
def test_wget2_repeats_refused_chunk(cluster):
    content = create_content(1, 3 * MIB)
    if not IS_CONTROL:
        cluster.publish_files({"image": create_content(2, 3 * MIB)})
    cluster.publish_files({"image": content})
    url = f"https://localhost:{cluster.edges[0]['port']}/image"
    command = ["timeout", 15, "wget2", "--ca-certificate", cluster.ca_certificate, "--chunk-size=1M", url]
    exit_code = run_program(*command, cwd=cluster.directory).returncode
    refusal_count = cluster.sum_metrics(cluster.origins[0], 'origin_responses_total.*"412"')
    is_correct = exit_code != 124 and (exit_code != 0 or (cluster.directory / "image").read_bytes() == content)
    assert is_correct, f"wget2 exited {exit_code} (124 is the timeout) after {refusal_count:.0f} responses with 412"

"""HTTP-12, HTTP-13: `fetch` of undici 7.28.0 ends its process with an assertion at the end of a large file.

Trigger: the file has `tagging.min_takeover_size`, so its connection closes with the last byte, while the reader has paused it.
Expected: every download completes, as from nginx. --control has a smaller file, whose connection stays open.
"""

import os

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_text_program

DOWNLOAD_COUNT = 20
SCRIPT = """
const { fetch } = require(process.env.UNDICI);
const { pipeline } = require("node:stream/promises");
fetch(process.argv[1]).then((response) => pipeline(response.body, require("node:fs").createWriteStream("image")));
"""


@pytest.mark.bug("H649")
def test_undici_crashes_after_large_file(deployed_cluster):
    cluster, content = deployed_cluster, create_content(1, (127 if IS_CONTROL else 128) * MIB)
    cluster.publish_files({"image": content})
    url = f"https://localhost:{cluster.edges[0]['port']}/image"
    environment = {**os.environ, "NODE_EXTRA_CA_CERTS": cluster.ca_certificate}
    for _ in range(DOWNLOAD_COUNT):
        result = run_text_program("node", "--eval", SCRIPT, url, env=environment, cwd=cluster.directory)
        assert result.returncode == 0, result.stdout
        is_complete = (cluster.directory / "image").read_bytes() == content
        assert is_complete

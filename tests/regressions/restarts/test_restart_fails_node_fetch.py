"""AVL-1: a restart in place fails the downloads of Node.js's `fetch` whose reader is slower than the network.

The replaced process closes a kept-alive connection right after its response, which has no `Connection: close`. `fetch` then reports
"other side closed" if it meets the end of the connection while its reader has paused it, although every byte has arrived.
apt gets a delayed end for the same reason. nginx's reload has the same effect. `--edge` restarts the edge instead of the origin.
The control has no restart.
"""

import os
import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import create_content

DOWNLOAD_COUNT = 4
SCRIPT = """
const responses = await Promise.all(process.argv.slice(1).map((url) => fetch(url)));
console.log("started");
async function readBody(response) {
  try {
    for await (const chunk of response.body) await new Promise((resolve) => setTimeout(resolve, chunk.length / 6000));
    return "complete";
  } catch (error) {
    return error.cause?.message ?? error.message;
  }
}
console.log((await Promise.all(responses.map(readBody))).join("\\n"));
"""


@pytest.mark.bug("H650", xfail=True)
@pytest.mark.bug("H650", "--edge", xfail=True)
def test_restart_fails_node_fetch(cluster):
    cluster.publish_files({"archive.tar": create_content(1, 30_000_000)})
    urls = [f"https://localhost:{cluster.edges[0]['port']}/archive.tar"] * DOWNLOAD_COUNT
    process = subprocess.Popen(
        ["node", "--input-type=module", "--eval", SCRIPT, *urls],
        env={"PATH": os.environ["PATH"], "NODE_EXTRA_CA_CERTS": cluster.ca_certificate},
        stdout=subprocess.PIPE,
        text=True,
    )
    cluster.children.append(process)
    require_condition(process.stdout.readline() == "started\n", "the downloads did not start")
    if not IS_CONTROL:
        result = cluster.restart_node(cluster.edges[0] if "--edge" in ARGUMENTS else cluster.origins[0])
        require_condition(result.returncode == 0, result.output)
    assert process.stdout.read().splitlines() == ["complete"] * DOWNLOAD_COUNT

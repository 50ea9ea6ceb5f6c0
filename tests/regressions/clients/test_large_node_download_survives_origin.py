"""AVL-1: Node's download of a large file, whose close is left to the client, survives the crash of its origin.

The reader pauses after the head until the origin is dead. A second request follows at once, and must not cross the close.
"""

import os
import subprocess

import pytest

from regressions.support.case import require_condition
from regressions.support.cluster import MIB, DeployedCluster, create_content, find_serving_origin
from regressions.support.waiting import wait_until

FILE_SIZE = 128 * MIB
SCRIPT = """
const response = await fetch(process.argv[1] + "/image");
console.log(response.headers.get("connection"));
for await (const _ of process.stdin);
console.log((await response.arrayBuffer()).byteLength, (await fetch(process.argv[1] + "/hello.txt")).status);
"""


@pytest.mark.bug("H649")
def test_large_node_download_survives_origin():
    with DeployedCluster(origin_count=3) as cluster:
        cluster.publish_files({"image": create_content(1, FILE_SIZE)})
        process = subprocess.Popen(
            ["node", "--input-type=module", "--eval", SCRIPT, f"https://localhost:{cluster.edges[0]['port']}"],
            env={"PATH": os.environ["PATH"], "NODE_EXTRA_CA_CERTS": cluster.ca_certificate},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        cluster.children.append(process)
        assert process.stdout.readline() == "close\n"
        home = find_serving_origin(cluster)
        others = [origin for origin in cluster.origins if origin is not home]
        has_holder = wait_until(
            lambda: any(cluster.sum_metrics(origin, "origin_descriptors$") for origin in others), 30
        )
        require_condition(has_holder, "no other origin holds the descriptor")
        cluster.kill_node(home)
        for origin in others:
            cluster.wait_until_ready(origin)
        assert process.communicate(timeout=120)[0] == f"{FILE_SIZE} 200\n"

"""P5, ADM-2: when edges die, requests for their content are queued without limit instead of being refused.

Trigger: 400 packages of 1.5 MiB are downloaded through 7 of 8 edges, which are then killed. Clients request each
package once at the last edge, at four times the origin's uplink cap (100 Mbit/s).
Expected: the excess gets 503 at once, and no admitted download waits 10 s for a byte (pacman's timeout).
Got: no 503. Every request gets 200, and downloads wait for more than 30 s, one that started earlier included.
The origin checks its fill queue only for blobs that it has not served since its last new link.
--control omits the earlier downloads, so the same load on the same edge meets admission control.
"""

import asyncio
import collections
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import CONNECTION_ERRORS, Connection, fetch_paths

CAP_MEGABITS, PACKAGE_SIZE, MAX_STALL = 100, 1536 * KIB, 10
REQUEST_RATE = 4 * CAP_MEGABITS * 1e6 / 8 / PACKAGE_SIZE


@pytest.mark.bug("H4")
def test_no_refusal_after_edges_die():
    packages = {f"/pool/{index}.deb": create_content(index, PACKAGE_SIZE) for index in range(400)}
    files = {**packages, "/live.iso": create_content("image", 60 * MIB)}

    async def download_file(cluster, path, source_address, bytes_per_second=None):
        """Returns the outcome, and the longest wait for a byte."""
        max_stall, body = 0, bytearray()
        try:
            connection = await Connection.open(cluster, cluster.edges[0], source_address, 256 * KIB)
        except CONNECTION_ERRORS:
            return "refused connection", 0
        try:
            connection.send_request(path)
            status, headers = await connection.read_head()
            while len(body) < int(headers["content-length"]):
                start_time = time.monotonic()
                data = await connection.reader.read(MIB)
                max_stall = max(max_stall, time.monotonic() - start_time)
                if not data:
                    return "cut", max_stall
                body += data
                await asyncio.sleep(len(data) / bytes_per_second if bytes_per_second else 0)
            return "WRONG body" if status == 200 and body != files[path] else status, max_stall
        finally:
            connection.close()

    async def run_load(cluster):
        tasks = [asyncio.create_task(download_file(cluster, "/live.iso", "127.2.0.1", 3 * MIB))]
        await asyncio.sleep(3)
        for index, path in enumerate(packages):
            tasks.append(asyncio.create_task(download_file(cluster, path, f"127.1.{index % 250}.1")))
            await asyncio.sleep(1 / REQUEST_RATE)
        return await asyncio.gather(*tasks)

    # With one worker, one download of each package suffices. Otherwise each worker must have served it.
    with Cluster(
        edge_count=8, origin_settings=[f"admission.uplink_megabits_per_second={CAP_MEGABITS}", "workers=1"]
    ) as cluster:
        cluster.publish_files(files)
        for index, edge in enumerate([] if IS_CONTROL else cluster.edges[1:]):
            paths = list(packages)[index::7]
            outcomes = asyncio.run(fetch_paths(cluster, edge, files, paths, connection_count=2, depth=1))
            require_condition(outcomes == {"ok": len(paths)}, f"the first downloads gave {outcomes}")
        for edge in cluster.edges[1:]:
            cluster.kill_node(edge)
        (image_outcome, image_stall), *results = asyncio.run(run_load(cluster))
    stalls = [stall for _, stall in results]
    assert max(*stalls, image_stall) < MAX_STALL, (
        f"outcomes {dict(collections.Counter(outcome for outcome, _ in results))}; {sum(stall >= MAX_STALL for stall in stalls)} admitted downloads stalled for over "
        f"{MAX_STALL} s, the longest for {max(stalls):.1f} s; the earlier download ({image_outcome}) stalled for {image_stall:.1f} s"
    )

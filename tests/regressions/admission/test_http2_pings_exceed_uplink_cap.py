"""SEC-11, ADM-1: an edge's HTTP/2 PING frames have no rate limit, and their replies do not count against the uplink cap.

Trigger: a mock edge sends PING frames to its origin for 5 s. Expected: at most the cap of 8 Mbit/s in any second.
--control sends the relay link's Ping frames instead.
"""

import asyncio
import contextlib
import ssl
import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster

CAP_MEGABITS = 8


@pytest.mark.bug("X27")
def test_http2_pings_exceed_uplink_cap():
    if IS_CONTROL:
        protocol, preface, frame = "splitkey-relay/1", b"", b"\x06\0\0\x08" + bytes(16)
    else:
        protocol, preface, frame = (
            "splitkey-http/1",
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04" + bytes(5),
            b"\0\0\x08\x06" + bytes(13),
        )
    with Cluster(origin_settings=[f"admission.uplink_megabits_per_second={CAP_MEGABITS}"]) as cluster:
        directory, context = Path(cluster.edges[0]["config"]).parent, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(directory / "edge.pem", directory / "edge.key")
        context.set_alpn_protocols([protocol])
        byte_counts = [0] * 6

        async def send_pings(writer):
            writer.write(preface)
            while True:
                writer.write(frame * 2000)
                await writer.drain()
                await asyncio.sleep(0.002)

        async def count_replies():
            reader, writer = await asyncio.open_connection(
                *cluster.origins[0]["link_address"].rsplit(":", 1), ssl=context
            )
            task, start_time = asyncio.create_task(send_pings(writer)), time.monotonic()
            with contextlib.suppress(OSError):
                async with asyncio.timeout(5):
                    while data := await reader.read(MIB):
                        byte_counts[min(5, int(time.monotonic() - start_time))] += len(data)
            task.cancel()

        asyncio.run(count_replies())
    megabits = [round(count * 8 / 1e6, 1) for count in byte_counts[:5]]
    require_condition(byte_counts[0] > 0, "the origin sent nothing")
    assert max(megabits) <= 1.2 * CAP_MEGABITS, (
        f"the origin sent {megabits} Mbit in consecutive seconds, with a cap of {CAP_MEGABITS}"
    )

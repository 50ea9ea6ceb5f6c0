"""P4: a download counts as complete only when the client verifies the final record.

Trigger: `wget --header 'Connection: close'` is taken for urllib, gets chunks, and is cut. With OpenSSL, wget sees that as
an ordinary end of input. Debian's build uses GnuTLS, so a TLS tunnel gives it the same view.
Expected, as in release 0.3.0: a failure. Got: exit 0 with a prefix.

--keep-alive has it taken for Java instead, as wget 1.20 is with any other agent. --control leaves out the header.
"""

import asyncio
import contextlib

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_text_program
from regressions.support.tcp_proxies import CuttingProxy


async def run_wget(cluster, port):
    async def forward_exchange(client_reader, client_writer):
        reader, writer = await asyncio.open_connection(
            "127.0.0.1", port, ssl=cluster.tls_context, server_hostname="localhost"
        )
        with contextlib.closing(client_writer), contextlib.closing(writer), contextlib.suppress(OSError):
            writer.write(await client_reader.readuntil(b"\r\n\r\n"))
            while data := await reader.read(65536):
                client_writer.write(data)
                await client_writer.drain()

    server, output = await asyncio.start_server(forward_exchange, "127.0.0.1"), cluster.directory / "image.iso"
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/image.iso"
    options = [] if IS_CONTROL else ["--header=Connection: close"]
    if options and "--keep-alive" in ARGUMENTS:
        options = ["--user-agent=Java/17", "--header=Connection: keep-alive"]
    result = await asyncio.to_thread(run_text_program, "wget", "--no-proxy", "--tries=1", *options, "-O", output, url)
    server.close()
    return result.returncode, output.read_bytes()


@pytest.mark.bug("W54")
@pytest.mark.bug("W54", "--keep-alive")
def test_wget_accepts_incomplete_chunk(cluster):
    CONTENT = create_content("image", 4 * MIB)

    cluster.publish_files({"image.iso": CONTENT})
    proxy = CuttingProxy(cluster.edges[0]["port"])
    require_condition(asyncio.run(run_wget(cluster, proxy.port)) == (0, CONTENT), "the download without a cut failed")
    proxy.set_fault(remaining_bytes=MIB)
    exit_code, saved = asyncio.run(run_wget(cluster, proxy.port))
    require_condition(proxy.has_cut, "the download was not cut")
    assert exit_code != 0, f"wget exited {exit_code} with {len(saved)} of {len(CONTENT)} bytes"

"""P4, HTTP-3, DIG-5: when `splitkey proxy` is stopped or crashes, Python and Java behind it exit 0 with a prefix of the file.

Behind the proxy these clients get `Content-Length`, which they do not check, so they depend on the reset that the proxy
sends for a failed body. The end of the process closes its sockets in order instead.
Trigger: SIGTERM (a service restart), SIGINT or SIGKILL to the proxy during a download.
Expected: each client fails or has the whole file. Got: exit 0 with a truncated file.

`--control` sends no signal. Java is skipped if it is absent.
"""

import shutil
import signal
import subprocess
import sys
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import start_splitkey_proxy

PYTHON_SOURCE = """
import sys, time, urllib.request
with urllib.request.urlopen(sys.argv[1]) as response, open(sys.argv[2], "wb") as file:
    while chunk := response.read(65536):
        file.write(chunk)
        time.sleep(0.002)
"""
JAVA_SOURCE = """
public class Download {
    public static void main(String[] arguments) throws Exception {
        try (var input = new java.net.URL(arguments[0]).openStream(); var output = new java.io.FileOutputStream(arguments[1])) {
            for (byte[] chunk; (chunk = input.readNBytes(65536)).length > 0; Thread.sleep(2)) output.write(chunk);
        }
    }
}
"""


@pytest.mark.bug("W4")
def test_stopped_proxy_truncates_silently():
    failures = []
    with Cluster() as cluster:
        edge, content, output_path = cluster.edges[0], create_content(1, 64 * MIB), cluster.directory / "image.iso"
        cluster.publish_files({"image.iso": content})
        (cluster.directory / "Download.java").write_text(JAVA_SOURCE)
        commands = {"urllib": [sys.executable, "-c", PYTHON_SOURCE]} | (
            {"Java": ["java", cluster.directory / "Download.java"]} if shutil.which("java") else {}
        )
        for name, command in commands.items():
            for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGKILL):
                signal.signal(
                    signal.SIGINT, signal.default_int_handler
                )  # A background shell job would pass on SIG_IGN.
                port = start_splitkey_proxy(
                    cluster, f"https://localhost:{edge['port']}", "--edge", edge["https_address"]
                )
                proxy = cluster.children[-1]
                output_path.write_bytes(b"")
                client = subprocess.Popen(
                    [*command, f"http://127.0.0.1:{port}/image.iso", output_path], stderr=subprocess.DEVNULL
                )
                cluster.children.append(client)
                while client.poll() is None and output_path.stat().st_size < MIB:
                    time.sleep(0.005)
                if not IS_CONTROL:
                    proxy.send_signal(signal_number)
                exit_code = client.wait(60)
                summary = f"{name} after {'no signal' if IS_CONTROL else signal_number.name}: exit {exit_code} with {output_path.stat().st_size} of {len(content)} bytes"
                print(summary)
                if output_path.read_bytes() != content and (exit_code == 0 or IS_CONTROL):
                    failures.append(summary)
    assert not failures, (
        f"{len(failures)} downloads ended with a wrong file, such as {failures[0]}"
        if failures
        else "every client failed or had the whole file"
    )

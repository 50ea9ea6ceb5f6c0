"""K5 (P4): PHP, Perl, and Python or Java with certain fields exit 0 with a prefix after one cut.

Trigger: the connection closes once, 1 MiB into a file of 4 MiB. Expected: a failure or the whole file. Got: exit 0 with a prefix.

`--control` leaves the connections whole. The other arguments name the clients, as keys of `COMMANDS`.
"""

import os
import shutil
import sys

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy

PYTHON_SOURCE = """
import http.client, shutil, sys, urllib.request
*fields, url = sys.argv[1:]
if fields == ["HTTP/1.0"]:
    http.client.HTTPConnection._http_vsn, http.client.HTTPConnection._http_vsn_str, fields = 10, "HTTP/1.0", []
with open("output", "wb") as file:
    shutil.copyfileobj(urllib.request.urlopen(urllib.request.Request(url, headers=dict(field.split(": ") for field in fields))), file)
"""
JAVA_SOURCE = """
public class Download {
    public static void main(String[] arguments) throws Exception {
        var connection = new java.net.URL(arguments[arguments.length - 1]).openConnection();
        for (int index = 0; index + 2 < arguments.length; index += 2) connection.setRequestProperty(arguments[index], arguments[index + 1]);
        java.nio.file.Files.copy(connection.getInputStream(), java.nio.file.Path.of("output"));
    }
}
"""
PYTHON = [sys.executable, "-c", PYTHON_SOURCE]
JAVA = ["java", "-Djavax.net.ssl.trustStore=trust.p12", "-Djavax.net.ssl.trustStorePassword=changeit", "Download.java"]
COMMANDS = {
    "php": [
        "php",
        "-r",
        '$body = file_get_contents($argv[1]); if ($body === false) exit(1); file_put_contents("output", $body);',
    ],
    "perl": ["perl", "-MLWP::Simple", "-e", 'exit !is_success(getstore($ARGV[0], "output"))'],
    "python": PYTHON,
    "python-via": [*PYTHON, "Via: 1.1 cache"],
    "python-forwarded": [*PYTHON, "X-Forwarded-For: 127.0.0.1"],
    "python-http-1.0": [*PYTHON, "HTTP/1.0"],
    "python-own-fields": [*PYTHON, "User-Agent: tool/1", "Accept-Encoding: gzip"],
    "java": JAVA,
    "java-forwarded": [*JAVA, "X-Forwarded-For", "127.0.0.1"],
    "java-own-fields": [*JAVA, "User-Agent", "tool/1", "Accept", "*/*"],
}


@pytest.mark.bug("W17", "python", "python-via", "python-forwarded", "python-own-fields")
@pytest.mark.bug("W17", "java", "java-forwarded", "java-own-fields")
@pytest.mark.bug("W17", "python-http-1.0", xfail=True)
@pytest.mark.bug("W17", "php", xfail=True)
@pytest.mark.bug("W17", "perl", xfail=True)
def test_clients_accept_truncated_body():
    failures = []
    with Cluster() as cluster:
        content, output_path = create_content(1, 4 * MIB), cluster.directory / "output"
        cluster.publish_files({"image.iso": content})
        (cluster.directory / "Download.java").write_text(JAVA_SOURCE)
        if shutil.which("keytool"):
            run_program(
                "keytool",
                "-importcert",
                "-noprompt",
                "-file",
                cluster.ca_certificate,
                "-keystore",
                "trust.p12",
                "-storepass",
                "changeit",
                cwd=cluster.directory,
            )
        proxy = TruncatingProxy(cluster.edges[0]["port"])
        environment = {
            **os.environ,
            "SSL_CERT_FILE": cluster.ca_certificate,
            "PERL_LWP_SSL_CA_FILE": cluster.ca_certificate,
        }
        for name in [argument for argument in ARGUMENTS if argument != "--control"] or COMMANDS:
            command = COMMANDS[name]
            output_path.unlink(missing_ok=True)
            proxy.schedule_cuts(MIB, 0 if IS_CONTROL else 1)
            exit_code = run_program(
                *command, f"https://localhost:{proxy.port}/image.iso", cwd=cluster.directory, env=environment
            ).returncode
            saved = output_path.read_bytes() if output_path.exists() else b""
            print(f"{name}: exit {exit_code} with {len(saved)} of {len(content)} bytes")
            if saved != content and (exit_code == 0 or IS_CONTROL):
                failures.append(name)
    assert not failures, f"wrong file from {failures}" if failures else "every client failed or had the whole file"

"""P4, HTTP-3: pip exits 0 with a truncated archive, because archives get Content-Length instead of chunked framing.

Trigger: one connection is cut in each case. The links come from the site's own listing, which has no hashes.
  tar.gz: the cut drops the last TLS record, which holds the gzip trailer. `pip download` saves the truncated file.
  zip: the cut follows a zip file inside the archive. `pip install` installs the inner archive's content.
Expected: pip fails, or has the published content. --control cuts nothing.
"""

import contextlib
import gzip
import io
import os
import socket
import sys
import tarfile
import threading
import zipfile

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


class RecordTruncatingProxy(TruncatingProxy):
    """Forwards whole TLS records, and closes one connection after `record_limit` records with 16 KiB of plaintext."""

    record_limit = None

    def schedule_cut(self, record_limit):
        self.record_limit = record_limit

    def forward_connection(self, client):
        with client, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.target_port)) as server:

            def forward_requests():
                with contextlib.suppress(OSError):
                    while data := client.recv(64 * KIB):
                        server.sendall(data)
                    server.shutdown(socket.SHUT_WR)

            threading.Thread(target=forward_requests, daemon=True).start()
            record_count = 0
            with server.makefile("rb") as stream:
                while len(header := stream.read(5)) == 5:
                    payload = stream.read(int.from_bytes(header[3:], "big"))
                    client.sendall(header + payload)
                    record_count += len(payload) > 16 * KIB
                    if record_count == self.record_limit:
                        self.record_limit, self.cut_count = None, self.cut_count + 1
                        break
            client.shutdown(socket.SHUT_RDWR)


RECORD_LENGTH = 16 * KIB
BUILD_BACKEND = b"""import zipfile
def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    version = open("VERSION").read()
    name = f"demo-{version}-py3-none-any.whl"
    with zipfile.ZipFile(f"{wheel_directory}/{name}", "w") as wheel:
        wheel.writestr("demo.py", f"VERSION = {version}")
        wheel.writestr(f"demo-{version}.dist-info/METADATA", f"Metadata-Version: 2.1\\nName: demo\\nVersion: {version}\\n")
        wheel.writestr(f"demo-{version}.dist-info/WHEEL", "Wheel-Version: 1.0\\nRoot-Is-Purelib: true\\nTag: py3-none-any\\n")
        wheel.writestr(f"demo-{version}.dist-info/RECORD", "")
    return name
"""


def create_project(version):
    configuration = b'[build-system]\nrequires = []\nbuild-backend = "backend"\nbackend-path = ["."]\n'
    return {"pyproject.toml": configuration, "backend.py": BUILD_BACKEND, "VERSION": version.encode()}


def create_zip(files):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for name, content in files.items():
            # Like zip(1), which stores members named *.zip.
            archive.writestr(
                f"demo/{name}", content, zipfile.ZIP_STORED if name.endswith(".zip") else zipfile.ZIP_DEFLATED
            )
    return output.getvalue()


def create_tarball():
    """Returns a source distribution that ends 1 to 8 bytes after a record boundary."""
    data_length = 200_000
    for _ in range(200):
        output = io.BytesIO()
        with tarfile.open(fileobj=output, mode="w") as archive:
            for name, content in {**create_project("2.0"), "data": create_content(1, data_length)}.items():
                member = tarfile.TarInfo(f"demo-2.0/{name}")
                member.size = len(content)
                archive.addfile(member, io.BytesIO(content))
        tarball = gzip.compress(output.getvalue(), mtime=0)
        if 1 <= len(tarball) % RECORD_LENGTH <= 8:
            return tarball
        data_length += 13 * RECORD_LENGTH + 4 - len(tarball)
    require_condition(False, "no data_length gives the required archive length")


@pytest.mark.bug("W19")
def test_pip_accepts_truncated_archive():
    tarball = create_tarball()
    zip_archive = create_zip(
        {
            **create_project("2.0"),
            "tests/demo-1.0.zip": create_zip(create_project("1.0")),
            "data": create_content(2, MIB),
        }
    )
    failures = []
    with Cluster() as cluster:
        cluster.publish_files({"sdist/demo-2.0.tar.gz": tarball, "demo-2.0.zip": zip_archive})
        proxy = RecordTruncatingProxy(cluster.edges[0]["port"])
        url = f"https://localhost:{proxy.port}"

        def run_pip(*arguments):
            environment = {
                name: value for name, value in os.environ.items() if not name.upper().endswith(("_PROXY", "_CA_BUNDLE"))
            }
            return run_program(
                sys.executable,
                "-m",
                "pip",
                "--isolated",
                "--no-cache-dir",
                "--disable-pip-version-check",
                "--cert",
                cluster.ca_certificate,
                *arguments,
                "--no-index",
                env=environment,
            )

        print(run_program(sys.executable, "-m", "pip", "--version").output)
        proxy.schedule_cut(None if IS_CONTROL else len(tarball) // RECORD_LENGTH)
        result = run_pip("download", "demo", "--find-links", f"{url}/sdist/", "--dest", cluster.directory / "downloads")
        print(f"pip download: exit {result.returncode}: {result.output.splitlines()[-1]}")
        require_condition(result.returncode == 0 if IS_CONTROL else proxy.cut_count == 1, result.output)
        if (
            result.returncode == 0
            and (saved := (cluster.directory / "downloads/demo-2.0.tar.gz").read_bytes()) != tarball
        ):
            failures.append(f"pip download exited 0 with {len(saved)} of {len(tarball)} bytes")

        proxy.schedule_cut(None if IS_CONTROL else 2)
        result = run_pip(
            "install", f"{url}/demo-2.0.zip", "--root-user-action=ignore", "--target", cluster.directory / "installed"
        )
        print(f"pip install: exit {result.returncode}: {result.output.splitlines()[-1]}")
        require_condition(result.returncode == 0 if IS_CONTROL else proxy.cut_count == 2, result.output)
        if (
            result.returncode == 0
            and (module := (cluster.directory / "installed/demo.py").read_text()) != "VERSION = 2.0"
        ):
            failures.append(f"pip install demo-2.0.zip exited 0 and installed {module!r}")
    assert not failures, "; ".join(failures) or "pip failed or had the published content"

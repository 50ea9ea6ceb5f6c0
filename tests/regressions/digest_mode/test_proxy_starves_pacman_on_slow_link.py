"""On a slow, healthy link, pacman fails through `splitkey proxy` and succeeds without it (DIG-1, DIG-7).

Trigger: pacman with Arch's `ParallelDownloads = 5`, through the proxy, over 256 kbit/s that its connections share
equally. The proxy releases nothing before a whole group of 64 KiB, which takes over 10 s, and pacman gives up after
10 s without a byte. With `--control`, pacman connects to the edge over the same link.
An argument sets another rate in bytes per second.
"""

import contextlib
import hashlib
import io
import select
import shutil
import socket
import tarfile
import threading
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import KIB, Cluster, create_content, write_files
from regressions.support.programs import run_text_program, start_splitkey_proxy
from regressions.support.tcp_proxies import TruncatingProxy


def create_repository(names):
    files, database = {}, io.BytesIO()
    with tarfile.open(fileobj=database, mode="w:gz") as archive:
        for name in names:
            file_name = f"{name}-1-1-any.pkg.tar.zst"
            content = files[file_name] = create_content(name, 100 * KIB)
            fields = {"FILENAME": file_name, "NAME": name, "VERSION": "1-1", "ARCH": "any", "CSIZE": len(content)}
            fields["SHA256SUM"] = hashlib.sha256(content).hexdigest()
            description = "".join(f"%{key}%\n{value}\n\n" for key, value in fields.items()).encode()
            member = tarfile.TarInfo(f"{name}-1-1/desc")
            member.size = len(description)
            archive.addfile(member, io.BytesIO(description))
    return {**files, "core.db": database.getvalue()}


@pytest.mark.bug("H126", xfail=True, strict=False)
def test_proxy_starves_pacman_on_slow_link():
    BYTES_PER_SECOND = int(next(filter(str.isdigit, ARGUMENTS), 32_000))

    class SharedLink(TruncatingProxy):
        """Forwards one packet of each connection in turn, like a fair queue, and loses none."""

        lock, idle_time = threading.Lock(), 0

        def forward_connection(self, client):
            with (
                client,
                contextlib.suppress(OSError),
                socket.create_connection(("127.0.0.1", self.target_port)) as server,
            ):
                while data := (source := select.select([client, server], [], [])[0][0]).recv(1400):
                    if source is server:
                        with self.lock:
                            due_time = self.idle_time = (
                                max(self.idle_time, time.monotonic()) + len(data) / BYTES_PER_SECOND
                            )
                        time.sleep(max(0, due_time - time.monotonic()))
                    (server if source is client else client).sendall(data)

    with Cluster() as cluster:
        names = [f"package{index}" for index in range(5)]
        cluster.publish_files(create_repository(names))
        link_port = SharedLink(cluster.edges[0]["port"]).port
        proxy_port = start_splitkey_proxy(cluster, "--edge", f"127.0.0.1:{link_port}", "localhost")
        url = f"https://localhost:{link_port}" if IS_CONTROL else f"http://127.0.0.1:{proxy_port}"
        root = cluster.directory / "pacman"
        config = f"[options]\nArchitecture = auto\nSigLevel = Never\nParallelDownloads = 5\n[core]\nServer = {url}\n"
        write_files(root, {"pacman.conf": config.encode(), "certs/ca-certificates.crt": b""})
        # pacman has no option for a trust store.
        shutil.copy(cluster.ca_certificate, root / "certs/ca-certificates.crt")
        command = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/ssl/certs && exec "$@"', root / "certs"]
        command += ["pacman", "--config", root / "pacman.conf", "--root", root, "--dbpath", root, "--cachedir", root]
        result = run_text_program(*command, "--logfile", root / "log", "--noconfirm", "-Syw", *names)
        print(result.stdout)
        sizes = [path.stat().st_size for path in root.glob("*.zst*")]
        assert result.returncode == 0, f"pacman exits with {result.returncode}; its files have {sizes} bytes"

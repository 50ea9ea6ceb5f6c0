"""A loopback link with delay and a rate limit, and stock clients without retries."""

import asyncio
import contextlib
import hashlib
import io
import shutil
import socket
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from pathlib import Path

IS_CONTROL = "--control" in sys.argv


def start_link(target_port, one_way_delay=0.0, bytes_per_second=0):
    """Returns the port of a TCP relay. It passes on each direction's FIN after its data."""

    async def forward_stream(source, destination):
        loop, queue = asyncio.get_running_loop(), asyncio.Queue(512)

        async def receive_data():
            with contextlib.suppress(OSError):
                while data := await loop.sock_recv(
                    source, max(1400, bytes_per_second // 100) if bytes_per_second else 65536
                ):
                    if bytes_per_second:
                        await asyncio.sleep(len(data) / bytes_per_second)
                    await queue.put((time.monotonic() + one_way_delay, data))
            await queue.put((time.monotonic() + one_way_delay, b""))

        task = asyncio.create_task(receive_data())
        with contextlib.suppress(OSError):
            while True:
                due_time, data = await queue.get()
                await asyncio.sleep(max(0, due_time - time.monotonic()))
                if not data:
                    destination.shutdown(socket.SHUT_WR)
                    break
                await loop.sock_sendall(destination, data)
        task.cancel()
        await asyncio.wait([task])

    async def handle_connection(client):
        with client, socket.socket() as server, contextlib.suppress(OSError):
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            server.connect(("127.0.0.1", target_port))
            for connection in (client, server):
                connection.setblocking(False)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.gather(forward_stream(client, server), forward_stream(server, client))

    listener = socket.create_server(("127.0.0.1", 0))
    listener.setblocking(False)

    async def run_server():
        tasks = []
        while True:
            tasks.append(
                asyncio.create_task(handle_connection((await asyncio.get_running_loop().sock_accept(listener))[0]))
            )

    threading.Thread(target=lambda: asyncio.run(run_server()), daemon=True).start()
    return listener.getsockname()[1]


def create_repository(prefix, contents):
    """Returns the files of a flat apt repository and a pacman repository with packages p0, p1..."""
    files, index_text, buffer = {}, "", io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w:gz") as archive:
        for index, content in enumerate(contents):
            name, digest = f"p{index}", hashlib.sha256(content).hexdigest()
            files[f"{prefix}/{name}.deb"] = files[f"{prefix}/{name}-1-1-any.pkg.tar"] = content
            index_text += f"Package: {name}\nVersion: 1\nArchitecture: all\nFilename: {name}.deb\nSize: {len(content)}\nSHA256: {digest}\n\n"
            text = f"%FILENAME%\n{name}-1-1-any.pkg.tar\n\n%NAME%\n{name}\n\n%VERSION%\n1-1\n\n%CSIZE%\n{len(content)}\n\n%SHA256SUM%\n{digest}\n\n%ARCH%\nany\n\n".encode()
            member = tarfile.TarInfo(f"{name}-1-1/desc")
            member.size = len(text)
            archive.addfile(member, io.BytesIO(text))
    return files | {f"{prefix}/Packages": index_text.encode(), f"{prefix}/core.db": buffer.getvalue()}


def run_client(cluster, client, url, package_count):
    """Downloads all packages of the repository at `url`. Returns the exit code and the output."""
    directory, names = Path(tempfile.mkdtemp(dir=cluster.directory)), [f"p{index}" for index in range(package_count)]
    urls, certificate = " ".join(f"{url}/{name}.deb" for name in names), cluster.ca_certificate
    if client == "apt":
        for name in ("lists/partial", "cache/archives/partial", "etc/apt.conf.d", "etc/preferences.d"):
            (directory / name).mkdir(parents=True)
        (directory / "status").touch()
        (directory / "etc/sources.list").write_text(f"deb [trusted=yes] {url} ./\n")
        (directory / "apt.conf").write_text(
            f'Dir::Etc "{directory}/etc"; Dir::State "{directory}"; Dir::State::status "{directory}/status"; Dir::Cache "{directory}/cache";\n'
            f'Acquire::Retries "0"; Acquire::Languages "none"; Acquire::https::Proxy "DIRECT"; Acquire::https::CaInfo "{certificate}"; APT::Sandbox::User "root";\n'
            'Acquire::CompressionTypes::Order { "uncompressed"; };\n'
        )
        script = f"export APT_CONFIG=$PWD/apt.conf; apt-get -qq --error-on=any update && apt-get -qq download {' '.join(names)}"
    elif client == "pacman":
        (directory / "pacman.conf").write_text(
            f"[options]\nSigLevel = Never\nArchitecture = auto\n[core]\nServer = {url}\n"
        )
        script = f"unshare -m sh -c 'mount --bind {certificate} /etc/ssl/certs/ca-certificates.crt && exec pacman -Syw --noconfirm --config pacman.conf --dbpath . --cachedir $PWD --logfile log {' '.join(names)} >/dev/null'"
    elif client == "wget":
        script = f"wget --no-proxy --tries=1 --ca-certificate {certificate} {urls} 2>log; status=$?; grep -iE -B1 'error|no data|unable|closed|giving' log; exit $status"
    else:
        script = f"curl --noproxy '*' -fsS --fail-early --remote-name-all {'--tlsv1.3' * (client == 'curl-tls13')} --cacert {certificate} {urls}"
    result = subprocess.run(
        ["sh", "-c", script],
        cwd=directory,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )
    shutil.rmtree(directory)
    return result.returncode, result.stdout.strip()

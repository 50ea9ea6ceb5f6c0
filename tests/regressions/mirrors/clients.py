"""Signed RPM packages, nginx, and a TCP proxy that cuts or throttles connections."""

import contextlib
import os
import shutil
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

from harness import write_files


def run_program(*command, check=False, timeout=120, **options):
    result = subprocess.run(
        list(map(str, command)),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        timeout=timeout,
        **options,
        check=False,
    )
    assert not (check and result.returncode), result.stdout
    return result


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


class Signer:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.directory.mkdir(mode=0o700)
        self.environment = {**os.environ, "GNUPGHOME": str(directory)}
        self.public_key = self.directory / "key.asc"

    def __enter__(self):
        self.run_gpg("--passphrase", "", "--quick-generate-key", "test@example.org", "rsa2048", "sign", "never")
        self.run_gpg("--armor", "--output", self.public_key, "--export")
        return self

    def __exit__(self, *_):
        run_program("gpgconf", "--kill", "gpg-agent", env=self.environment)

    def run_gpg(self, *arguments):
        run_program("gpg", "--batch", "--yes", *arguments, env=self.environment, check=True)


def build_rpm(directory, signer, name, version, payload):
    """Returns the content of a signed package whose only file holds `payload`."""
    build = Path(directory) / f"build-{name}"
    specification = (
        f"Name: {name}\nVersion: {version}\nRelease: 1\nSummary: test package\nLicense: MIT\nBuildArch: noarch\n%description\ntest package\n"
        f"%install\ninstall -D -m 644 {build}/payload %{{buildroot}}/opt/{name}\n%files\n/opt/{name}\n"
    )
    write_files(build, {"payload": payload, "package.spec": specification.encode()})
    environment = {**signer.environment, "HOME": str(build)}
    run_program(
        "rpmbuild",
        "-bb",
        "package.spec",
        "--define=_binary_payload w0.gzdio",
        f"--define=_rpmdir {build}",
        f"--define=_tmppath {build}",
        cwd=build,
        env=environment,
        check=True,
    )
    package = next(build.glob("noarch/*.rpm"))
    run_program(
        "rpmsign",
        "--define=_gpg_name test@example.org",
        f"--define=__gpg {shutil.which('gpg')}",
        "--addsign",
        package,
        env=environment,
        check=True,
    )
    content = package.read_bytes()
    shutil.rmtree(build)
    return content


class CuttingProxy:
    """Forwards TCP to `target_port`. Once `remaining_bytes` have gone to clients, it calls `on_limit` and cuts that connection.

    If `stays_closed` is set, it then also resets every later connection. `bytes_per_second` throttles each connection.
    """

    def __init__(self, target_port):
        self.target_port, self.listener = target_port, socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.set_fault()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def set_fault(self, remaining_bytes=None, on_limit=None, stays_closed=False, resets=False, bytes_per_second=None):
        self.remaining_bytes, self.on_limit, self.stays_closed, self.resets, self.bytes_per_second = (
            remaining_bytes,
            on_limit,
            stays_closed,
            resets,
            bytes_per_second,
        )
        self.forwarded_bytes, self.has_cut = 0, False

    def accept_connections(self):
        while True:
            threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_connection(self, client):
        with contextlib.suppress(OSError), client, socket.socket() as server:
            if self.bytes_per_second:
                # The loopback interface's large buffers and segments would hide the rate from the server.
                server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
                server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            server.connect(("127.0.0.1", self.target_port))

            def forward_requests():
                with contextlib.suppress(OSError):
                    while data := client.recv(65536):
                        server.sendall(data)
                    server.shutdown(socket.SHUT_WR)

            for endpoint in (client, server):
                endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            thread = threading.Thread(target=forward_requests, daemon=True)
            thread.start()
            with contextlib.suppress(OSError):
                while not (self.has_cut and self.stays_closed) and (data := server.recv(16384)):
                    if self.remaining_bytes is not None and len(data) >= self.remaining_bytes:
                        data, self.remaining_bytes, self.has_cut = data[: self.remaining_bytes], None, True
                        client.sendall(data)
                        self.on_limit and self.on_limit()
                        break
                    if self.remaining_bytes is not None:
                        self.remaining_bytes -= len(data)
                    self.forwarded_bytes += len(data)
                    client.sendall(data)
                    if self.bytes_per_second:
                        time.sleep(len(data) / self.bytes_per_second)
            if self.resets:
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            client.shutdown(socket.SHUT_RD if self.resets else socket.SHUT_WR)
            thread.join(5)


@contextlib.contextmanager
def run_nginx(cluster, directives):
    """Yields the port and process of an HTTPS server with the cluster's certificate and `directives` in its server block."""
    port = find_free_port()
    directory, site = cluster.directory / f"nginx-{port}", cluster.directory / "state/site"
    temporary_paths = "".join(
        f"{name}_temp_path {directory}/{name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    write_files(
        directory,
        {
            "nginx.conf": f"""daemon off; {"user root;" if os.getuid() == 0 else ""} pid {directory}/pid; error_log {directory}/error.log; events {{}}
        http {{ access_log {directory}/access.log; default_type application/octet-stream; {temporary_paths} server {{ listen 127.0.0.1:{port} ssl;
        ssl_certificate {site}/rsa.pem; ssl_certificate_key {site}/rsa.key; {directives} }} }}""".encode()
        },
    )
    process = subprocess.Popen(["nginx", "-e", directory / "error.log", "-c", directory / "nginx.conf"])
    try:
        while not (directory / "pid").exists():
            assert process.poll() is None, "nginx did not start"
            time.sleep(0.02)
        yield port, process
    finally:
        process.terminate()
        process.wait()

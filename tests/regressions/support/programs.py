"""Stock clients, caches and package tools, and `splitkey proxy`."""

import contextlib
import hashlib
import io
import os
import shutil
import signal
import socket
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

from regressions.support.case import require_condition
from regressions.support.cluster import BINARY, find_free_port, reserve_base_port, write_files


def run_program(*arguments, timeout=90, **options):
    result = subprocess.run(
        list(map(str, arguments)),
        capture_output=True,
        stdin=subprocess.DEVNULL,
        timeout=timeout,
        **options,
        check=False,
    )
    result.output = (result.stdout[-4000:] + result.stderr).decode(errors="replace").strip()
    return result


def start_splitkey_proxy(cluster, *arguments):
    """Returns the port of a new `splitkey proxy`, which ends with `cluster`."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    with open(cluster.directory / "proxy.log", "ab") as log:
        command = [BINARY, "proxy", "--listen", f"127.0.0.1:{port}", "--cacert", cluster.ca_certificate, *arguments]
        cluster.children.append(subprocess.Popen(command, stdout=log, stderr=log))
    for _ in range(200):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return port
        time.sleep(0.05)
    require_condition(False, "splitkey proxy did not start")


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


def run_text_program(*command, check=False, timeout=120, **options):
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
        run_text_program("gpgconf", "--kill", "gpg-agent", env=self.environment)

    def run_gpg(self, *arguments):
        run_text_program("gpg", "--batch", "--yes", *arguments, env=self.environment, check=True)


def build_rpm(directory, signer, name, version, payload):
    """Returns the content of a signed package whose only file holds `payload`."""
    build = Path(directory) / f"build-{name}"
    specification = (
        f"Name: {name}\nVersion: {version}\nRelease: 1\nSummary: test package\nLicense: MIT\nBuildArch: noarch\n%description\ntest package\n"
        f"%install\ninstall -D -m 644 {build}/payload %{{buildroot}}/opt/{name}\n%files\n/opt/{name}\n"
    )
    write_files(build, {"payload": payload, "package.spec": specification.encode()})
    environment = {**signer.environment, "HOME": str(build)}
    run_text_program(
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
    run_text_program(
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


def run_curl(cluster, edge, path="/hello.txt", address=None, timeout=5):
    """Returns curl's exit status and the HTTP status."""
    address = address or edge.get("ip", "127.0.0.1")
    address = f"[{address}]" if ":" in address else address
    result = subprocess.run(
        [
            "curl",
            "-s",
            "--noproxy",
            "*",
            "-m",
            str(timeout),
            "-o",
            os.devnull,
            "-w",
            "%{http_code}",
            "--cacert",
            cluster.ca_certificate,
            "--resolve",
            f"localhost:{edge['port']}:{address}",
            f"https://localhost:{edge['port']}{path}",
        ],
        capture_output=True,
        text=True,
        check=False,
    )
    return result.returncode, result.stdout


ANONYMOUS_DIRECTIVES = "via off\nforwarded_for delete"


@contextlib.contextmanager
def run_squid(cluster, directives="", port=None):
    """Yields squid's port. Its parent is the first edge."""
    port = port or reserve_base_port()
    config_path = cluster.directory / f"squid-{port}.conf"
    config_path.write_text(f"""
http_port 127.0.0.1:{port}
{directives}
cache_peer 127.0.0.1 parent {cluster.edges[0]["port"]} 0 no-query no-digest no-netdb-exchange originserver tls tls-flags=DONT_VERIFY_PEER
never_direct allow all
http_access allow all
visible_hostname localhost
dns_nameservers 127.0.0.1
pinger_enable off
pid_filename none
access_log none
cache_log /dev/null
""")
    process = subprocess.Popen(["squid", "-N", "-n", f"test{time.time_ns()}", "-f", config_path], cwd="/")
    cluster.children.append(process)
    for _ in range(100):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            break
        time.sleep(0.2)
    try:
        yield port
    finally:
        process.send_signal(signal.SIGINT)
        process.wait(30)

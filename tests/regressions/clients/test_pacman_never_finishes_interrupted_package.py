"""HTTP-12, P4: after one cut, `pacman -S` never gets a repository package at a guarded URL.

Trigger: /arch moves from /snapshot-1 to /snapshot-2, which has a rebuilt package
(`--replace`: the package is replaced in place).
Only then does pacman start. Its download is cut once.
Expected: a later `pacman -Sw` succeeds, as with 0.3.0. Got: 412 on every run, because pacman keeps its .part file.
`--control` publishes only the second package.
"""

import hashlib
import io
import tarfile

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


def create_repository(prefix, content):
    """Returns the files of a pacman repository whose package p0 has `content`."""
    fields = {
        "FILENAME": "p0-1-1-any.pkg.tar",
        "NAME": "p0",
        "VERSION": "1-1",
        "CSIZE": len(content),
        "SHA256SUM": hashlib.sha256(content).hexdigest(),
        "ARCH": "any",
    }
    text = "".join(f"%{name}%\n{value}\n\n" for name, value in fields.items()).encode()
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w:gz") as archive:
        member = tarfile.TarInfo("p0-1-1/desc")
        member.size = len(text)
        archive.addfile(member, io.BytesIO(text))
    return {f"{prefix}/p0-1-1-any.pkg.tar": content, f"{prefix}/core.db": buffer.getvalue()}


@pytest.mark.bug("H39")
@pytest.mark.bug("H39", "--replace")
def test_pacman_never_finishes_interrupted_package(cluster):
    for version in [2] if IS_CONTROL else [1, 2]:
        prefix = "arch" if "--replace" in ARGUMENTS else f"snapshot-{version}"
        cluster.publish_files(create_repository(prefix, create_content(version, 4 * MIB)))
        if prefix != "arch":
            apply_settings(cluster, f'[[location]]\nprefix = "/arch"\nredirect = "/{prefix}"\nredirect_status = 302\n')
    proxy, directory = TruncatingProxy(cluster.edges[0]["port"]), cluster.directory / "pacman"
    directory.mkdir()
    (directory / "pacman.conf").write_text(
        f"[options]\nSigLevel = Never\n[core]\nServer = https://localhost:{proxy.port}/arch\n"
    )

    def run_pacman():
        script = (
            'mount --bind "$0" /etc/ssl/certs/ca-certificates.crt && exec pacman -Syw p0 --noconfirm '
            '--config pacman.conf --dbpath . --cachedir "$PWD" --logfile log'
        )
        result = run_program("unshare", "-m", "sh", "-c", script, cluster.ca_certificate, cwd=directory)
        print(result.returncode, result.stderr.decode())
        return result.returncode

    proxy.schedule_cuts(MIB)
    require_condition(run_pacman() != 0, "the first download was not cut")
    exit_codes = [run_pacman() for _ in range(3)]
    assert exit_codes[-1] == 0, f"pacman exit codes after the cut: {exit_codes}"

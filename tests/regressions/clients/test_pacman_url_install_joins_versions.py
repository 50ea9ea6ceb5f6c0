"""P1: `pacman -U URL` of an unsigned, uncompressed package resumes across a publish and installs a mixed file.

Trigger: the download is cut, the URL gets another version, and the command is repeated.
Expected: the new version or a failure, and the new version without the partial file. Got: exit 0 with a mixed file.

`--control` leaves the second publish out. Needs root, pacman and `unshare -m` (pacman has no option for the CA file).
"""

import io
import tarfile

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


def create_package(content):
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        for name, data in ((".PKGINFO", b"pkgname = demo\npkgver = 1-1\narch = any\n"), ("data", content)):
            member = tarfile.TarInfo(name)
            member.size = len(data)
            archive.addfile(member, io.BytesIO(data))
    return buffer.getvalue()


@pytest.mark.bug("W11")
def test_pacman_url_install_joins_versions(cluster):
    root, proxy = cluster.directory / "root", TruncatingProxy(cluster.edges[0]["port"])
    (root / "cache").mkdir(parents=True)
    (root / "pacman.conf").write_text("[options]\nSigLevel = Never\n")

    def install_package():
        script = (
            'mount --bind "$0" /etc/ssl/certs/ca-certificates.crt && exec pacman -U "$1" --noconfirm '
            '--config pacman.conf --root . --dbpath . --cachedir "$PWD/cache" --logfile log'
        )
        url = f"https://localhost:{proxy.port}/demo.pkg.tar"
        result = run_program("unshare", "-m", "sh", "-c", script, cluster.ca_certificate, url, cwd=root)
        print(result.output)
        return result.returncode

    cluster.publish_files({"demo.pkg.tar": create_package(create_content(1, 4 * MIB))})
    proxy.schedule_cuts(MIB)
    require_condition(install_package() != 0 and any(root.glob("cache/*.part")), "the first run left no partial file")
    expected = create_content(1 if IS_CONTROL else 2, 4 * MIB)
    cluster.publish_files({"demo.pkg.tar": create_package(expected)})
    exit_codes = [install_package()]
    if exit_codes != [0] and not IS_CONTROL:
        for path in root.glob("cache/*.part"):
            print(f"removing {path.name}")
            path.unlink()
        exit_codes.append(install_package())
    is_expected = exit_codes[-1] == 0 and (root / "data").read_bytes() == expected
    assert is_expected, f"pacman exited {exit_codes}; the installed file is the current one: {is_expected}"

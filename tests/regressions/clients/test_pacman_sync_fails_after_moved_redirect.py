"""HTTP-12, HTTP-2: after a redirect moves, every `pacman -Sy` gets the database as the database's signature.

Trigger: /arch redirects to /snapshot-1, pacman synchronizes, and the redirect moves to /snapshot-2. No fault.
Expected: `pacman -Sy` exits 0 and lists the package of snapshot 2, as it does behind nginx.
Got: the redirect adds `?redirect-changed=TIME`. pacman appends `.sig` to that effective URL, and the origin answers
`core.db?redirect-changed=TIME.sig` with 200 and core.db. pacman stores it as core.db.sig and rejects the repository.

`--control` publishes the second database at the first target and leaves the redirect alone.
Needs root, pacman and `unshare -m` (pacman has no option for the CA file).
"""

import io
import tarfile

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program


def create_database(version):
    description = f"%FILENAME%\nhello-{version}-any.pkg.tar.zst\n\n%NAME%\nhello\n\n%VERSION%\n{version}\n\n%ARCH%\nany\n\n".encode()
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w:gz") as archive:
        member = tarfile.TarInfo(f"hello-{version}/desc")
        member.size = len(description)
        archive.addfile(member, io.BytesIO(description))
    return buffer.getvalue()


@pytest.mark.bug("W5")
def test_pacman_sync_fails_after_moved_redirect(cluster):
    directory = cluster.directory / "pacman"
    (directory / "gnupg").mkdir(parents=True, mode=0o700)
    # This SigLevel is the one in Arch Linux's stock pacman.conf.
    (directory / "pacman.conf").write_text(
        f"[options]\nSigLevel = Required DatabaseOptional\n[core]\nServer = https://localhost:{cluster.edges[0]['port']}/arch\n"
    )

    def run_pacman(operation):
        script = 'mount --bind "$0" /etc/ssl/certs/ca-certificates.crt && exec pacman "$1" --config pacman.conf --dbpath . --logfile log --gpgdir gnupg'
        result = run_program("unshare", "-m", "sh", "-c", script, cluster.ca_certificate, operation, cwd=directory)
        print(f"pacman {operation}: exit {result.returncode}\n{result.output}")
        return result

    def set_redirect(target):
        apply_settings(cluster, f'[[location]]\nprefix = "/arch"\nredirect = "{target}"\nredirect_status = 302\n')

    cluster.publish_files({"snapshot-1/core.db": create_database("1-1")})
    set_redirect("/snapshot-1")
    require_condition(run_pacman("-Sy").returncode == 0, "the first synchronization failed")
    second_database = create_database("2-1")
    cluster.publish_files({f"snapshot-{1 if IS_CONTROL else 2}/core.db": second_database})
    if not IS_CONTROL:
        set_redirect("/snapshot-2")
    exit_codes = [run_pacman("-Sy").returncode for _ in range(3)]
    packages = run_pacman("-Sl")
    signature_path = directory / "sync/core.db.sig"
    is_signature_database = signature_path.exists() and signature_path.read_bytes() == second_database
    assert exit_codes == [0, 0, 0] and "hello 2-1" in packages.output and not is_signature_database, (
        f"pacman -Sy exit codes {exit_codes}; the unpublished core.db.sig holds the bytes of core.db: {is_signature_database}"
    )

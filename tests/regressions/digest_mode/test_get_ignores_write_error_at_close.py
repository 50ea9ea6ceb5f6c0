"""DIG-2, DIG-3: `splitkey get` exits 0 and replaces a good file with a truncated one if the write error arrives at close.

NFS, CIFS and FUSE file systems buffer writes, and report ENOSPC or EDQUOT from close(2) or fsync(2). `get` checks neither.
Trigger: the output is on a FUSE file system that behaves so, with 1 MiB of quota for a 4 MiB file.
Expected: exit 1 with the earlier file intact; curl (exit 23) and cp (exit 1) show that the error is reported.
Got: exit 0, and the earlier file is replaced by the first 1 MiB.

`--control` has enough quota. Needs root, /dev/fuse, a C compiler and libfuse3-dev.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, MIB, create_content
from regressions.support.programs import run_program
from regressions.support.quota_file_system import mount_quota_file_system


@pytest.mark.bug("W3")
def test_get_ignores_write_error_at_close(cluster):
    content, earlier_content = create_content(1, 4 * MIB), b"the earlier, complete version\n"
    cluster.publish_files({"image.iso": content})
    backing, mount = cluster.directory / "backing", cluster.directory / "mount"
    backing.mkdir(), mount.mkdir()
    (backing / "image.iso").write_bytes(earlier_content)
    (cluster.directory / "local.iso").write_bytes(content)
    with mount_quota_file_system(backing, mount, (64 if IS_CONTROL else 1) * MIB):
        edge = cluster.edges[0]
        url = f"https://localhost:{edge['port']}/image.iso"
        print(
            "curl: exit",
            run_program("curl", "-sS", "--cacert", cluster.ca_certificate, "-o", mount / "curl.iso", url).returncode,
        )
        print("cp: exit", run_program("cp", cluster.directory / "local.iso", mount / "cp.iso").returncode)
        result = run_program(
            BINARY,
            "get",
            url,
            "--output",
            mount / "image.iso",
            "--cacert",
            cluster.ca_certificate,
            "--edge",
            edge["https_address"],
        )
    saved = (backing / "image.iso").read_bytes()
    assert saved == (content if result.returncode == 0 or IS_CONTROL else earlier_content), (
        f"get exited {result.returncode}; image.iso has {len(saved)} bytes (published: {len(content)}, earlier file: {len(earlier_content)})"
    )

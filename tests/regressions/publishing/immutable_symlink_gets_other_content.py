"""PUB-12: an immutable path that was a symlink gets other content after its removal, without --replace-immutable.

--control publishes the path as a regular file.
"""

from harness import Cluster, report_result, write_files
from procedures import IS_CONTROL, fetch_when_available, run_checked

with Cluster() as cluster:
    source = cluster.directory / "source"
    write_files(source, {"pool/a.deb": b"first"})
    path = source / "pool/b.deb"
    path.write_bytes(b"first") if IS_CONTROL else path.symlink_to("a.deb")
    run_checked(cluster, "publish", source, "--immutable", "/pool")
    run_checked(cluster, "remove", "/pool/b.deb")
    path.unlink()
    path.write_bytes(b"second")
    exit_code = cluster.run_command("publish", source).returncode
    status, _, body = fetch_when_available(cluster, "/pool/b.deb")
report_result(
    body != b"second", f"the publish of other content exited with {exit_code}; the path answers {status} {body[:13]}"
)

"""K17, PUB-5 (EXC-19): `rollback` publishes a file again that has become private.

Trigger: chmod 600 and a publish withdraw a file. A later bad publish is rolled back to a generation from before the chmod.
Expected: the file stays 404, or the rollback is refused. Got: exit 0 without a warning, and 200.
With --upgrade, release 0.3.0 withdraws the file, and the site is then upgraded. That needs `$SPLITKEY_0_3`.
--control rolls back to the generation that withdrew the file.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, Cluster, get_release_binary, write_files
from regressions.support.commands import get_generation, run_checked, run_logged, upgrade_stopped_site
from regressions.support.http_client import get_response_status

IS_UPGRADE = "--upgrade" in ARGUMENTS


@pytest.mark.bug("X8")
@pytest.mark.bug("X8", "--upgrade", xfail=True)
def test_rollback_restores_private_file():
    with Cluster(binary=get_release_binary("SPLITKEY_0_3") if IS_UPGRADE else BINARY) as cluster:
        source_directory = cluster.directory / "debian"
        write_files(source_directory, {"Packages": b"good", "signing.key": b"private key"})
        run_checked(cluster, "publish", source_directory, "--prefix", "/debian")
        generation = get_generation(cluster)
        (source_directory / "signing.key").chmod(0o600)
        run_checked(cluster, "publish", source_directory, "--prefix", "/debian")
        require_condition(
            get_response_status(cluster, "/debian/signing.key") == 404, "the publish did not withdraw the file"
        )
        if IS_UPGRADE:
            upgrade_stopped_site(cluster, BINARY)
        write_files(source_directory, {"Packages": b"bad"})
        run_checked(cluster, "publish", source_directory, "--prefix", "/debian")
        result = run_logged(cluster, "rollback", generation + IS_CONTROL, "--prefix", "/debian")
        status = get_response_status(cluster, "/debian/signing.key")
        run_checked(cluster, "rollback", generation, "--prefix", "/debian", "--include-private")
        require_condition(
            get_response_status(cluster, "/debian/signing.key") == 200, "--include-private restored nothing"
        )
        assert status == 404, f"rollback exited {result.returncode}, and the private file gives {status}"

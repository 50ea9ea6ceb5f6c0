"""HTTP-7: settings with a key that release 0.4.0 cannot parse would make its origins answer every request with 500."""

from regressions.support.cluster import BINARY, Cluster, get_release_binary
from regressions.support.commands import apply_settings, install_binary, run_checked
from regressions.support.http_client import get_response

OLD_SETTINGS = '[[location]]\nprefix = "/"\nheaders.X-Site = "mirror"\n'


def test_new_settings_wait_for_upgrade():
    with Cluster(origin_count=3, binary=get_release_binary("SPLITKEY_0_4")) as cluster:
        for content in b"first version", b"second version":
            cluster.publish_files({"file": content})
        apply_settings(cluster, OLD_SETTINGS)
        install_binary(cluster, BINARY)
        for origin in cluster.origins[:2]:
            run_checked(cluster, "restart", config=origin["config"])
        path = cluster.directory / "new.toml"
        for line in "oci_manifests = false", "client = [{ verifies_ranges = true }]":
            path.write_text(OLD_SETTINGS + line)
            assert cluster.run_command("settings", path).returncode != 0, f"{line} was accepted"
        status, fields, _ = get_response(cluster, "/file", {"Range": "bytes=7-"})
        assert (status, fields["x-site"]) == (412, "mirror")

        run_checked(cluster, "restart", config=cluster.origins[2]["config"])
        run_checked(cluster, "settings", path)
        assert get_response(cluster, "/file", {"Range": "bytes=7-"})[::2] == (206, b"version")

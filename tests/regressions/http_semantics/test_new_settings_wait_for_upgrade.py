"""HTTP-7: settings with a key that release 0.4.0 cannot parse wait for catalog format 7, in which every member can."""

from regressions.support.cluster import BINARY, Cluster, get_release_binary
from regressions.support.commands import apply_settings, run_checked, upgrade_all_but_last_origin
from regressions.support.http_client import get_response

OLD_SETTINGS = '[[location]]\nprefix = "/"\nheaders.X-Site = "mirror"\n'


def test_new_settings_wait_for_upgrade():
    with Cluster(origin_count=5, binary=get_release_binary("SPLITKEY_0_4")) as cluster:
        for content in b"first version", b"second version":
            cluster.publish_files({"file": content})
        apply_settings(cluster, OLD_SETTINGS)
        upgrade_all_but_last_origin(cluster, BINARY)
        path = cluster.directory / "new.toml"
        for line in "oci_manifests = false", "client = [{ verifies_ranges = true }]":
            path.write_text(OLD_SETTINGS + line)
            assert cluster.run_command("settings", path).returncode != 0, f"{line} was accepted"
        status, fields, _ = get_response(cluster, "/file", {"Range": "bytes=7-"})
        assert (status, fields["x-site"]) == (412, "mirror")

        cluster.start_node(cluster.origins[-1])
        cluster.wait_until_ready(cluster.origins[-1])
        run_checked(cluster, "settings", path)
        assert get_response(cluster, "/file", {"Range": "bytes=7-"})[::2] == (206, b"version")

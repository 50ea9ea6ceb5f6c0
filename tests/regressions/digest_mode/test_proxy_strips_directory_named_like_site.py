"""DIG-1, HTTP-8: with one site, `splitkey proxy` answers /HOST/PATH with the site's /PATH.

Trigger: the site has a top-level directory with its own host name, as trees of apt-mirror and `wget -m` have.
Expected: that file, since digest-mode.md puts the host name first only "with several sites". Got: 200 with another file.

--control gives the directory another name.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.consensus import ConsensusCluster
from regressions.support.programs import run_program, start_splitkey_proxy


@pytest.mark.bug("W13")
def test_proxy_strips_directory_named_like_site():
    with ConsensusCluster() as cluster:
        edge, path = cluster.edges[0], "/upstream/InRelease" if IS_CONTROL else "/localhost/InRelease"
        cluster.publish_files({"/InRelease": b"top-level file", path: b"nested file"})
        port = start_splitkey_proxy(cluster, f"localhost:{edge['port']}", "--edge", edge["https_address"])
        result, expected = run_program("curl", "-fs", f"http://127.0.0.1:{port}{path}"), cluster.fetch_path(path)[1]
    assert result.returncode != 0 or result.stdout == expected, (
        f"{path} is {expected!r} at the site and {result.stdout!r} through the proxy"
    )

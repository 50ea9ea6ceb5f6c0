"""HTTP-1, P1: behind nginx's `proxy_cache`, `wget -c` joins two versions and exits 0.

Trigger: wget holds a prefix of version 1, and version 2 is published. nginx removes `Range`, so the origin gets the request of a
fresh download, and wget skips the start of its 200. Expected: a failure or version 2. Got: exit 0 with a mixed file.

`--control` leaves out `proxy_cache`, so nginx forwards `Range`.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import run_nginx, run_text_program


@pytest.mark.bug("W6", xfail=True)
def test_resume_through_nginx_joins_versions():
    with Cluster() as cluster:
        old_content, new_content = create_content(1, 4 * MIB), create_content(2, 4 * MIB)
        output_path, cache_name = cluster.directory / "image.iso", "off" if IS_CONTROL else "files"
        # The directives close the server block, because `proxy_cache_path` belongs to the http block.
        directives = (
            f"location / {{ proxy_cache {cache_name}; proxy_pass https://127.0.0.1:{cluster.edges[0]['port']}; }} }} "
            f"proxy_cache_path {cluster.directory}/nginx-cache keys_zone=files:1m; types {{"
        )
        with run_nginx(cluster, directives) as (port, _):
            command = [
                "wget",
                "--no-hsts",
                f"--ca-certificate={cluster.ca_certificate}",
                "-c",
                "-O",
                output_path,
                f"https://localhost:{port}/image.iso",
            ]
            cluster.publish_files({"image.iso": old_content})
            require_condition(run_text_program(*command).returncode == 0, "the first download failed")
            output_path.write_bytes(output_path.read_bytes()[:MIB])
            cluster.publish_files({"image.iso": new_content})
            exit_code = run_text_program(*command).returncode
        is_current = output_path.read_bytes() == new_content
    assert exit_code != 0 or is_current, f"wget exited {exit_code}; the file is version 2: {is_current}"

"""AVL-1, CRED-3: a CA rotation keeps a credential usable.

A publisher and an edge have their certificate appended to the `.key` file, which both configuration keys name.
`rotate-ca reissue` lists both as changed, but deletes the publisher's certificate from that file and leaves the edge's
old one. `--control` keeps two files.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_checked


@pytest.mark.bug("B76")
def test_reissue_breaks_combined_key_file(cluster):
    run_checked(cluster, "enroll", "job", "--role", "publisher", "--prefix", "/")
    config = Path(cluster.admin_config).with_name("job") / "admin.toml"
    for path, stem in [] if IS_CONTROL else [(config, "publisher"), (Path(cluster.edges[0]["config"]), "edge")]:
        certificate, key = path.with_name(f"{stem}.pem"), path.with_name(f"{stem}.key")
        key.write_text(key.read_text() + certificate.read_text())
        path.write_text(path.read_text().replace(certificate.name, key.name))
    run_checked(cluster, "ls", config=config)
    results = []
    for step in ("trust", "reissue", "finish"):
        run_checked(cluster, "rotate-ca", step)
        results += [cluster.run_command("reload", config=node["config"]) for node in cluster.origins + cluster.edges]
        results.append(cluster.run_command("ls", config=config))
    failures = [result.stderr.strip()[-55:] for result in results if result.returncode]
    assert not failures, f"failures: {failures}"

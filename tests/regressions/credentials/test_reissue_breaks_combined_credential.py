"""AVL-1, CRED-3: a CA rotation keeps a credential usable.

A publisher and an edge each have their certificate and key in one PEM file. `rotate-ca reissue` must leave a matching key in
that file, readable only by its owner. `--control` keeps two files.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_checked


@pytest.mark.bug("B65")
def test_reissue_breaks_combined_credential(cluster):
    run_checked(cluster, "enroll", "job", "--role", "publisher", "--prefix", "/")
    directory = Path(cluster.admin_config).with_name("job")
    config, combined_files = directory / "admin.toml", []
    for path, stem in [] if IS_CONTROL else [(config, "publisher"), (Path(cluster.edges[0]["config"]), "edge")]:
        certificate, key = path.with_name(f"{stem}.pem"), path.with_name(f"{stem}.key")
        key.write_text(certificate.read_text() + key.read_text())
        combined_files.append(key.replace(certificate))
        path.write_text(path.read_text().replace(key.name, certificate.name))
    run_checked(cluster, "ls", config=config)
    results = []
    for step in ("trust", "reissue", "finish"):
        run_checked(cluster, "rotate-ca", step)
        results += [cluster.run_command("reload", config=node["config"]) for node in cluster.origins + cluster.edges]
        results.append(cluster.run_command("ls", config=config))
    failures = [result.stderr.strip()[-90:] for result in results if result.returncode]
    failures += [f"others can read {path.name}" for path in combined_files if path.stat().st_mode & 0o077]
    assert not failures, f"failures: {failures}"

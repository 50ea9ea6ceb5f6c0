"""The administrative commands and the manual's procedures, as functions over a `Cluster`."""

import datetime
import json
import re
import shutil
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from regressions.support.case import log_line, require_condition
from regressions.support.cluster import get_release_binary


def apply_settings(cluster, text):
    path = cluster.directory / "settings.toml"
    path.write_text(text)
    result = cluster.run_command("settings", path)
    require_condition(result.returncode == 0, result.output)


def get_cluster_status(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)


def replace_site_certificates(cluster, leaf_lifetime, intermediate_lifetime):
    """Issues the site's certificates through an intermediate CA. Each lifetime is in seconds from now, and may be negative."""
    directory, now = Path(cluster.ca_certificate).parent, datetime.datetime.now(datetime.UTC)
    load_key = lambda name: serialization.load_pem_private_key((directory / f"{name}.key").read_bytes(), None)

    def issue_certificate(name, key, issuer, issuer_key, lifetime, extension):
        builder = x509.CertificateBuilder(
            issuer.subject, x509.Name.from_rfc4514_string(f"CN={name}"), key.public_key(), x509.random_serial_number()
        )
        builder = builder.not_valid_before(now - datetime.timedelta(days=30)).not_valid_after(
            now + datetime.timedelta(seconds=lifetime)
        )
        return builder.add_extension(extension, isinstance(extension, x509.BasicConstraints)).sign(
            issuer_key, hashes.SHA256()
        )

    root, intermediate_key = (
        x509.load_pem_x509_certificate((directory / "ca.pem").read_bytes()),
        ec.generate_private_key(ec.SECP256R1()),
    )
    intermediate = issue_certificate(
        "intermediate", intermediate_key, root, load_key("ca"), intermediate_lifetime, x509.BasicConstraints(True, 0)
    )
    # The root that `dev` writes has a path length of 0.
    root = issue_certificate(
        root.subject.rfc4514_string()[3:],
        load_key("ca"),
        root,
        load_key("ca"),
        10**8,
        x509.BasicConstraints(True, None),
    )
    (directory / "ca.pem").write_bytes(root.public_bytes(serialization.Encoding.PEM))
    for name in ("ecdsa", "rsa"):
        leaf = issue_certificate(
            "localhost",
            load_key(name),
            intermediate,
            intermediate_key,
            leaf_lifetime,
            x509.SubjectAlternativeName([x509.DNSName("localhost")]),
        )
        (directory / f"{name}.pem").write_bytes(
            b"".join(certificate.public_bytes(serialization.Encoding.PEM) for certificate in (leaf, intermediate))
        )


def run_checked(cluster, command, *arguments, **options):
    result = cluster.run_command(command, *arguments, **options)
    require_condition(result.returncode == 0, f"`{command}` exited with {result.returncode}: {result.output}")
    return result


def delete_origin_entry(path, origin):
    pattern = rf'\[\[origins\]\]\naddress = "[^"]*"\nname = "{origin["name"]}"\n'
    text, count = re.subn(pattern, "", Path(path).read_text())
    require_condition(count == 1, f"{path} has {count} entries for {origin['name']}, expected 1")
    Path(path).write_text(text)


def start_origins(cluster):
    for origin in cluster.origins:
        cluster.start_node(origin)
    for origin in cluster.origins:
        cluster.wait_until_ready(origin)


def crash_and_start_origins(cluster):
    for origin in cluster.origins:
        cluster.kill_node(origin)
    start_origins(cluster)


def erase_origins(cluster):
    for origin in cluster.origins:
        cluster.kill_node(origin)
    for origin in cluster.origins:
        shutil.rmtree(origin["data_directory"])


def restore_site(cluster, backup_directory, *arguments, purpose=("--replace-site",)):
    """Steps 1 to 3 of "Restore" in docs/backup.md. Releases up to 0.4.0 need an empty `purpose`."""
    erase_origins(cluster)
    result = run_checked(
        cluster, "restore", *purpose, backup_directory, *arguments, config=cluster.origins[0]["config"]
    )
    start_origins(cluster)
    return result


def run_settings_command(cluster, text):
    path = cluster.directory / "settings.toml"
    path.write_text(text)
    return cluster.run_command("settings", path)


def install_binary(cluster, binary):
    temporary_path = cluster.program.with_name("splitkey.new")
    temporary_path.symlink_to(binary)
    temporary_path.replace(cluster.program)


def upgrade_stopped_site(cluster, binary):
    """Stops every node and starts it with `binary`, as a site of a release before 0.5.0 must."""
    for node in cluster.origins + cluster.edges:
        cluster.kill_node(node)
    install_binary(cluster, binary)
    for node in cluster.origins + cluster.edges:
        cluster.start_node(node)
    for node in cluster.origins + cluster.edges:
        cluster.wait_until_ready(node)


def upgrade_all_but_last_origin(cluster, binary):
    """Takes a site of 0.4.0 with five origins through 0.5.0 to `binary`. The last is stopped, so the catalog keeps format 6."""
    *origins, last_origin = cluster.origins
    cluster.kill_node(last_origin)
    for release_binary in (get_release_binary("SPLITKEY_0_5"), binary):
        install_binary(cluster, release_binary)
        for node in origins + cluster.edges:
            run_checked(cluster, "restart", config=node["config"])


def upgrade_edges(cluster, binary):
    """Installs `binary` and starts the edges with it. They become ready only once an origin serves."""
    install_binary(cluster, binary)
    for edge in cluster.edges:
        cluster.kill_node(edge)
        cluster.start_node(edge)


def run_logged(cluster, command, *arguments, **options):
    result = cluster.run_command(command, *arguments, **options)
    text = " ".join([command, *map(str, arguments)]).replace(str(cluster.directory) + "/", "")
    log_line(f"splitkey {text[:200]} -> exit {result.returncode}: {result.output[-600:]}")
    return result


def get_history(cluster):
    return json.loads(cluster.run_command("history", "--json").stdout)


def get_generation(cluster):
    return get_history(cluster)["generations"][-1]["generation"]


def enroll_publisher(cluster, name, *prefixes):
    """Returns the configuration file of a new publisher credential that is limited to `prefixes`."""
    output_directory = cluster.directory / f"credential-{name}"
    result = cluster.run_command(
        "enroll",
        name,
        "--role",
        "publisher",
        "--output",
        output_directory,
        *(f"--prefix={prefix}" for prefix in prefixes),
    )
    require_condition(result.returncode == 0, result.output)
    return str(output_directory / "admin.toml")


def restrict_edge(cluster, edge, origin):
    """Restarts `edge` so that it uses only `origin`."""
    for other in cluster.origins:
        if other is not origin:
            cluster.edit_config(edge, rf'\[\[origins\]\]\naddress = "[^"]*"\nname = "{other["name"]}"\n', "")
    cluster.edit_config(edge, r"\Z", "\n[control]\ndiscover_origins = false\n")
    cluster.kill_node(edge)
    cluster.start_node(edge)
    cluster.wait_until_ready(edge)

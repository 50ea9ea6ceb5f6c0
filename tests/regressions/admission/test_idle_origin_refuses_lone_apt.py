"""ADM-2: an idle origin answers 503 to the only client of the site, and its `apt-get download` fails.

Trigger: `admission.uplink_megabits_per_second = 100` (docs/deployment.md says to set it to fit the machine), and one
stock apt that downloads 30 new packages of 6 MB. No fault and no other client.
Expected: exit status 0, as with release 0.3.0. The packages arrive one after another, at the rate of the cap.
Got: exit status 100 after apt's three retries. Each request of apt's pipeline holds up to 8 MiB of a budget of 2 s of the cap as soon as it is admitted, and a
request that does not fit is refused instead of waiting for the earlier responses of its own connection.
--control turns apt's pipelining off. --megabits N sets another cap, and --size N another package size.
"""

import hashlib
import subprocess

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content


def get_option(name, default):
    return int(ARGUMENTS[ARGUMENTS.index(name) + 1]) if name in ARGUMENTS else default


CAP_MEGABITS, PACKAGE_SIZE = get_option("--megabits", 100), get_option("--size", 6_000_000)


@pytest.mark.bug("H52")
def test_idle_origin_refuses_lone_apt():
    packages = {f"p{index:02}": create_content(index, PACKAGE_SIZE) for index in range(30)}
    package_index = "".join(
        f"Package: {name}\nVersion: 1\nArchitecture: all\nFilename: ./{name}.deb\nSize: {len(content)}\n"
        f"SHA256: {hashlib.sha256(content).hexdigest()}\nDescription: test\n\n"
        for name, content in packages.items()
    )

    with Cluster(origin_settings=[f"admission.uplink_megabits_per_second={CAP_MEGABITS}"]) as cluster:
        files = {f"/{name}.deb": content for name, content in packages.items()}
        cluster.publish_files({**files, "/Packages": package_index.encode()})
        root = cluster.directory / "apt"
        for name in ("lists/partial", "cache/archives/partial", "output", "empty"):
            (root / name).mkdir(parents=True)
        (root / "status").touch()
        (root / "sources.list").write_text(f"deb [trusted=yes] https://localhost:{cluster.edges[0]['port']}/ ./\n")
        settings = {
            "Dir::Etc::SourceList": root / "sources.list",
            "Dir::Etc::SourceParts": root / "empty",
            "Dir::Etc::Parts": root / "empty",
            "Dir::State::Lists": root / "lists",
            "Dir::State::Status": root / "status",
            "Dir::Cache": root / "cache",
            "APT::Sandbox::User": "root",
            "Acquire::https::CaInfo": cluster.ca_certificate,
            "Acquire::https::Proxy": "DIRECT",
            **({"Acquire::https::Pipeline-Depth": 0} if IS_CONTROL else {}),
        }
        (root / "apt.conf").write_text("".join(f'{key} "{value}";\n' for key, value in settings.items()))

        def run_apt(*arguments):
            environment = {**cluster.environment, "APT_CONFIG": str(root / "apt.conf")}
            options = {"capture_output": True, "text": True, "timeout": 200}
            return subprocess.run(["apt-get", *arguments], check=False, cwd=root / "output", env=environment, **options)

        result = run_apt("update")
        require_condition(result.returncode == 0, result.stdout + result.stderr)
        result = run_apt("download", *packages)
        refusals = cluster.get_metrics(cluster.origins[0], "refusals_total")
        assert result.returncode == 0, (
            f"apt-get exited with {result.returncode} and has {len(list((root / 'output').glob('*.deb')))} of "
            f"{len(packages)} packages; {refusals}; {result.stderr.splitlines()[:1]} {result.stdout.splitlines()[-1:]}"
        )

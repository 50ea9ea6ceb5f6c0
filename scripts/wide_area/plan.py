"""A benchmark's parameters and credentials, which every machine reads from one directory."""

import json
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path

from . import topology
from .topology import EDGE_HOST_NAME, ORIGIN_HOST_NAME, Layout, Node

NGINX_PORTS = {"nginx-edge": 8001, "nginx-revalidating": 8002, "nginx-alone": 8003}


@dataclass(frozen=True)
class Fleet:
    """The nodes of one splitkey binary."""

    name: str
    binary: Path
    origins: list[Node]
    edges: list[Node]
    # Further TOML lines, by role.
    settings: dict[str, list[str]]


@dataclass(frozen=True)
class Plan:
    layout_name: str
    job_names: list[str]
    nginx_systems: list[str]
    # By fleet name.
    binaries: dict[str, str]
    # Entries of the form `FLEET:ROLE:TOML_LINE`.
    settings: list[str]
    # By machine name.
    addresses: dict[str, str]
    package_directory: str
    megabits_per_second: float
    directory: str

    @staticmethod
    def load(directory: Path) -> "Plan":
        fields = json.loads((directory / "plan.json").read_text())
        return Plan(**fields | {"directory": str(directory)})

    @property
    def layout(self) -> Layout:
        return topology.LAYOUTS[self.layout_name]

    @property
    def site_certificate(self) -> Path:
        return Path(self.directory, "site.pem")

    @property
    def site_key(self) -> Path:
        return Path(self.directory, "site.key")

    @property
    def fleets(self) -> list[Fleet]:
        return [self.get_fleet(name) for name in self.binaries]

    def get_fleet(self, name: str) -> Fleet:
        base_port = 9000 + 100 * list(self.binaries).index(name)
        settings: dict[str, list[str]] = {"origin": [], "edge": []}
        for setting in self.settings:
            fleet_name, role, line = setting.split(":", 2)
            if fleet_name in (name, "all"):
                settings[role].append(line)
        return Fleet(
            name,
            Path(self.binaries[name]),
            topology.place_nodes(
                "origin", self.layout.origin_machines, self.addresses, base_port
            ),
            topology.place_nodes(
                "edge", topology.EDGE_MACHINES, self.addresses, base_port + 50
            ),
            settings,
        )

    def get_admin_config(self, fleet: Fleet) -> Path:
        return Path(self.directory, fleet.name, "admin.toml")

    def save(self) -> None:
        """Creates the directory, with the site's certificate and each fleet's credentials."""
        Path(self.directory).mkdir(parents=True)
        Path(self.directory, "plan.json").write_text(json.dumps(asdict(self), indent=1))
        commands = [
            ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc"]
            + ["-subj", f"/CN={EDGE_HOST_NAME}", "-addext"]
            + [f"subjectAltName=DNS:{EDGE_HOST_NAME},DNS:{ORIGIN_HOST_NAME}"]
            + ["-addext", "basicConstraints=CA:FALSE"]
            + [f"-keyout={self.site_key}", f"-out={self.site_certificate}"]
        ]
        for fleet in self.fleets:
            admin_config = self.get_admin_config(fleet)
            commands.append(
                [str(fleet.binary), "init", str(admin_config.parent)]
                + [
                    f"--origin={origin.name}={origin.address}:{origin.link_port}"
                    for origin in fleet.origins
                ]
            )
            commands += [
                [str(fleet.binary), "enroll", f"--config={admin_config}", edge.name]
                + [f"--region={topology.get_site(edge.machine)}"]
                + [f"--address={edge.address}:{edge.https_port}"]
                + [f"--link-address={edge.address}:{edge.link_port}"]
                for edge in fleet.edges
            ]
        for command in commands:
            run_checked(command)


def run_checked(command: list[str], **options) -> str:
    """Returns the output of `command`, or exits with it if the command fails."""
    result = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
        **options,
    )
    if result.returncode:
        raise SystemExit(
            f"{' '.join(command[:6])} exited with {result.returncode}:\n{result.stdout[-3000:]}"
        )
    return result.stdout

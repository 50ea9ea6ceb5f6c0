"""OPS-5: `doctor` takes a referral for "no CAA record", and passes a name whose own CAA record is weak.

Trigger: example.org has a safe CAA record and delegates mirror.example.org with NS records. The child zone has
`CAA 0 issue "ca.example"`, which is the relevant set (RFC 8659, section 3). `--resolver` is example.org's public name
server, which has "the public view of the zone" and answers with a referral (AA=0, RA=0).
Expected: exit 1, because the query was not answered or the record is weak.
Got: "ok CAA of mirror.example.org: example.org. restricts the account and the validation method", exit 0.
With --control, the same server also has the child zone, and so answers the query.
Needs BIND's `named`.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import get_spare_port, write_files
from regressions.support.steering import SAFE_CAA
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("X18")
def test_doctor_caa_ignores_referral(cluster):
    directory, port = cluster.directory / "bind", get_spare_port(cluster, 0)
    header = "$TTL 60\n@ SOA ns.example.org. hostmaster 1 60 60 60 60\n@ NS ns.example.org.\n"
    child_zone = 'zone "mirror.example.org" { type primary; file "child"; };' if IS_CONTROL else ""
    write_files(
        directory,
        {
            "parent": f'{header}ns A 127.0.0.1\nns2 A 127.0.0.2\n@ CAA 0 issue "{SAFE_CAA}"\nmirror NS ns2\n'.encode(),
            "child": f'{header}@ CAA 0 issue "ca.example"\n'.encode(),
            "named.conf": f"""options {{ directory "{directory}"; pid-file none; session-keyfile none; listen-on port {port} {{ 127.0.0.1; }};
            listen-on-v6 {{ none; }}; recursion no; dnssec-validation no; notify no; }}; controls {{ }};
            zone "example.org" {{ type primary; file "parent"; }}; {child_zone}""".encode(),
        },
    )
    with open(directory / "log", "wb") as log:
        cluster.children.append(
            subprocess.Popen(["named", "-g", "-n", "1", "-c", directory / "named.conf"], stderr=log)
        )
    require_condition(
        measure_wait_time(lambda: " running\n" in (directory / "log").read_text(), 20) is not None,
        (directory / "log").read_text(),
    )
    doctor = cluster.run_command("doctor", "--resolver", f"127.0.0.1:{port}", "--hostname", "mirror.example.org")
    line = next(line for line in doctor.stdout.splitlines() if "CAA of" in line)
    assert doctor.returncode == 1 and line.startswith("FAIL"), f"doctor exits {doctor.returncode}: {line}"

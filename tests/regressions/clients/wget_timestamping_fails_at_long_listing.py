"""HTTP-4 (B24): `wget -N -c` fails on a complete, current copy of a listing of over 60 KiB.

Expected: exit 0. Got: 412 and exit 8. `--control` has a short listing.
"""

import time

from client_support import IS_CONTROL, run_program
from harness import Cluster, report_result

with Cluster() as cluster:
    cluster.publish_files({f"pool/package-{index:04}.deb": b"" for index in range(10 if IS_CONTROL else 2000)})
    time.sleep(3)
    url = f"https://localhost:{cluster.edges[0]['port']}/pool/"
    command = ["wget", "-N", "-c", "--no-proxy", "--ca-certificate", cluster.ca_certificate, url]
    exit_codes = [run_program(*command, cwd=cluster.directory).returncode for _ in range(2)]
report_result(exit_codes == [0, 0], f"wget -N -c exit codes {exit_codes}")

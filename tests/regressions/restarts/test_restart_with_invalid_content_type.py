"""OPS-1, OPS-5, CFG-2: an invalid value passes `doctor` and the checks of `restart`, which then stops the origin.

Trigger: `http.content_types = { zck = "zchunk" }` (no "application/") in origin.toml, then `doctor` and `restart`.
Expected: `doctor` exits 1, and `restart` is "refused, with no effect" because "the configuration is invalid".
Got: `doctor` says "valid" and exits 0. `restart` exits 1, no origin process remains, and the site is down.
With --control, the invalid value is `http.listings = "maybe"`.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.programs import run_curl
from regressions.support.steering import StubResolver


@pytest.mark.manual
def test_restart_with_invalid_content_type(cluster):
    origin, edge = cluster.origins[0], cluster.edges[0]
    line = 'listings = "maybe"' if IS_CONTROL else 'content_types = { zck = "zchunk" }'
    cluster.edit_config(origin, r"\Z", f"\n[http]\n{line}\n")
    doctor = cluster.run_command("doctor", "--resolver", StubResolver(0, {}).address, config=origin["config"])
    log_line(
        "doctor:",
        doctor.returncode,
        [line for line in doctor.output.splitlines() if "configuration" in line or "key `" in line],
    )
    restart = cluster.restart_node(origin)
    log_line("restart:", restart.returncode, restart.output)
    time.sleep(10)
    pids, download = cluster.list_pids(origin), run_curl(cluster, edge)
    assert download == (0, "200") and (doctor.returncode == 1) == (restart.returncode == 1), (
        f"doctor exits {doctor.returncode} and restart {restart.returncode}; 10 s later {len(pids)} origin processes run, and curl gives {download}"
    )

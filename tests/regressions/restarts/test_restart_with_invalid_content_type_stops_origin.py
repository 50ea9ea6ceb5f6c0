"""OPS-1: `restart` with an invalid `http.content_types` value is not refused, and leaves no origin running.

Trigger: origin.toml gets `content_types = { zck = "zchunk" }` (no "application/"), and the operator runs `restart`.
Expected: the restart is refused with no effect.
Got: the old process gives up its ports and its disk and exits; only then does the new one reject the value.
--control uses the valid value "application/zchunk".
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("H7")
def test_restart_with_invalid_content_type_stops_origin(cluster):
    origin = cluster.origins[0]
    cluster.edit_config(
        origin,
        r"\Z",
        '\n[http]\ncontent_types = { zck = "%s" }\n' % ("application/zchunk" if IS_CONTROL else "zchunk"),
    )
    result = cluster.restart_node(origin)
    log_line("restart:", result.returncode, result.output)
    status = fetch_when_available(cluster, "/hello.txt", timeout=15)[0]
    process_count = len(cluster.list_pids(origin))
    assert status == 200, (
        f"`restart` exited with {result.returncode}; {process_count} origin processes run, and a request got status {status}"
    )

"""P4: a download counts as complete only when the client verifies the final record.

Trigger: the edge fails during a download, and the same command is run again. The first argument selects the client.
Expected: the whole file, or a failure. Got: exit 0 with the first run's incomplete file, also with release 0.3.0.

--control leaves out the cut. --nginx runs the same steps against nginx. --update starts with an earlier version's tag.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.programs import run_nginx, run_text_program
from regressions.support.tcp_proxies import CuttingProxy

COMMANDS = {
    "curl-date": "curl --noproxy '*' -fsS --cacert {ca} -R -z a.iso -o a.iso {url}a.iso",
    "curl-etag": "curl --noproxy '*' -fsS --cacert {ca} --etag-save etag --etag-compare etag -o a.iso {url}a.iso",
    "lftp": "lftp -c 'set ssl:ca-file {ca}; set net:max-retries 2; set net:reconnect-interval-base 0.2; "
    "open {url}; mirror --continue --use-pget-n=3 . .'",
}


@pytest.mark.bug("W48", "curl-date")
@pytest.mark.bug("W48", "curl-etag")
@pytest.mark.bug("W48", "curl-etag", "--update", xfail=True, strict=False)
@pytest.mark.bug("W48", "lftp", xfail=True, strict=False)
def test_rerun_keeps_incomplete_file():
    CONTENT = create_content("image", 4 * MIB)

    with Cluster() as cluster, run_nginx(cluster, f"root {cluster.directory}/source; autoindex on;") as (nginx_port, _):
        write_files(cluster.directory / "source", {"images/a.iso": CONTENT})
        cluster.publish_files({"images/a.iso": CONTENT})
        time.sleep(3)
        proxy = CuttingProxy(nginx_port if "--nginx" in ARGUMENTS else cluster.edges[0]["port"])
        output_directory = cluster.directory / "output"
        output_directory.mkdir()
        if "--update" in ARGUMENTS:
            write_files(output_directory, {"a.iso": b"earlier", "etag": b'"earlier"\n'})
        command = COMMANDS[ARGUMENTS[0]].format(
            ca=cluster.ca_certificate, url=f"https://localhost:{proxy.port}/images/"
        )
        if not IS_CONTROL:
            proxy.set_fault(remaining_bytes=MIB, stays_closed=True)
        first_result = run_text_program("sh", "-c", command, cwd=output_directory)
        require_condition(bool(first_result.returncode) == proxy.has_cut, first_result.stdout)
        proxy.set_fault()
        result = run_text_program("sh", "-c", command, cwd=output_directory)
        output = (output_directory / "a.iso").read_bytes()
    assert bool(result.returncode) or output == CONTENT, (
        f"the second run exited {result.returncode} with {len(output)} of {len(CONTENT)} bytes, {output.count(0)} of them zero"
    )

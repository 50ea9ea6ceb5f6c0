"""ARC-3, PUB-22, PUB-24: one credential's claims block another's publish beyond 10 minutes, and beyond its `--timeout`.

Trigger: a credential for /pub/guest renews two claims of that directory. The site's job then publishes /pub with `--delete`.
Expected: the publish ends within 11 minutes. With --timeout, it ends or says what it waits for within 40 s of
`--timeout 5s`. Got: it waits without a message, 10 minutes for each claim. --control makes no claim.
"""

import subprocess
import threading
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import start_command, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response
from regressions.support.publisher_client import (
    PublisherConnection,
    create_publisher_context,
    encode_bytes,
    encode_integers,
)
from regressions.support.waiting import wait_until

CLAIMED_PATH = b"pub/guest"


def renew_guest_claim(cluster, tls_context, nonce):
    request = encode_integers(0, nonce) + encode_bytes(CLAIMED_PATH) + encode_integers(1) + encode_bytes(CLAIMED_PATH)
    connection = PublisherConnection(cluster.origins[0], tls_context)
    with connection.stream:
        return connection.call_route("renew-claim", request)


@pytest.mark.manual
@pytest.mark.bug("X610")
@pytest.mark.bug("H617", "--timeout")
def test_claims_block_other_publisher(cluster, tmp_path):
    stop_event, has_timeout = threading.Event(), "--timeout" in ARGUMENTS
    write_files(tmp_path, {"guest/file": b"guest", "security/update": b"old"})
    run_checked(cluster, "publish", tmp_path, "--prefix=/pub")
    tls_context = create_publisher_context(cluster, "/pub/guest")

    def run_renewals():
        while not stop_event.wait(1):
            for nonce in (1,) if has_timeout else (1, 2):
                renew_guest_claim(cluster, tls_context, nonce)

    if not IS_CONTROL:
        require_condition(renew_guest_claim(cluster, tls_context, 1)[1][:2] == b"\0\1", "the claim was not granted")
        threading.Thread(target=run_renewals, daemon=True).start()
        time.sleep(5)
    write_files(tmp_path, {"security/update": b"new"})
    process = start_command(cluster, "publish", tmp_path, "--prefix=/pub", "--delete", *["--timeout=5s"] * has_timeout)
    timeout = 40 if has_timeout else 660
    try:
        log_line(process.communicate(timeout=timeout)[0], process.returncode)
    except subprocess.TimeoutExpired:
        log_line(cluster.run_command("status").output)
        process.kill()
        output = process.communicate()[0]
        assert has_timeout and "claim" in output, f"the publish still waits after {timeout} s; output: {output!r}"
    finally:
        stop_event.set()
    assert has_timeout or process.returncode == 0


@pytest.mark.bug("H617")
def test_wait_for_a_claim_ends_at_the_timeout(deployed_cluster, tmp_path):
    cluster = deployed_cluster
    write_files(tmp_path, {"guest/file": b"guest", "index": b"old"})
    run_checked(cluster, "publish", tmp_path, "--prefix=/pub")
    tls_context = create_publisher_context(cluster, "/pub/guest")
    renew_guest_claim(cluster, tls_context, 1)
    write_files(tmp_path, {"index": b"new"})
    process = start_command(cluster, "publish", tmp_path, "--prefix=/pub", "--delete", "--timeout=5s")
    has_ended = wait_until(lambda: renew_guest_claim(cluster, tls_context, 1) and process.poll() is not None, 60, 1)
    assert has_ended, "the publish still waits"
    output = process.communicate()[0]
    assert process.returncode == 3 and "has claimed /pub/guest" in output, output
    assert get_response(cluster, "/pub/index")[2] == b"old"

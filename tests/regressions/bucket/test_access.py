"""How origins and publishers reach a site with a bucket."""

import ssl
import subprocess

import pytest

from regressions.support.bucket import ACCESS_KEY_ID, SECRET_ACCESS_KEY, BucketCluster, FaultyProxy, S3Server
from regressions.support.case import IS_CONTROL
from regressions.support.cluster import KIB, MIB, create_content, get_release_binary, start_command
from regressions.support.commands import install_binary
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until


def test_https_endpoint_needs_its_ca_and_a_key_file_may_have_a_bom_and_crlf(tmp_path):
    certificate, key, secret = (tmp_path / name for name in ("s3.pem", "s3.key", "secret"))
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=s3 -addext subjectAltName=IP:127.0.0.1 -addext"
    arguments = ["basicConstraints=critical,CA:FALSE", "-out", certificate, "-keyout", key]
    subprocess.run([*command.split(), *arguments], check=True, capture_output=True)
    secret.write_text(f"\ufeff{SECRET_ACCESS_KEY}\r\n")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with S3Server() as server:
        settings = [
            f"store.endpoint=https://127.0.0.1:{FaultyProxy(server.port, context).server_port}",
            f"store.ca_certificate={certificate}",
            f"store.access_key_id={ACCESS_KEY_ID}",
            f"store.secret_access_key_file={secret}",
        ]
        cluster = BucketCluster(server, 1, origin_settings=settings)
        cluster.environment["AWS_SECRET_ACCESS_KEY"] = "overridden"
        with cluster:
            cluster.check_files({"hello.txt": b"hello\n"})
            secret.write_text("wrong")
            cluster.restart_origins()
            assert wait_until(lambda: "SignatureDoesNotMatch" in cluster.run_command("doctor").output, 30)
            secret.write_text(SECRET_ACCESS_KEY)
            cluster.edit_config(cluster.origins[0], f'ca_certificate = "{certificate}"\n', "")
            cluster.restart_origins()
            assert wait_until(lambda: "(!) origin-0: cannot read s3://" in cluster.run_command("status").output, 30)


def test_publisher_of_the_previous_release_uploads_to_the_bucket():
    files = {"small": b"small", "image": create_content("image", 65 * MIB)}
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        install_binary(cluster, get_release_binary("SPLITKEY_0_5"))
        cluster.publish_files(files)
        assert "uploaded 0 blobs" in cluster.publish_files(files).output
        cluster.check_files(files)
        assert cluster.measure_directory(cluster.origins[0], "blobs") == 0


def test_client_that_only_misses_is_refused_and_cached_content_is_not():
    files = {f"small/{index}": create_content(index, KIB) for index in range(200)}
    with S3Server() as server, BucketCluster(server, 1, origin_settings=["admission.bucket_read_rate=1MiB"]) as cluster:
        cluster.publish_files(files)
        cluster.check_files({"hello.txt": b"hello\n"})
        responses = fetch_responses(cluster, [f"/{name}" for name in files])
        assert any(status == 503 and b"bucket_reads" in body for status, body in responses)
        assert cluster.proxy.request_counts["GET"] <= 2 * sum(status == 200 for status, _ in responses) + 1
        assert cluster.fetch_path("/hello.txt")[0] == 200


@pytest.mark.bug("H460")
def test_requests_that_share_a_fetch_are_charged_once():
    """Each request that waited for one read of the bucket counted as a read, so a popular new file got 503."""
    content = create_content(0, 4 * KIB)
    with S3Server() as server, BucketCluster(server, 1, origin_settings=["admission.bucket_read_rate=1MiB"]) as cluster:
        cluster.publish_files({"popular": content})
        cluster.proxy.delay = 0.6
        responses = fetch_responses(cluster, ["/popular"] * (1 if IS_CONTROL else 64))
        assert [body for _, body in responses if b"bucket_reads" in body] == []
        cluster.check_files({"popular": content})


@pytest.mark.bug("X210")
def test_secret_key_in_the_endpoint_is_not_printed():
    """With an endpoint of the form http://KEY:SECRET@HOST, each failed request logged the secret key."""
    with S3Server() as server, BucketCluster(server, 1) as cluster:
        [origin] = cluster.origins
        cluster.kill_node(origin)
        user_info = "" if IS_CONTROL else f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}@"
        cluster.environment["AWS_ENDPOINT_URL"] = f"http://{user_info}127.0.0.1:{cluster.proxy.server_port}"
        cluster.proxy.faults["*"] = "forbid"
        process = start_command(cluster, "origin", config=origin["config"])
        wait_until(lambda: process.poll() is not None or "cannot read" in cluster.run_command("status").output, 30)
        process.kill()
        output = process.communicate()[0]
        assert SECRET_ACCESS_KEY not in output
        assert ("cannot read s3://" if IS_CONTROL else "must not contain credentials") in output, output

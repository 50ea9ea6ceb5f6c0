"""HTTP-3: urllib gets 502 behind a strict proxy that keeps the order and the spelling of its fields.

Trigger: the proxy is Node.js with `rawHeaders`, and rejects a response with both length fields, as mitmproxy does.
Expected, as from nginx and release 0.4.0: the file. The proxy adds `Via` before `Connection`, or nothing with --anonymous.
--control sets `accepts_both_length_fields = false`.
"""

import subprocess
import urllib.error
import urllib.request

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import apply_settings

PROXY_SCRIPT = """
const [port, certificatePath, ...addedFields] = process.argv.slice(1);
const ca = require('fs').readFileSync(certificatePath);
const server = require('http').createServer((request, response) => {
    const headers = [...request.rawHeaders.slice(0, -2), ...addedFields, ...request.rawHeaders.slice(-2)];
    require('https')
        .get({host: '127.0.0.1', servername: 'localhost', port, ca, path: request.url, headers},
            reply => reply.pipe(response.writeHead(reply.statusCode, reply.headers)))
        .on('error', error => response.writeHead(502, error.code).end());
}).listen(0, '127.0.0.1', () => console.log(String(server.address().port)));
"""


@pytest.mark.bug("B110")
@pytest.mark.bug("B110", "--anonymous", xfail=True)
def test_transparent_proxy_rejects_both_lengths(cluster):
    content = create_content(1, MIB)
    cluster.publish_files({"image": content})
    if IS_CONTROL:
        apply_settings(cluster, "[[location]]\nprefix = '/'\nclient = [{ accepts_both_length_fields = false }]")
    added_fields = [] if "--anonymous" in ARGUMENTS else ["Via", "1.1 proxy"]
    command = ["node", "-e", PROXY_SCRIPT, str(cluster.edges[0]["port"]), cluster.ca_certificate, *added_fields]
    proxy = subprocess.Popen(command, stdout=subprocess.PIPE)
    cluster.children.append(proxy)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        body = opener.open(f"http://127.0.0.1:{int(proxy.stdout.readline())}/image", timeout=60).read()
    except urllib.error.HTTPError as error:
        pytest.fail(str(error))
    assert body == content

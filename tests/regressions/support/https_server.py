"""An HTTPS server that is not a splitkey site."""

import http.server
import ssl
import threading


def start_https_server(cluster, handler_class):
    """Returns a server with the certificate of `cluster`. `handler_class` can record requests in its list `requests`."""
    context, site = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), cluster.directory / "state/site"
    context.load_cert_chain(site / "rsa.pem", site / "rsa.key")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler_class)
    server.socket, server.requests = context.wrap_socket(server.socket, server_side=True), []
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server

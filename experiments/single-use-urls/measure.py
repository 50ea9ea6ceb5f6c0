"""Serves Ruby's clients from a server that redirects each request to a URL that works once.

    python3 experiments/single-use-urls/measure.py

The first body of each run with a cut ends early with a reset. See journal/bugs/w17-*.md.
"""

import http.server
import itertools
import socket
import struct
import subprocess
import threading

CONTENT = bytes(1 << 20)
PROGRAMS = {
    "URI.open": "print URI.open(ARGV[0]).read",
    "Net::HTTP.get": "print Net::HTTP.get(URI(ARGV[0]))",
}
unused_paths: set[str] = set()
first_heads: list[str] = []
pending_cuts: list[bool] = []
token_numbers = itertools.count()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_: object) -> None:
        pass

    def do_GET(self) -> None:
        if self.path == "/file":
            first_heads.append(f"{self.requestline}\n{self.headers}")
        if self.path not in unused_paths:
            unused_paths.add(path := f"/file?{next(token_numbers)}")
            self.wfile.write(
                f"HTTP/1.1 302 Found\r\nLocation: {path}\r\nContent-Length: 0\r\n\r\n".encode()
            )
            return
        unused_paths.remove(self.path)
        self.wfile.write(
            f"HTTP/1.1 200 OK\r\nContent-Length: {len(CONTENT)}\r\n\r\n".encode()
        )
        is_cut = pending_cuts and pending_cuts.pop()
        self.wfile.write(CONTENT[: len(CONTENT) // 2] if is_cut else CONTENT)
        if is_cut:
            self.connection.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
            )
            self.rfile.close()
            self.connection.close()
            self.close_connection = True


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
for (name, program), has_cut in itertools.product(PROGRAMS.items(), (False, True)):
    pending_cuts[:] = [has_cut]
    command = [
        "ruby",
        "-ropen-uri",
        "-rnet/http",
        "-e",
        program,
        f"http://127.0.0.1:{server.server_port}/file",
    ]
    result = subprocess.run(command, capture_output=True, check=False)
    print(
        f"{name}, cut {has_cut}: exit status {result.returncode}, {len(result.stdout)} of {len(CONTENT)} bytes"
    )
print(f"{len(set(first_heads))} distinct first requests:", *set(first_heads), sep="\n")

"""Downloads a URL in digest mode to standard output.

Implements docs/protocol.md with only the standard library. BLAKE3 in Python is slow,
and failures are not retried: use `splitkey get` for real downloads.
"""

import argparse
import hashlib
import json
import ssl
import struct
import sys
from collections.abc import Callable, Iterator
from http.client import HTTPSConnection
from urllib.parse import urlsplit

CHUNK_SIZE = 1024
GROUP_SIZE = 65536
GROUPS_PER_SEGMENT = 32
MANIFEST_ALPN = "splitkey-manifest/1"
BLOB_ALPN = "splitkey-blob/1"

CHUNK_START, CHUNK_END, PARENT, ROOT = 1, 2, 4, 8
IV = bytes.fromhex("67e6096a85ae67bb72f36e3c3af54fa57f520e518c68059babd9831f19cde05b")
PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
WORD_MASK = 0xFFFFFFFF


class DownloadError(Exception):
    """The response is an error, is incomplete or failed verification."""


def compress_block(value: bytes, block: bytes, counter: int, flags: int) -> bytes:
    """Returns the BLAKE3 chaining value that follows `value` and `block`."""
    parameters = struct.pack("<QII", counter, len(block), flags)
    state = list(struct.unpack("<16I", value + IV[:16] + parameters))
    words = list(struct.unpack("<16I", block.ljust(64, b"\0")))
    for _ in range(7):
        message = iter(words)
        for a, b, c, d in COLUMNS + DIAGONALS:
            for d_shift, b_shift in ((16, 12), (8, 7)):
                state[a] = (state[a] + state[b] + next(message)) & WORD_MASK
                word = state[d] ^ state[a]
                state[d] = (word >> d_shift | word << 32 - d_shift) & WORD_MASK
                state[c] = (state[c] + state[d]) & WORD_MASK
                word = state[b] ^ state[c]
                state[b] = (word >> b_shift | word << 32 - b_shift) & WORD_MASK
        words = [words[index] for index in PERMUTATION]
    return struct.pack("<8I", *(state[index] ^ state[index + 8] for index in range(8)))


def get_left_length(length: int) -> int:
    """Returns the largest power of two below `length`."""
    return 1 << ((length - 1).bit_length() - 1)


def hash_subtree(data: bytes, offset: int, root_flag: int) -> bytes:
    """Returns the value of the subtree over `data`, which starts at byte `offset`."""
    if len(data) > CHUNK_SIZE:
        middle = get_left_length(len(data))
        left = hash_subtree(data[:middle], offset, 0)
        right = hash_subtree(data[middle:], offset + middle, 0)
        return compress_block(IV, left + right, 0, PARENT | root_flag)
    value = IV
    for start in range(0, max(len(data), 1), 64):
        flags = CHUNK_START if start == 0 else 0
        if start + 64 >= len(data):
            flags |= CHUNK_END | root_flag
        block = data[start : start + 64]
        value = compress_block(value, block, offset // CHUNK_SIZE, flags)
    return value


def split_node(node: range) -> tuple[range, range]:
    middle = get_left_length(len(node))
    return node[:middle], node[middle:]


def list_groups(start: int, end: int) -> range:
    """Returns the indexes of the groups that overlap bytes [start, end)."""
    return range(start // GROUP_SIZE, -(-end // GROUP_SIZE) if start < end else 0)


def list_parts(groups: range) -> Iterator[range]:
    """Splits `groups` at segment boundaries."""
    while groups:
        group_count = GROUPS_PER_SEGMENT - groups.start % GROUPS_PER_SEGMENT
        yield groups[:group_count]
        groups = groups[group_count:]


def list_nodes(node: range, part: range) -> list[range]:
    """Returns the nodes below `node` that are in the proof of `part`."""
    if len(node) == 1 or node.stop <= part.start or node.start >= part.stop:
        return [node]
    left, right = split_node(node)
    return list_nodes(left, part) + list_nodes(right, part)


def merge_values(node: range, values: dict[range, bytes], root_flag: int) -> bytes:
    if node in values:
        return values[node]
    block = b"".join(merge_values(child, values, 0) for child in split_node(node))
    return compress_block(IV, block, 0, PARENT | root_flag)


def decode_stream(
    read: Callable[[int], bytes], blob_hash: bytes, size: int, start: int, end: int
) -> Iterator[bytes]:
    """Yields bytes [start, end) of a blob from its stream, each after verification."""

    def read_exactly(length: int) -> bytes:
        data = read(length)
        if len(data) < length:
            raise DownloadError("the verified stream is truncated")
        return data

    root = list_groups(0, size)
    for part in list_parts(list_groups(start, min(end, size))):
        if len(root) == 1:
            proof = {root: blob_hash}
        else:
            proof = {node: read_exactly(32) for node in list_nodes(root, part)}
        if merge_values(root, proof, ROOT) != blob_hash:
            raise DownloadError(f"the proof at group {part.start} failed verification")
        for group in part:
            node, offset = range(group, group + 1), group * GROUP_SIZE
            data = read_exactly(min(GROUP_SIZE, size - offset))
            if hash_subtree(data, offset, ROOT if node == root else 0) != proof[node]:
                raise DownloadError(f"group {group} failed verification")
            yield data[max(start - offset, 0) : end - offset]


def split_der_elements(data: bytes) -> list[tuple[bytes, bytes]]:
    """Returns the (header, content) of each DER element in `data`."""
    elements = []
    while data:
        start, length = 2, data[1]
        if length >= 0x80:
            start += length - 0x80
            length = int.from_bytes(data[2:start], "big")
        elements.append((data[:start], data[start : start + length]))
        data = data[start + length :]
    return elements


def hash_public_key(certificate: bytes) -> str:
    """Returns the SHA-256 of the SubjectPublicKeyInfo of an X.509 v3 certificate."""
    _, signed_certificate = split_der_elements(certificate)[0]
    _, fields = split_der_elements(signed_certificate)[0]
    return hashlib.sha256(b"".join(split_der_elements(fields)[6])).hexdigest()


def open_connection(
    host: str, port: int, context: ssl.SSLContext, alpn: str
) -> tuple[HTTPSConnection, ssl.SSLSocket]:
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_alpn_protocols([alpn])
    connection = HTTPSConnection(host, port, context=context, timeout=60)
    connection.connect()
    assert isinstance(connection.sock, ssl.SSLSocket)
    if connection.sock.selected_alpn_protocol() != alpn:
        raise DownloadError(f"{host} did not select the ALPN identifier {alpn}")
    return connection, connection.sock


def connect_to_edge(host: str, port: int, edge_key: str) -> HTTPSConnection:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    connection, socket = open_connection(host, port, context, BLOB_ALPN)
    certificate = socket.getpeercert(binary_form=True)
    if not certificate or hash_public_key(certificate) != edge_key:
        raise DownloadError(f"the key of {host} does not match edge_key {edge_key}")
    return connection


def download_url(
    url: str, ca_file: str | None, headers: dict[str, str]
) -> Iterator[bytes]:
    """Yields the verified response body."""
    components = urlsplit(url)
    host, port = components.hostname or "", components.port or 443
    context = ssl.create_default_context(cafile=ca_file)
    site, socket = open_connection(host, port, context, MANIFEST_ALPN)
    edge_address = socket.getpeername()[0]
    target = components._replace(scheme="", netloc="", fragment="").geturl()
    site.request("GET", target, headers=headers)
    response = site.getresponse()
    body = response.read()
    if response.status not in (200, 206):
        raise DownloadError(f"the site answered {response.status} for {url}")
    if response.getheader("Splitkey-Body") != "manifest":
        yield body
        return

    manifest = json.loads(body)
    blob_hash, size = bytes.fromhex(manifest["hash"]), manifest["size"]
    authorization = {"Authorization": f"Bearer {manifest['token']}"}
    edge = connect_to_edge(edge_address, port, manifest["edge_key"])
    for part in manifest["parts"]:
        if "text" in part:
            yield part["text"].encode()
            continue
        start, length = part["offset"], part["length"]
        target = f"/blob/{blob_hash.hex()}/{size}/{start}/{length}"
        edge.request("GET", target, headers=authorization)
        response = edge.getresponse()
        if response.status != 200:
            raise DownloadError(f"the edge answered {response.status} for {target}")
        yield from decode_stream(response.read, blob_hash, size, start, start + length)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--cacert", help="PEM certificates to trust for the site")
    parser.add_argument("--range", help="byte ranges, such as 0-99,500-")
    arguments = parser.parse_args()
    headers = {"Range": f"bytes={arguments.range}"} if arguments.range else {}
    try:
        for data in download_url(arguments.url, arguments.cacert, headers):
            sys.stdout.buffer.write(data)
    except (DownloadError, OSError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()

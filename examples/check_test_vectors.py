"""Checks the test vectors in docs/protocol.md against digest_client.py."""

import hashlib
import io
import re
import struct
import subprocess
import tempfile
import unittest
from functools import cache
from pathlib import Path

import digest_client as client

SPECIFICATION = (Path(__file__).parents[1] / "docs/protocol.md").read_text("utf-8")
NUMBER = r"([\d,]+)"
HASH = r"([0-9a-f]{64})"


def find_vectors(pattern: str, expected_count: int) -> list[tuple[str, ...]]:
    """Returns the groups of each match of `pattern`, without thousands separators."""
    matches = list(re.finditer(pattern, SPECIFICATION, re.MULTILINE))
    assert len(matches) == expected_count, f"{len(matches)} matches of {pattern}"
    return [tuple(text.replace(",", "") for text in row.groups()) for row in matches]


BLOB_HASHES = {
    int(size): bytes.fromhex(blob_hash)
    for size, blob_hash in find_vectors(rf"^\| {NUMBER} \| `{HASH}`", 3)
}


def generate_blob(size: int) -> bytes:
    return (bytes(range(251)) * (size // 251 + 1))[:size]


def read_groups(size: int, groups: range) -> bytes:
    start, end = groups.start * client.GROUP_SIZE, groups.stop * client.GROUP_SIZE
    return generate_blob(size)[start:end]


@cache
def hash_groups(size: int) -> dict[range, bytes]:
    values = {}
    for group in client.list_groups(0, size):
        node, offset = range(group, group + 1), group * client.GROUP_SIZE
        values[node] = client.hash_subtree(read_groups(size, node), offset, 0)
    return values


def encode_stream(size: int, start: int, end: int) -> bytes:
    root, stream = client.list_groups(0, size), b""
    for part in client.list_parts(client.list_groups(start, end)):
        if len(root) > 1:
            for node in client.list_nodes(root, part):
                stream += client.merge_values(node, hash_groups(size), 0)
        stream += read_groups(size, part)
    return stream


def decode_stream(stream: bytes, size: int, start: int, end: int) -> bytes:
    read = io.BytesIO(stream).read
    return b"".join(client.decode_stream(read, BLOB_HASHES[size], size, start, end))


def hash_to_integer(data: bytes) -> int:
    return int.from_bytes(client.hash_subtree(data, 0, client.ROOT)[:8], "little")


class VectorTest(unittest.TestCase):
    def test_streams(self) -> None:
        pattern = rf"^\| {NUMBER} \| `\[(\d+), (\d+)\)` \| {NUMBER} \| `{HASH}`"
        for *numbers, stream_hash in find_vectors(pattern, 4):
            size, start, end, stream_length = map(int, numbers)
            stream = encode_stream(size, start, end)
            self.assertEqual(len(stream), stream_length)
            self.assertEqual(hashlib.sha256(stream).hexdigest(), stream_hash)
            content = decode_stream(stream, size, start, end)
            self.assertTrue(content == generate_blob(size)[start:end])

    def test_proof(self) -> None:
        values = find_vectors(rf"^\[\d, \d\)  {HASH}", 3)
        proof = encode_stream(200_000, 70_000, 70_001)[:96]
        self.assertEqual(proof.hex(), "".join(value for (value,) in values))

    def test_corrupt_streams_are_rejected(self) -> None:
        for size, start, end in [(1000, 10, 20), (200_000, 70_000, 70_001)]:
            stream = encode_stream(size, start, end)
            for corrupt in [b"\xff" + stream[1:], stream[:-1] + b"\xff", stream[:-1]]:
                with self.assertRaises(client.DownloadError):
                    decode_stream(corrupt, size, start, end)

    def test_rendezvous_score(self) -> None:
        [expected] = find_vectors(r"`segment_id` is `(\w+)`.*`edge-0` is `(\w+)`", 1)
        size = max(BLOB_HASHES)
        segment_id = hash_to_integer(BLOB_HASHES[size] + struct.pack("<QQ", size, 1))
        z = segment_id ^ hash_to_integer(b"edge-0")
        z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        z = (z ^ z >> 27) * 0x94D049BB133111EB % 2**64
        self.assertEqual((hex(segment_id), hex(z ^ z >> 31)), expected)

    def test_read_token(self) -> None:
        [vector] = find_vectors(rf"^public key +{HASH}\ntoken([0-9a-f\s]+)", 1)
        public_key, token = map(bytes.fromhex, vector)
        self.assertEqual(token[:16], public_key[:8] + struct.pack(">Q", 60))
        blob_hash = client.hash_subtree(b"abc", 0, client.ROOT)
        self.assertIn(f'"hash": "{blob_hash.hex()}"', SPECIFICATION)
        fields = blob_hash + struct.pack(">QQ", 3, 60) + b"edge-0"
        files = {
            # An Ed25519 SubjectPublicKeyInfo.
            "inkey": bytes.fromhex("302a300506032b6570032100") + public_key,
            "in": b"splitkey read token 1\0" + fields,
            "sigfile": token[16:],
        }
        command = ["openssl", "pkeyutl", "-verify", "-pubin", "-rawin", "-keyform=DER"]
        with tempfile.TemporaryDirectory() as directory:
            for option, content in files.items():
                Path(directory, option).write_bytes(content)
                command += [f"-{option}", option]
            subprocess.run(command, cwd=directory, check=True)


if __name__ == "__main__":
    unittest.main()

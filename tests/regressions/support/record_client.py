"""A TLS client whose library runs the handshake and verifies the server's records, and whose own records the caller frames."""

import hashlib
import hmac
import os
import socket
import ssl
import struct
import tempfile

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

ALERT, HANDSHAKE, APPLICATION_DATA = 21, 22, 23
# OpenSSL's suite name: PRF hash, MAC hash and key length.
CBC_SUITES = {
    "ECDHE-ECDSA-AES128-SHA": ("sha256", "sha1", 16),
    "ECDHE-ECDSA-AES128-SHA256": ("sha256", "sha256", 16),
    "ECDHE-ECDSA-AES256-SHA384": ("sha384", "sha384", 32),
}


def expand_label(secret, label, length):
    label = b"tls13 " + label
    return hmac.digest(secret, struct.pack(">HB", length, len(label)) + label + b"\0\1", "sha256")[:length]


def compute_prf(secret, seed, length, hash_name):
    output, block = b"", seed
    while len(output) < length:
        block = hmac.digest(secret, block, hash_name)
        output += hmac.digest(secret, block + seed, hash_name)
    return output[:length]


class RecordClient:
    """`suite` is a key of CBC_SUITES for TLS 1.2, or None for TLS 1.3."""

    def __init__(self, ca_certificate, port, suite=None, receive_buffer_size=None):
        context = ssl.create_default_context(cafile=ca_certificate)
        if suite:
            context.maximum_version = ssl.TLSVersion.TLSv1_2
            context.set_ciphers(suite)
        else:
            context.minimum_version = ssl.TLSVersion.TLSv1_3
        self.suite, self.socket = suite, socket.socket()
        if receive_buffer_size:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_size)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.settimeout(10)
        self.socket.connect(("127.0.0.1", port))
        self.incoming, outgoing, received = ssl.MemoryBIO(), ssl.MemoryBIO(), b""
        with tempfile.NamedTemporaryFile("r") as key_log:
            context.keylog_filename = key_log.name
            self.session = context.wrap_bio(self.incoming, outgoing, server_hostname="localhost")
            while True:
                try:
                    self.session.do_handshake()
                    break
                except ssl.SSLWantReadError:
                    self.socket.sendall(outgoing.read())
                    data = self.socket.recv(1 << 16)
                    if not data:
                        raise ConnectionError("the connection ended during the handshake")
                    received += data
                    self.incoming.write(data)
            self.socket.sendall(outgoing.read())
            secrets = {
                fields[0]: list(map(bytes.fromhex, fields[1:]))
                for fields in map(str.split, key_log)
                if fields[0] != "#"
            }
        if suite:
            prf_hash, self.mac_hash, key_length = CBC_SUITES[suite]
            (client_random, master_secret), mac_length = (
                secrets["CLIENT_RANDOM"],
                hashlib.new(self.mac_hash).digest_size,
            )
            key_block = compute_prf(
                master_secret, b"key expansion" + received[11:43] + client_random, 2 * mac_length + key_length, prf_hash
            )
            self.mac_key, self.key, self.sequence_number = key_block[:mac_length], key_block[2 * mac_length :], 1
        else:
            assert self.session.cipher()[0] == "TLS_AES_128_GCM_SHA256", self.session.cipher()
            self.install_secret(secrets["CLIENT_TRAFFIC_SECRET_0"][1])

    def install_secret(self, secret):
        self.secret, self.sequence_number = secret, 0
        self.key, self.iv = expand_label(secret, b"key", 16), expand_label(secret, b"iv", 12)

    def update_key(self):
        """Call it after the last record of a KeyUpdate message."""
        self.install_secret(expand_label(self.secret, b"traffic upd", 32))

    def seal_record(self, content_type, plaintext):
        sequence_number, self.sequence_number = self.sequence_number, self.sequence_number + 1
        if not self.suite:
            header = struct.pack(">BHH", APPLICATION_DATA, 0x303, len(plaintext) + 17)
            nonce = (int.from_bytes(self.iv, "big") ^ sequence_number).to_bytes(12, "big")
            return header + AESGCM(self.key).encrypt(nonce, plaintext + bytes([content_type]), header)
        body = plaintext + hmac.digest(
            self.mac_key,
            struct.pack(">QBHH", sequence_number, content_type, 0x303, len(plaintext)) + plaintext,
            self.mac_hash,
        )
        padding_length, iv = 16 - len(body) % 16, os.urandom(16)
        body = iv + Cipher(algorithms.AES(self.key), modes.CBC(iv)).encryptor().update(
            body + bytes([padding_length - 1]) * padding_length
        )
        return struct.pack(">BHH", content_type, 0x303, len(body)) + body

    def seal_request(self, path, headers=""):
        return self.seal_record(APPLICATION_DATA, f"GET {path} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n".encode())

    def read_plaintext(self, length):
        """Returns `length` bytes that the library has verified, or fewer after an error, a timeout or the end of the stream."""
        plaintext = bytearray()
        try:
            while len(plaintext) < length:
                try:
                    data = self.session.read(min(length - len(plaintext), 1 << 14))
                    plaintext += data
                except ssl.SSLWantReadError:
                    data = self.socket.recv(1 << 16)
                    self.incoming.write(data)
                if not data:
                    break
        except OSError as error:
            self.read_error = error
        return bytes(plaintext)

    def read_head(self):
        """Returns the status and the fields, or (None, {}) without a complete head."""
        head = b""
        while not head.endswith(b"\r\n\r\n"):
            byte = self.read_plaintext(1)
            if not byte or len(head) > 1 << 16:
                return None, {}
            head += byte
        lines = head.decode("latin-1").split("\r\n")[:-2]
        return int(lines[0].split()[1]), {
            name.lower(): value.strip() for name, value in (line.split(":", 1) for line in lines[1:])
        }

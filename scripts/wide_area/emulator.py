"""Connects one network namespace per machine through TUN devices, with delay, rate and loss.

It forwards IP packets, so the endpoints' TCP stacks see the whole round trip: handshakes, slow
start and loss recovery are real. It needs no netem. The devices have an MTU of 1500 and accept
segmentation offload, which keeps the packet rate low; loss applies to each segment.
"""

import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess
import time
from collections.abc import Iterator

from .topology import MACHINES, get_round_trip, get_site

ADDRESSES = {name: f"198.18.0.{index + 1}" for index, name in enumerate(MACHINES)}

# From linux/if_tun.h.
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2
# A packet is a virtio_net_hdr, an IPv4 header without options, and the IP payload.
IP_OFFSET, TCP_OFFSET = 10, 30
SEGMENT_SIZE_OFFSET = 4
TCP_FIN = 0x01

# A path drops a packet that would wait longer than this, or than its round trip if that is longer.
MIN_QUEUE_SECONDS = 0.05


def create_device(machine: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"wan", flags))
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    for command in [
        f"netns add {machine}",
        f"link set wan netns {machine}",
        f"-n {machine} link set lo up",
        f"-n {machine} link set wan addrgenmode none mtu 1500 txqueuelen 10000",
        f"-n {machine} address add {ADDRESSES[machine]}/24 dev wan",
        f"-n {machine} link set wan up",
    ]:
        subprocess.run(["ip", *command.split()], check=True)
    return descriptor


def fold_checksum(value: int) -> int:
    return value % 0xFFFF or 0xFFFF


def slice_packet(packet: bytes, payload_offset: int, start: int, end: int) -> bytes:
    """Returns a TCP packet with bytes `start` to `end` of the payload of `packet`."""
    header = bytearray(packet[:payload_offset])
    payload = packet[payload_offset + start : payload_offset + end]
    removed_length = len(packet) - payload_offset - len(payload)
    for offset, adjust in [
        (IP_OFFSET + 2, lambda length: length - removed_length),
        (IP_OFFSET + 10, lambda checksum: fold_checksum(checksum + removed_length)),
        # With checksum offload, this field is the sum of the pseudo-header.
        (TCP_OFFSET + 16, lambda total: fold_checksum(total - removed_length)),
    ]:
        (value,) = struct.unpack_from("!H", header, offset)
        struct.pack_into("!H", header, offset, adjust(value))
    (sequence,) = struct.unpack_from("!I", header, TCP_OFFSET + 4)
    struct.pack_into("!I", header, TCP_OFFSET + 4, (sequence + start) % 2**32)
    if payload_offset + end < len(packet):
        header[TCP_OFFSET + 13] &= ~TCP_FIN
    return bytes(header) + payload


def drop_segments(packet: bytes, probability: float) -> Iterator[bytes]:
    """Yields what remains of `packet` when each segment is lost with `probability`."""
    (segment_size,) = struct.unpack_from("=H", packet, SEGMENT_SIZE_OFFSET)
    if not segment_size:
        if random.random() >= probability:
            yield packet
        return
    payload_offset = TCP_OFFSET + 4 * (packet[TCP_OFFSET + 12] >> 4)
    payload_length = len(packet) - payload_offset
    start = 0
    for offset in range(0, payload_length, segment_size):
        if random.random() < probability:
            if start < offset:
                yield slice_packet(packet, payload_offset, start, offset)
            start = offset + segment_size
    if start < payload_length:
        yield slice_packet(packet, payload_offset, start, payload_length)


class Network:
    """Delays packets from the start. Rate and loss apply after `set_limits`."""

    def __init__(self) -> None:
        self.devices = {machine: create_device(machine) for machine in MACHINES}
        context = multiprocessing.get_context("fork")
        # Seconds per byte, and the probability of loss.
        self.limits = context.RawArray("d", 2)
        for machine in MACHINES:
            context.Process(target=self.forward, args=[machine], daemon=True).start()

    def set_limits(self, megabits_per_second: float, loss_percent: float) -> None:
        """Limits each direction between any two machines of different sites."""
        self.limits[:] = [8e-6 / megabits_per_second, loss_percent / 100]

    def forward(self, source: str) -> None:
        """Forwards the packets that machine `source` sends."""
        # Time spent in the run queue would add to the delay.
        os.nice(-15)
        device = self.devices[source]
        paths = {
            socket.inet_aton(ADDRESSES[machine]): (
                self.devices[machine],
                get_round_trip(source, machine),
                get_site(machine) != get_site(source),
            )
            for machine in MACHINES
        }
        busy_until = dict.fromkeys(paths, 0.0)
        in_flight: list[tuple[float, int, int, bytes]] = []
        order = itertools.count()
        while True:
            now = time.monotonic()
            while in_flight and in_flight[0][0] <= now:
                os.write(*heapq.heappop(in_flight)[2:])
            try:
                packet = os.read(device, 1 << 17)
            except BlockingIOError:
                timeout = in_flight[0][0] - now if in_flight else None
                select.select([device], [], [], timeout)
                continue
            address = packet[IP_OFFSET + 16 : IP_OFFSET + 20]
            if address not in paths:
                continue
            destination, round_trip, is_limited = paths[address]
            seconds_per_byte, loss = self.limits[:] if is_limited else (0, 0)
            start_time = max(busy_until[address], time.monotonic())
            if start_time - now > max(round_trip, MIN_QUEUE_SECONDS):
                continue
            busy_until[address] = start_time + len(packet) * seconds_per_byte
            arrival_time = busy_until[address] + round_trip / 2
            for part in drop_segments(packet, loss) if loss else [packet]:
                heapq.heappush(
                    in_flight, (arrival_time, next(order), destination, part)
                )

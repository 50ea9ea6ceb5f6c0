"""Usage: link.py DEVICE ROUND_TRIP_MS MEGABYTES_PER_SECOND SERVER_PORT

Returns each IPv4 packet of a TUN device to its sender, with its addresses swapped. Packets from and
to SERVER_PORT each pass a link of the given rate.
"""

import asyncio
import fcntl
import os
import struct
import sys

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
name, delay, rate, port = (
    sys.argv[1],
    float(sys.argv[2]) / 2000,
    float(sys.argv[3]) * 1e6,
    int(sys.argv[4]),
)
idle_times = [0.0, 0.0]


def reflect_packet() -> None:
    packet = os.read(device, 65536)
    direction = int.from_bytes(packet[20:22], "big") == port
    idle_times[direction] = max(idle_times[direction], loop.time()) + len(packet) / rate
    parts = [packet[:12], packet[16:20], packet[12:16], memoryview(packet)[20:]]
    loop.call_at(idle_times[direction] + delay, os.writev, device, parts)


device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
loop = asyncio.new_event_loop()
loop.add_reader(device, reflect_packet)
loop.run_forever()

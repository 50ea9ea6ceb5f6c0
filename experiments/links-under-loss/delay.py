"""Returns each IPv4 packet of tun0 to its sender after 50 ms, with its addresses swapped."""

import asyncio
import fcntl
import os
import struct

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
DELAY_SECONDS = 0.05


def reflect_packet() -> None:
    packet = os.read(device, 65536)
    swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
    loop.call_later(DELAY_SECONDS, os.write, device, swapped)


device = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN_NO_PI))
loop = asyncio.new_event_loop()
loop.add_reader(device, reflect_packet)
loop.run_forever()

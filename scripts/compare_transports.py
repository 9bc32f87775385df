"""Compares transports on one lossy link between two new network namespaces. Needs Linux and root.

Usage: compare_transports.py target/release/examples/transport_comparison [--loss 0.01]
"""

import argparse
import collections
import concurrent.futures
import ctypes
import fcntl
import itertools
import os
import random
import select
import statistics
import struct
import subprocess
import time

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
TUN_WITHOUT_PACKET_INFO = 0x1001
ADDRESSES = ("10.0.0.1", "10.0.0.2")
MAX_QUEUE_SECONDS = 0.2
VARIANTS = (
    "--controller cubic",
    "--controller cubic --bulk-connections 8",
    "--controller bbr",
    "--quic --controller cubic",
    "--quic --controller bbr",
    "--quic --controller delay",
)


def start_end(address: str, command: list[str]) -> tuple[int, subprocess.Popen[str]]:
    """Starts command in a new network namespace, and returns the descriptor of its only interface."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"link0", TUN_WITHOUT_PACKET_INFO))
    subprocess.run(["ip", "address", "add", f"{address}/24", "dev", "link0"], check=True)
    subprocess.run(["ip", "link", "set", "link0", "up", "mtu", "1500", "txqueuelen", "10000"], check=True)
    return descriptor, subprocess.Popen(command, stdout=subprocess.PIPE, text=True)


def measure_variant(options: argparse.Namespace, variant: str) -> str:
    """Relays the packets between the two ends with delay, loss and a rate limit, and returns the receiver's report."""
    command = ["timeout", "90", options.program, f"{ADDRESSES[0]}:7421", *variant.split()]
    receiver_descriptor, receiver = start_end(ADDRESSES[0], [*command, "--receive"])
    sender_descriptor, sender = start_end(ADDRESSES[1], command)
    destinations = {receiver_descriptor: sender_descriptor, sender_descriptor: receiver_descriptor}
    queues: dict[int, collections.deque[tuple[float, bytes]]] = {source: collections.deque() for source in destinations}
    idle_times = dict.fromkeys(destinations, 0.0)
    queue_delays: list[float] = []
    while receiver.poll() is None:
        readable, _, _ = select.select(list(destinations), [], [], 0.001)
        now = time.monotonic()
        for source in readable:
            packet = os.read(source, 2048)
            if random.random() < options.loss:
                continue
            if source == sender_descriptor:
                queue_delays.append(max(0.0, idle_times[source] - now))
            if idle_times[source] < now + MAX_QUEUE_SECONDS:
                idle_times[source] = max(idle_times[source], now) + len(packet) * 8e-6 / options.megabits
                queues[source].append((idle_times[source] + options.round_trip / 2, packet))
        for source, queue in queues.items():
            while queue and queue[0][0] <= now:
                os.write(destinations[source], queue.popleft()[1])
    sender.terminate()
    sender.wait()
    overflow_share = statistics.fmean(delay >= MAX_QUEUE_SECONDS for delay in queue_delays)
    queue_report = f"queue p50 {1000 * statistics.median(queue_delays):.0f} ms, overflow {overflow_share:.1%}"
    return f"{variant}: {receiver.communicate()[0].strip()}; {queue_report}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--loss", type=float, default=0.01, help="share of packets lost in each direction")
    parser.add_argument("--round-trip", type=float, default=0.25, help="seconds")
    parser.add_argument("--megabits", type=float, default=25.0, help="rate limit of each direction")
    options = parser.parse_args()
    variants = [f"{variant} --bulk-megabits {rate}" for rate in (2, 40) for variant in VARIANTS]
    with concurrent.futures.ProcessPoolExecutor(len(variants)) as pool:
        print(*pool.map(measure_variant, itertools.repeat(options), variants), sep="\n")


if __name__ == "__main__":
    main()

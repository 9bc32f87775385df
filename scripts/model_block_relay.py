"""Models two designs that the node does not implement: references to batches, and erasure-coded payloads."""

import collections
import heapq
import random

NETWORK_SIZE = 200
BROKER_COUNT = 300
ROUND_TRIP_MS = ((30, 80, 160, 200), (80, 30, 110, 250), (160, 110, 30, 140), (200, 250, 140, 30))
HOP_PROCESSING_MS = 10
SHARD_COUNT = 256
PAYLOAD_MEGABITS = 10_000 * 185 * 8e-6
LINK_MEGABITS = 50


def count_batches(rng: random.Random, rate: int, interval: float) -> float:
    """Returns the batches per second if each origin closes one per interval. Brokers follow Zipf's law."""
    duration = 20
    batches = {
        (int(index / rate / interval), int((BROKER_COUNT + 1) ** rng.random()), rng.randrange(2))
        for index in range(rate * duration)
    }
    return len(batches) / duration


def build_graph(rng: random.Random) -> list[set[int]]:
    """Each node dials three peers of its region and three of any region."""
    peers: list[set[int]] = [set() for _ in range(NETWORK_SIZE)]
    for node in range(NETWORK_SIZE):
        for peer in {*rng.sample(range(node % 4, NETWORK_SIZE, 4), 3), *rng.sample(range(NETWORK_SIZE), 3)} - {node}:
            peers[node].add(peer)
            peers[peer].add(node)
    return peers


def compute_hop_ms(sender: int, receiver: int) -> float:
    return ROUND_TRIP_MS[sender % 4][receiver % 4] / 2 + HOP_PROCESSING_MS


def spread_shard(rng: random.Random, peers: list[set[int]], withholders: set[int]) -> dict[int, float]:
    """Node 0 sends a shard to one peer, from which a random short-path tree spreads it. Returns the arrival times."""
    root = rng.choice(sorted(peers[0]))
    arrival_ms = {0: 0.0}
    candidates = [(0.0, root, compute_hop_ms(0, root))]
    while candidates:
        distance, node, time_ms = heapq.heappop(candidates)
        if node not in arrival_ms:
            arrival_ms[node] = time_ms
            relay_ms = float("inf") if node in withholders else time_ms
            for peer in peers[node]:
                hop_ms = compute_hop_ms(node, peer)
                heapq.heappush(candidates, (distance + hop_ms * rng.uniform(0.5, 1.5), peer, relay_ms + hop_ms))
    return arrival_ms


def compute_decoding_ms(seed: int, expansion: int, withholding_share: float) -> float:
    """Returns the time until 99% of the honest nodes can decode, if the upload is spread evenly over all nodes."""
    rng = random.Random(seed)
    peers = build_graph(rng)
    withholders = set(rng.sample(range(1, NETWORK_SIZE), int(withholding_share * NETWORK_SIZE)))
    arrivals = collections.defaultdict(list)
    for _ in range(SHARD_COUNT):
        for node, time_ms in spread_shard(rng, peers, withholders).items():
            if node not in withholders:
                arrivals[node].append(time_ms)
    times = sorted(sorted(shard_times)[SHARD_COUNT // expansion - 1] for shard_times in arrivals.values())
    return times[len(times) * 99 // 100 - 1] + 1000 * expansion * PAYLOAD_MEGABITS / LINK_MEGABITS


def main() -> None:
    for rate in (4000, 12_000):
        for interval in (0.07, 0.25, 1.0):
            batch_rate = count_batches(random.Random(1), rate, interval)
            print(f"{rate}/s, one batch per {interval} s: {rate / batch_rate:.1f} transactions per batch")
    for share in (0.0, 0.25):
        for expansion in (1, 2, 4, 8):
            times = [f"{compute_decoding_ms(seed, expansion, share):.0f}" for seed in (1, 2, 3)]
            print(f"{share:.0%} withhold, expansion {expansion}: {', '.join(times)} ms")


if __name__ == "__main__":
    main()

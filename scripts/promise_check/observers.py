"""Read-only clients: payment followers during the run, and the final ledger after it."""

import threading
import time
from contextlib import closing, suppress
from itertools import count

from nilvara import Client, Event

from .brokers import Brokers
from .network import HONEST_NODES, RECOVERY_TIMEOUT
from .record import Json


def follow_payments(brokers: Brokers, events_per_client: int, stop_event: threading.Event) -> None:
    """Follows the recipient's payments, and resumes from the cursor at other nodes after `events_per_client`.

    After `stop_event`, it continues past the blocks that are final by then, unless it stalls for `RECOVERY_TIMEOUT`.
    """
    cursor, end_height, event_time = "1-0", 0, 0.0
    for index in count():
        client: Client = brokers.create_client(index)
        with closing(client.follow_payments(brokers.recipient, cursor)) as follower:
            event_count = 0
            while event_count < events_per_client:
                if stop_event.is_set():
                    if not end_height:
                        end_height, event_time = max(1, *brokers.network.get_heights("final_height")), time.monotonic()
                    has_stalled = time.monotonic() > event_time + RECOVERY_TIMEOUT
                    if int(follower.cursor.partition("-")[0]) > end_height or has_stalled:
                        return
                with suppress(TimeoutError):
                    event = follower.receive_event(1)
                    cursor, event_count, event_time = event.cursor, event_count + 1, time.monotonic()
                    brokers.recorder.write_entry("payment", follower=events_per_client, **_convert_event(event))


def read_final_ledger(brokers: Brokers) -> None:
    """Records every node's outcomes and balances, and the brokers' transactions from a scan of all blocks."""
    network, recorder, addresses = brokers.network, brokers.recorder, set(brokers.addresses)
    for node_index in HONEST_NODES:
        body = {"ids": brokers.transaction_ids, "are_computed": True}
        for view in network.fetch_json(node_index, "transactions/lookup", body)["results"]:
            recorder.write_entry("lookup", node=node_index, id=view["id"], result=view["reason"] or view["status"])
    for height in range(1, min(network.get_heights("final_height")) + 1):
        from_index, has_more = 0, True
        while has_more:
            route = f"blocks/{height}/transactions?from_index={from_index}&limit=1000"
            page = network.fetch_json(height % len(HONEST_NODES), route)
            from_index, has_more = from_index + len(page["events"]), page["has_more"]
            for view in page["events"]:
                if addresses & {view["sender"], *(leg["recipient"] for leg in view["transfers"])}:
                    fields = _convert_event(Event.from_json(view, network.genesis))
                    fee = network.genesis.currencies[0].to_major_units(view["fee"])
                    recorder.write_entry("ledger", fee_payer=view.get("fee_payer", view["sender"]), fee=fee, **fields)
    for url in network.urls:
        client = Client(url, network.genesis)
        for address in addresses:
            recorder.write_entry("balance", url=url, address=address, balances=client.get_balances(address))


def _convert_event(event: Event) -> Json:
    legs = [[leg.sender, leg.recipient, leg.asset, leg.amount, leg.reference] for leg in event.transfers]
    return {name: getattr(event.outcome, name) for name in ("id", "status", "reason", "position")} | {"legs": legs}

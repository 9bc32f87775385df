"""Records the raw chain, and what the nodes, a follower and a statement say about it."""

import csv
import io
import random
import threading
from contextlib import closing, suppress

from promise_check.network import wait_until

from nilvara import Client

from .brokers import Brokers
from .chain import fetch_block


class ChainReader:
    """Reads node 0, which keeps every block."""

    def __init__(self, brokers: Brokers) -> None:
        self._brokers, self._network, self._recorder = brokers, brokers.network, brokers.recorder
        self._height, self._transactions, self._payment_ids = 0, list[str](), set[str]()

    def read_new_blocks(self) -> None:
        final_height = self._network.fetch_json(0, "status")["final_height"]
        while self._height < final_height:
            self._height += 1
            payments, transactions = fetch_block(self._network.urls[0], self._height)
            self._transactions += transactions
            for payment in payments:
                self._payment_ids.add(payment["payment_id"])
                self._recorder.write_entry("payment", **payment)

    def replay_transactions(self) -> None:
        """Resubmits every final transaction to each node, both inside and outside its window."""
        for node_index in range(len(self._network.urls)):
            for start in range(0, len(self._transactions), 1000):
                body = {"transactions": self._transactions[start : start + 1000]}
                self._network.fetch_json(node_index, "transactions", body)
        self._recorder.write_entry("replay", transaction_count=len(self._transactions))

    def record_final_state(self) -> None:
        brokers, network = self._brokers, self._network
        for node_index, url in enumerate(network.urls):
            payment_ids = sorted(self._payment_ids)
            for start in range(0, len(payment_ids), 4096):
                body = {"ids": payment_ids[start : start + 4096]}
                view = network.fetch_json(node_index, f"accounts/{brokers.sender}/payments/lookup", body)
                for result in view["results"]:
                    fields = {name: result[name] for name in ("payment_id", "status", "transaction_id")}
                    self._recorder.write_entry("lookup", node=node_index, **fields)
            client = Client(url, network.genesis, state_directory=network.directory / "state-reader")
            balance = client.get_balances(brokers.recipient)["USD"]
            self._recorder.write_entry("balance", amount=int(balance * 100))
        process = network.run_command("statement", brokers.recipient, "--raw-references", "--node", network.urls[0])
        process.check_returncode()
        for row in csv.DictReader(io.StringIO(process.stdout)):
            if row["asset"] == "USD":
                self._recorder.write_entry("statement_row", **row)


def follow_payments(brokers: Brokers, stop_event: threading.Event) -> None:
    """Follows the recipient until `stop_event` is set and no event has arrived for 5 s."""
    network = brokers.network
    wait_until(lambda: all(network.get_heights("final_height")), 60)
    urls = random.sample(network.urls, len(network.urls))
    client = Client(urls, network.genesis, state_directory=network.directory / "state-follower")
    with closing(client.follow_payments(brokers.recipient, "1-0")) as follower:
        while True:
            is_stopping = stop_event.is_set()
            with suppress(TimeoutError):
                for leg in follower.receive_event(5).transfers:
                    if leg.recipient == brokers.recipient:
                        brokers.recorder.write_entry("credit", reference=leg.reference, amount=int(leg.amount * 100))
                continue
            if is_stopping:
                return

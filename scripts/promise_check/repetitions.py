"""Operations that send each payment in two ways at once. Every recorded reference must be paid exactly once."""

import json
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import count, islice

from nilvara import Transfer
from nilvara._payment_key import hash_idempotency_key

from .brokers import Brokers

MAX_SUBMISSION_DELAY = 10.0


class Repetitions:
    """The account of `pay_file` sends the guarded payments, so its rows also reject unrelated ones."""

    def __init__(self, brokers: Brokers) -> None:
        self._brokers = brokers

    def list_operations(self) -> list[Callable[[int], None]]:
        return [self.race_transfers_and_rows, self.repeat_keys_of_one_lane, self.retry_after_timeout]

    def race_transfers_and_rows(self, index: int) -> None:
        """Signs two transfers, and sends them to a distant node while `pay` runs. Only the first is also a row."""
        brokers, references = self._brokers, [f"guarded-{index}-{number}" for number in range(201)]

        def send_transfer(reference: str, command: list[object]) -> None:
            time.sleep(random.Random(f"{brokers.seed} {reference}").uniform(0, MAX_SUBMISSION_DELAY))
            self._record_payment(reference, json.loads(brokers.run_until_success(index, command))["id"])

        commands = {}
        for lane, reference in enumerate([references[0], references[-1]], 2 * index):
            wallet = brokers.create_wallet(brokers.keys["pay"], index, lane)
            transaction = brokers.sign_transfer(wallet, self._create_transfer(reference), "guarded", reference)
            path = brokers.network.directory / f"{reference}.transaction"
            path.write_text(json.dumps({"version": 1, "transaction": transaction.to_hex()}))
            commands[reference] = [*self._build_command("pay", reference, lane), "--transaction-file", path]
        with ThreadPoolExecutor() as executor:
            results = executor.map(send_transfer, commands, commands.values())
            brokers.pay_rows(index, f"guarded-{index}", references[:-1])
            list(results)

    def repeat_keys_of_one_lane(self, index: int) -> None:
        """Two wallets at distant nodes send three keys in opposite orders, so that their links contradict."""
        brokers, lane = self._brokers, hash_idempotency_key(f"key-{index}-0")[0]
        candidates = (f"key-{index}-{number}" for number in count())
        keys = list(islice((key for key in candidates if hash_idempotency_key(key)[0] == lane), 3))
        wallets = [brokers.create_wallet(brokers.keys["pay"], index + offset, 0) for offset in (0, 4)]
        with ThreadPoolExecutor(2 * len(keys)) as executor:
            futures = []
            for pair in zip(keys, reversed(keys), strict=True):
                for wallet, key in zip(wallets, pair, strict=True):
                    future = executor.submit(wallet.send_transfer, self._create_transfer(key), idempotency_key=key)
                    futures.append((key, future))
                time.sleep(0.1)
            for key, future in futures:
                self._record_payment(key, future.result().id)

    def retry_after_timeout(self, index: int) -> None:
        brokers, reference = self._brokers, f"retried-{index}"
        command = self._build_command("cli", reference, 10_000 + index)
        options = ["--node", ",".join(brokers.select_urls(index)), "--timeout", f"{index % 4}s"]
        process = brokers.network.run_command(*command, *options)
        output = brokers.run_until_success(index + 4, [*command, "--retry"]) if process.returncode else process.stdout
        self._record_payment(reference, json.loads(output)["id"])

    def _create_transfer(self, reference: str) -> Transfer:
        return Transfer(self._brokers.recipient, "USD", "0.75", reference)

    def _build_command(self, account: str, reference: str, lane: int) -> list[object]:
        command = ["transfer", "--key", self._brokers.key_files[account], "--to", self._brokers.recipient, "--json"]
        return [*command, "--amount", "0.75", "--asset", "USD", "--reference", reference, "--lane", lane]

    def _record_payment(self, reference: str, transaction_id: str) -> None:
        self._brokers.recorder.write_entry("reported_payment", reference=reference, id=transaction_id)

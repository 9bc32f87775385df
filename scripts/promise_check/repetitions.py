"""Operations that send each payment in two ways at once. Every recorded reference must be paid exactly once."""

import json
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from nilvara import PaymentStatus, Transfer

from .brokers import Brokers, retry_request

MAX_SUBMISSION_DELAY = 10.0


class Repetitions:
    def __init__(self, brokers: Brokers) -> None:
        self._brokers = brokers

    def list_operations(self) -> list[Callable[[int], None]]:
        return [self.race_transfers_and_rows, self.repeat_keys, self.retry_after_timeout]

    def race_transfers_and_rows(self, index: int) -> None:
        """Sends two keyed transfers to a distant node while `pay` runs. Only the first is also a row, with that key."""
        brokers, references = self._brokers, [f"keyed-{index}-{number}" for number in range(201)]

        def send_transfer(reference: str) -> None:
            time.sleep(random.Random(f"{brokers.seed} {reference}").uniform(0, MAX_SUBMISSION_DELAY))
            command = [*self._build_command("pay", reference), "--idempotency-key", reference]
            self._record_payment(reference, json.loads(brokers.run_until_success(index, command))["id"])

        with ThreadPoolExecutor() as executor:
            results = executor.map(send_transfer, [references[0], references[-1]])
            brokers.pay_rows(index, f"keyed-{index}", references[:-1], has_keys=True)
            list(results)

    def repeat_keys(self, index: int) -> None:
        """Two wallets at distant nodes send three keys in opposite orders, so that their batches overlap."""
        brokers, keys = self._brokers, [f"key-{index}-{number}" for number in range(3)]
        wallets = [brokers.create_wallet(brokers.keys["pay"], index + offset, 0) for offset in (0, 4)]
        with ThreadPoolExecutor(2 * len(keys)) as executor:
            futures = []
            for pair in zip(keys, reversed(keys), strict=True):
                for wallet, key in zip(wallets, pair, strict=True):
                    transfer, on_status = self._create_transfer(key), partial(self._record_attempt, key)
                    send_transfer = partial(wallet.send_transfer, transfer, idempotency_key=key, on_status=on_status)
                    futures.append((key, executor.submit(retry_request, send_transfer)))
                time.sleep(0.1)
            for key, future in futures:
                self._record_payment(key, future.result().id)

    def retry_after_timeout(self, index: int) -> None:
        brokers, reference = self._brokers, f"retried-{index}"
        command = self._build_command("cli", reference)
        options = ["--node", ",".join(brokers.select_urls(index)), "--timeout", f"{index % 4}s"]
        process = brokers.network.run_command(*command, *options)
        output = brokers.run_until_success(index + 4, [*command, "--retry"]) if process.returncode else process.stdout
        self._record_payment(reference, json.loads(output)["id"])

    def _create_transfer(self, reference: str) -> Transfer:
        return Transfer(self._brokers.recipient, "USD", "0.75", reference)

    def _build_command(self, account: str, reference: str) -> list[object]:
        command = ["transfer", "--key", self._brokers.key_files[account], "--to", self._brokers.recipient, "--json"]
        return [*command, "--amount", "0.75", "--asset", "USD", "--reference", reference]

    def _record_attempt(self, key: str, status: PaymentStatus) -> None:
        if status.id:
            self._brokers.recorder.write_entry("attempt", key=key, id=status.id)

    def _record_payment(self, reference: str, transaction_id: str) -> None:
        self._brokers.recorder.write_entry("reported_payment", reference=reference, id=transaction_id)

"""Runs one call of the Python SDK with the options, the output and the exit codes of the equivalent command."""

import argparse
import json
import sys
from datetime import datetime

import nilvara


def parse_seconds(duration: str) -> float:
    return float(duration.removesuffix("s"))


def run_call(options: argparse.Namespace) -> tuple[int, nilvara.PaymentStatus | nilvara.TransactionStatus | None]:
    timeout = parse_seconds(options.timeout)
    try:
        client = nilvara.Client(options.node.split(","))
        wallet = nilvara.Wallet(client, nilvara.SecretKey.from_file(options.key))
        keywords = {"idempotency_key": options.idempotency_key, "timeout": timeout}
        if options.command == "cancel":
            is_cancelled, outcome = wallet.cancel_payment(options.idempotency_key, timeout=timeout)
            return int(not is_cancelled), outcome
        if options.subcommand == "post":
            return 0, wallet.post_hold(options.sender, funds=(options.asset, options.amount), **keywords)
        if options.subcommand == "void":
            outcome = wallet.void_instruction(options.sender, **keywords)
            return {"final": 1, "queued": 3}.get(outcome.status, 0), outcome
        transfer = nilvara.Transfer(options.to, options.asset, options.amount, options.reference)
        if options.hold:
            return 0, wallet.create_hold(transfer, parse_seconds(options.hold), **keywords)
        if options.queue:
            outcome = wallet.queue_transfer(transfer, parse_seconds(options.queue), **keywords)
            outcome = client.wait_for_resolution(wallet.address, outcome, timeout=timeout)
            return int(not outcome.is_final), outcome
        return 0, wallet.send_transfer(
            transfer,
            idempotency_key=options.idempotency_key,
            is_retry=options.retry,
            deadline=options.deadline and datetime.fromisoformat(options.deadline),
            timeout=timeout,
        )
    except nilvara.RejectedError as error:
        # A rejected void does not show whether the instruction settles.
        return 3 if options.subcommand == "void" else 1, error.status
    except nilvara.PaymentConflictError:
        return 1, None
    except (nilvara.AbandonedPaymentError, nilvara.AmbiguousRetryError):
        return 4, None
    except (nilvara.UnresolvedError, nilvara.RequestError) as error:
        print(repr(error), file=sys.stderr)
        return 3, None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["transfer", "cancel", "instruction"])
    parser.add_argument("subcommand", nargs="?", choices=["post", "void"])
    names = ("key", "to", "amount", "asset", "reference", "idempotency-key", "deadline", "timeout", "node")
    for name in (*names, "queue", "hold", "sender"):
        parser.add_argument(f"--{name}")
    for name in ("retry", "json"):
        parser.add_argument(f"--{name}", action="store_true")
    exit_code, outcome = run_call(parser.parse_args())
    if outcome and outcome.position:
        print(json.dumps({"id": outcome.id, "status": outcome.status, "position": {"height": outcome.position.height}}))
    sys.exit(exit_code)


if __name__ == "__main__":
    main()

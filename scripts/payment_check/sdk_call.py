"""Runs one call of the Python SDK with the options, the output and the exit codes of `nilvara transfer` or `cancel`."""

import argparse
import json
import sys
from datetime import datetime

import nilvara


def run_call(options: argparse.Namespace) -> tuple[int, nilvara.PaymentStatus | nilvara.TransactionStatus | None]:
    timeout = float(options.timeout.removesuffix("s"))
    try:
        wallet = nilvara.Wallet(nilvara.Client(options.node.split(",")), nilvara.SecretKey.from_file(options.key))
        if options.command == "cancel":
            is_cancelled, outcome = wallet.cancel_payment(options.idempotency_key, timeout=timeout)
            return int(not is_cancelled), outcome
        return 0, wallet.send_transfer(
            nilvara.Transfer(options.to, options.asset, options.amount, options.reference),
            idempotency_key=options.idempotency_key,
            is_retry=options.retry,
            deadline=options.deadline and datetime.fromisoformat(options.deadline),
            timeout=timeout,
        )
    except nilvara.RejectedError as error:
        return 1, error.status
    except nilvara.PaymentConflictError:
        return 1, None
    except (nilvara.AbandonedPaymentError, nilvara.AmbiguousRetryError):
        return 4, None
    except (nilvara.UnresolvedError, nilvara.RequestError) as error:
        print(repr(error), file=sys.stderr)
        return 3, None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["transfer", "cancel"])
    for name in ("key", "to", "amount", "asset", "reference", "idempotency-key", "deadline", "timeout", "node"):
        parser.add_argument(f"--{name}")
    for name in ("retry", "json"):
        parser.add_argument(f"--{name}", action="store_true")
    exit_code, outcome = run_call(parser.parse_args())
    if outcome and outcome.position:
        print(json.dumps({"id": outcome.id, "status": outcome.status, "position": {"height": outcome.position.height}}))
    sys.exit(exit_code)


if __name__ == "__main__":
    main()

"""Pays one invoice and saves its receipt. Arguments: NODE_URL[,NODE_URL] KEY_FILE RECIPIENT AMOUNT REFERENCE"""

import sys
from pathlib import Path

from nilvara import Client, SecretKey, Transfer, Wallet, verify_receipt

urls, key_file, recipient, amount, reference = sys.argv[1:]
client = Client(urls.split(","))
wallet = Wallet(client, SecretKey.from_file(key_file))

# Prints each pending reason, then the outcome with its risk. Raises an exception unless the transfer is final.
# The reference is also the idempotency key, so running the script again never pays twice.
payment = Transfer(recipient, "USD", amount, reference)
outcome = wallet.send_transfer(payment, idempotency_key=reference, max_risk=1e-9, on_status=print)

receipt = client.get_receipt(outcome)
Path(f"receipt-{outcome.payment_id}.json").write_text(receipt)
for transfer in verify_receipt(receipt, client.genesis).transfers:
    print(f"Paid {transfer.amount} {transfer.asset} to {transfer.recipient} for {transfer.reference!r}")
print("Balance:", client.get_balances(wallet.address)["USD"], "USD")

"""Pays one invoice and saves its receipt. Arguments: NODE_URL[,NODE_URL] KEY_FILE RECIPIENT AMOUNT REFERENCE"""

import sys
from pathlib import Path

from nilvara import Client, SecretKey, Transfer, Wallet, verify_receipt

urls, key_file, recipient, amount, reference = sys.argv[1:]
client = Client(urls.split(","))
wallet = Wallet(client, SecretKey.from_file(key_file))

# Prints each pending reason, then the outcome with its risk. Raises an exception unless the transfer is final.
# After an interruption, running the script again resumes the payment, or raises AlreadyPaidError if it is final.
outcome = wallet.send_transfer(Transfer(recipient, "USD", amount, reference), max_risk=1e-9, on_status=print)

receipt = client.get_receipt(outcome.id)
Path(f"receipt-{outcome.id[-16:]}.json").write_text(receipt)
for transfer in verify_receipt(receipt, client.genesis).transfers:
    print(f"Paid {transfer.amount} {transfer.asset} to {transfer.recipient} for {transfer.reference!r}")
print("Balance:", client.get_balances(wallet.address)["USD"], "USD")

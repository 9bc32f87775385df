"""The status of an offer that nobody has accepted."""

import pytest

from devnet import Devnet
from nilvara import Account, Wallet


@pytest.mark.xfail(reason="a node cannot derive an offer's terms from its id")
def test_id_of_a_withdrawn_offer_reads_as_rejected(devnet: Devnet) -> None:
    maker, taker = devnet.keys[:2]
    offer = Wallet(devnet.client, maker).sign_offer(taker.address, pay=("USD", 10), receive=("EUR", 1))
    assert Account(devnet.client, maker.address).withdraw_offer(offer, maker).is_cancelled
    assert devnet.client.get_transaction(offer.compute_transaction_id()).status == "rejected"

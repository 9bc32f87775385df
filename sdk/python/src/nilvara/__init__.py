"""Signs locally, settles through any of several nodes, and verifies receipts offline."""

from .account import Account, Cancellation
from .client import Client
from .currency import Supply, SupplyAudit
from .draft import Decision, Draft
from .errors import (
    AbandonedPaymentError,
    AlreadyPaidError,
    AmbiguousRetryError,
    InvalidInputError,
    NilvaraError,
    PaidRowError,
    PaymentConflictError,
    PermanentRefusalError,
    RejectedError,
    RequestError,
    UnresolvedError,
    VerificationError,
)
from .exchange import Offer
from .follower import EventFollower
from .genesis import Amount, Currency, Genesis
from .instruction import Instruction, InstructionPage, NetPosition
from .keys import SecretKey
from .policy import SigningPolicy
from .prices import PoolUsage, Prices
from .receipt import ReceiptSummary, TrustAnchor, UnboundedRiskError, verify_receipt
from .status import Balances, Event, Freshness, PaymentStatus, Position, ReferenceMatches, Risk, TransactionStatus
from .transaction import Leg, Transaction, Transfer
from .wallet import Wallet

__all__ = [
    "AbandonedPaymentError",
    "Account",
    "AlreadyPaidError",
    "AmbiguousRetryError",
    "Amount",
    "Balances",
    "Cancellation",
    "Client",
    "Currency",
    "Decision",
    "Draft",
    "Event",
    "EventFollower",
    "Freshness",
    "Genesis",
    "Instruction",
    "InstructionPage",
    "InvalidInputError",
    "Leg",
    "NetPosition",
    "NilvaraError",
    "Offer",
    "PaidRowError",
    "PaymentConflictError",
    "PaymentStatus",
    "PermanentRefusalError",
    "PoolUsage",
    "Position",
    "Prices",
    "ReceiptSummary",
    "ReferenceMatches",
    "RejectedError",
    "RequestError",
    "Risk",
    "SecretKey",
    "SigningPolicy",
    "Supply",
    "SupplyAudit",
    "Transaction",
    "TransactionStatus",
    "Transfer",
    "TrustAnchor",
    "UnboundedRiskError",
    "UnresolvedError",
    "VerificationError",
    "Wallet",
    "verify_receipt",
]

"""Recovery certificates, which replace the signer table within an epoch. `recovery.rs` has the same rules."""

import struct
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, Self

from ._encoding import Domain, Reader, compute_hash
from ._signatures import is_valid_signature
from .errors import verify_condition

# Stands for weight that no key holds.
VACANT_KEY = b"\2" + bytes(31)
SHARE_SCALE = 1_000_000
# No verifier assumes a smaller attacker, whatever the table states.
MIN_ATTACKER_SHARE = SHARE_SCALE // 4
# network_id, number, base_height, base_hash, needs_confirmation, attacker_share, and the encoded bounds
PROPOSAL_LAYOUT = struct.Struct("<32sIQ32sBI28s")
# public key, nonce, is_binding
REPORTER_LAYOUT = struct.Struct("<32sQB")
# public key, signature
APPROVAL_LAYOUT = struct.Struct("<32s64s")


class RecoveryCertificate(NamedTuple):
    # Of the proposal. The approvals sign it.
    hash: bytes
    network_id: bytes
    base_height: int
    # Whether the recovery rests on its operators' statement that the other signers are lost.
    needs_confirmation: bool
    attacker_share: int
    encoded_bounds: bytes
    # Whether the pledge of each reporter is binding, by key.
    reporters: dict[bytes, bool]
    approvals: dict[bytes, bytes]

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        start_offset = reader.offset
        network_id, _, base_height, _, needs_confirmation, attacker_share, bounds = reader.read_fields(PROPOSAL_LAYOUT)
        reporters = {key: bool(is_binding) for key, _, is_binding in reader.read_records(REPORTER_LAYOUT)}
        hash = compute_hash(Domain.RECOVERY_PROPOSAL, reader.get_bytes_since(start_offset))
        records = reader.read_records(APPROVAL_LAYOUT)
        verify_condition(records == sorted(dict(records).items()), "the keys of a recovery do not ascend")
        fields = (base_height, bool(needs_confirmation), attacker_share, bounds)
        return cls(hash, network_id, *fields, reporters, dict(records))

    def verify_approvals(self, signers: Sequence[tuple[Any, ...]], table_attacker_share: int) -> None:
        """`signers` has the key and the weight of each signer before the recovery."""

        def sum_weight(is_counted: Callable[[bytes], object]) -> int:
            return sum(weight for key, weight in signers if key != VACANT_KEY and is_counted(key))

        total_weight, weight = sum(weight for _, weight in signers), sum_weight(self.approvals.__contains__)
        if self.needs_confirmation:
            is_sufficient = 3 * weight > total_weight
        else:
            # Any two such recoveries then share an honest key, as do one and the reports that resume a restored disk.
            attacker_share = max(self.attacker_share, table_attacker_share, MIN_ATTACKER_SHARE)
            restart_share = min(SHARE_SCALE * 2 // 5 + attacker_share, -(-SHARE_SCALE * 2 // 3))
            share = max(-(-(SHARE_SCALE + attacker_share) // 2), restart_share)
            binding_weight = sum_weight(lambda key: key in self.approvals and self.reporters.get(key))
            is_sufficient = binding_weight > total_weight * share // SHARE_SCALE
        is_quorum = self.approvals.keys() <= self.reporters.keys() and 3 * weight > 2 * sum_weight(
            self.reporters.__contains__
        )
        verify_condition(is_sufficient and is_quorum, f"recovery {self.hash.hex()} has approvals of too little weight")
        is_signed = all(is_valid_signature(key, self.hash, signature) for key, signature in self.approvals.items())
        verify_condition(is_signed, f"an approval of recovery {self.hash.hex()} has an invalid signature")

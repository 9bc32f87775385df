//! The operations of a transaction.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Amount, ApprovalList, Asset, Domain, Guard, Hash, NetworkId, PublicKey, Signature, SignatureClaim, SigningPolicy,
    TransactionFormatError,
    decoding::{convert_error, decode_length},
};

pub const MAX_REFERENCE_BYTES: usize = 140;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub recipient: PublicKey,
    pub asset: Asset,
    pub amount: Amount,
    #[borsh(deserialize_with = "decode_reference")]
    pub reference: String,
}

/// What the `maker` of an exchange agrees to. Only the transaction in the slot (`taker`, `taker_lane`,
/// `taker_sequence`) can carry these terms, as its only operation, so they settle at most once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExchangeTerms {
    pub maker: PublicKey,
    /// The asset that the maker pays to the taker.
    pub maker_asset: Asset,
    pub maker_amount: Amount,
    pub taker: PublicKey,
    /// The asset that the taker pays to the maker.
    pub taker_asset: Asset,
    pub taker_amount: Amount,
    pub taker_lane: u16,
    pub taker_sequence: u64,
    /// The last height at which the exchange can settle.
    pub expiry_height: u64,
    #[borsh(deserialize_with = "decode_reference")]
    pub reference: String,
}

impl ExchangeTerms {
    /// Returns the message that the maker signs.
    pub fn compute_signing_hash(&self, network_id: &NetworkId) -> Hash {
        Hash::compute(Domain::ExchangeAuthorization, &(network_id, self))
    }
}

/// Exchange terms with the maker's authorization.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Exchange {
    pub terms: ExchangeTerms,
    /// [`Signature::ZERO`] if the transaction has [`Approvals::maker`](crate::Approvals::maker).
    pub maker_signature: Signature,
}

impl Exchange {
    /// Returns the claims of `maker_approvals`, or that of `maker_signature` if there are none.
    pub fn list_maker_claims(&self, network_id: &NetworkId, maker_approvals: &ApprovalList) -> Vec<SignatureClaim> {
        let Self { terms, maker_signature } = self;
        if maker_approvals.is_empty() {
            vec![SignatureClaim {
                key: terms.maker,
                message: terms.compute_signing_hash(network_id),
                signature: *maker_signature,
            }]
        } else {
            maker_approvals.list_claims(terms.compute_approval_hash(network_id)).collect()
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    Transfer(Transfer),
    Exchange(Box<Exchange>),
    /// Moves no funds. Consumes a sequence number, to fill a gap or to cancel an unsettled transaction.
    Noop,
    /// Prevents an exchange on these terms, whose maker is the sender. It is rejected if the taker's slot is consumed.
    WithdrawOffer(Box<ExchangeTerms>),
    /// Replaces the keys that control the sender.
    SetPolicy(SigningPolicy),
    /// A condition on the transfers before it. It counts toward neither the fee nor a limit on operations.
    Guard(Guard),
}

impl Operation {
    /// Returns whether only a version 3 transaction can contain this operation.
    pub(crate) fn requires_approvals(&self) -> bool {
        let is_issued = |asset: &Asset| matches!(asset, Asset::Issued(_));
        match self {
            Self::Transfer(transfer) => is_issued(&transfer.asset),
            Self::Exchange(exchange) => {
                is_issued(&exchange.terms.maker_asset) || is_issued(&exchange.terms.taker_asset)
            }
            Self::Noop | Self::Guard(_) => false,
            Self::WithdrawOffer(_) | Self::SetPolicy(_) => true,
        }
    }
}

pub(crate) fn decode_reference(reader: &mut impl io::Read) -> io::Result<String> {
    let mut bytes = vec![0; decode_length(reader, MAX_REFERENCE_BYTES, TransactionFormatError::ReferenceLength)?];
    reader.read_exact(&mut bytes)?;
    String::from_utf8(bytes).map_err(convert_error)
}

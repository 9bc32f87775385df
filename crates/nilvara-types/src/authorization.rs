//! Which keys control an account, and their signatures on a transaction. See `journal/signing-policies.md`.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Domain, ExchangeTerms, Hash, NetworkId, PublicKey, SecretKey, Signature, SignatureClaim, TransactionFormatError,
    TransactionId, decoding::decode_list,
};

pub const MAX_POLICY_KEYS: usize = 10;

/// Any `threshold` of `keys` can sign for an account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SigningPolicy {
    pub threshold: u8,
    /// In ascending order.
    #[borsh(deserialize_with = "decode_key_list")]
    pub keys: Vec<PublicKey>,
}

impl SigningPolicy {
    /// Sorts `keys`, and checks that secret keys can satisfy the policy.
    pub fn new(threshold: u8, mut keys: Vec<PublicKey>) -> Result<Self, TransactionFormatError> {
        keys.sort_unstable();
        let policy = Self { threshold, keys };
        policy.check_format()?;
        policy.keys.iter().try_for_each(PublicKey::check_validity)?;
        Ok(policy)
    }

    /// An account starts with this policy for its own address.
    pub fn from_key(key: PublicKey) -> Self {
        Self { threshold: 1, keys: vec![key] }
    }

    /// `signers` are distinct. A signer outside the policy makes the result `false`.
    pub fn is_satisfied_by(&self, signers: &[PublicKey]) -> bool {
        signers.len() >= self.threshold.into() && signers.iter().all(|signer| self.keys.contains(signer))
    }

    pub fn check_format(&self) -> Result<(), TransactionFormatError> {
        check_keys(self.keys.iter())?;
        if !(1..=self.keys.len()).contains(&self.threshold.into()) {
            return Err(TransactionFormatError::Threshold { threshold: self.threshold, key_count: self.keys.len() });
        }
        Ok(())
    }
}

/// The signature of one key of a [`SigningPolicy`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    pub key: PublicKey,
    pub signature: Signature,
}

/// Signatures on one message, by ascending key.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ApprovalList(#[borsh(deserialize_with = "decode_key_list")] pub Vec<Approval>);

impl ApprovalList {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_keys(&self) -> Vec<PublicKey> {
        self.0.iter().map(|approval| approval.key).collect()
    }

    /// Has no effect if `key` has already signed.
    pub fn add_signature(&mut self, key: &SecretKey, message: &Hash) {
        if let Err(index) = self.0.binary_search_by_key(&key.public_key(), |approval| approval.key) {
            self.0.insert(index, Approval { key: key.public_key(), signature: key.sign(message) });
        }
    }

    /// Keeps the existing approval of a key that has already signed.
    pub fn insert_approvals(&mut self, approvals: impl IntoIterator<Item = Approval>) {
        self.0.extend(approvals);
        self.0.sort_by_key(|approval| approval.key);
        self.0.dedup_by_key(|approval| approval.key);
    }

    pub fn list_claims(&self, message: Hash) -> impl Iterator<Item = SignatureClaim> {
        self.0.iter().map(move |&Approval { key, signature }| SignatureClaim { key, message, signature })
    }

    pub fn check_format(&self) -> Result<(), TransactionFormatError> {
        check_keys(self.0.iter().map(|approval| &approval.key))
    }
}

/// The signatures of a version 3 transaction. They are outside its id, so any sufficient set gives the same id.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Approvals {
    pub sender: ApprovalList,
    /// Unless it is empty, replaces the `maker_signature` of an exchange, which must then be [`Signature::ZERO`].
    pub maker: ApprovalList,
}

impl Approvals {
    /// Returns the message that the sender's keys sign. It covers `maker`, because a relay could otherwise replace that
    /// list and cause a rejection.
    pub fn compute_signing_hash(&self, network_id: &NetworkId, id: &TransactionId) -> Hash {
        Hash::compute(Domain::TransactionApproval, &(network_id, id.digest, &self.maker))
    }
}

impl ExchangeTerms {
    /// Returns the message of [`Approvals::maker`]. It differs from [`Self::compute_signing_hash`], because a taker could
    /// otherwise move a signature between the two fields and change the transaction id.
    pub fn compute_approval_hash(&self, network_id: &NetworkId) -> Hash {
        Hash::compute(Domain::ExchangeApproval, &(network_id, self))
    }
}

/// What follows the body of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Authorization {
    /// Versions 1 and 2: the signature of the key that is the sender's address.
    AddressKey(Signature),
    /// Version 3.
    Approvals(Box<Approvals>),
}

impl From<Signature> for Authorization {
    fn from(signature: Signature) -> Self {
        Self::AddressKey(signature)
    }
}

impl From<Approvals> for Authorization {
    fn from(approvals: Approvals) -> Self {
        Self::Approvals(approvals.into())
    }
}

/// Has no tag, because the transaction's version determines the variant.
impl BorshSerialize for Authorization {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::AddressKey(signature) => signature.serialize(writer),
            Self::Approvals(approvals) => approvals.serialize(writer),
        }
    }
}

fn check_keys<'a>(
    mut keys: impl ExactSizeIterator<Item = &'a PublicKey> + Clone,
) -> Result<(), TransactionFormatError> {
    if !(1..=MAX_POLICY_KEYS).contains(&keys.len()) {
        return Err(TransactionFormatError::KeyCount(keys.len()));
    }
    if !keys.clone().is_sorted_by(|left, right| left < right) {
        return Err(TransactionFormatError::KeyOrder);
    }
    Ok(keys.try_for_each(PublicKey::check_order)?)
}

fn decode_key_list<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    decode_list(reader, MAX_POLICY_KEYS, TransactionFormatError::KeyCount)
}

//! Canonical encoding, hashes, keys, transactions, blocks, certificates and genesis.
//!
//! The canonical encoding of every type is its Borsh encoding. [`Transaction`], [`Vote`] and [`Block`] compute their
//! hashes when they are built or decoded, so a value of these types always matches its hash.

mod amount;
mod asset;
mod authorization;
mod base_fee;
mod batch;
mod block;
mod certificate;
mod chain_operation;
mod decoding;
mod duration;
mod echo;
mod fee_schedule;
mod finality;
mod genesis;
mod genesis_document;
mod guard;
mod hash;
mod history;
mod instruction;
mod key_validity;
mod keys;
mod lock;
pub mod merkle;
mod message;
mod opening_balances;
mod operation;
mod parameter_proposal;
mod parameters;
mod payload;
mod payment;
mod plain_transaction;
mod proof;
mod recovery;
mod resolution;
mod table_bounds;
mod transaction;
mod transaction_id;
mod vote;

pub use amount::*;
pub use asset::*;
pub use authorization::*;
pub use base_fee::*;
pub use batch::*;
pub use block::*;
pub use certificate::*;
pub use chain_operation::*;
pub use duration::*;
pub use echo::*;
pub use fee_schedule::*;
pub use finality::*;
pub use genesis::*;
pub use genesis_document::Version1Parameters;
pub use guard::*;
pub use hash::{Domain, Hash, NetworkId};
pub use history::*;
pub use instruction::*;
pub use key_validity::InvalidKey;
pub use keys::*;
pub use lock::*;
pub use message::*;
pub use opening_balances::OpeningBalances;
pub use operation::*;
pub use parameter_proposal::*;
pub use parameters::*;
pub use payload::*;
pub use payment::*;
pub use plain_transaction::*;
pub use proof::*;
pub use recovery::*;
pub use resolution::*;
pub use table_bounds::*;
pub use transaction::*;
pub use transaction_id::*;
pub use vote::*;

/// Returns the canonical encoding of `value`.
pub fn encode<T: borsh::BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding into memory cannot fail")
}

/// Text that is not a valid value of the type named by `expected`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {expected}: {cause}")]
pub struct ParseError {
    pub expected: &'static str,
    pub cause: String,
}

impl ParseError {
    pub fn new(expected: &'static str, cause: impl ToString) -> Self {
        Self { expected, cause: cause.to_string() }
    }
}

//! An account's record. It holds the first [`PREPAID_CELL_COUNT`] *cells*, each of which is one number, such as a balance.
//! Every further cell is a record of its own, so no change is costlier for an account with many.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Amount, AssetId, Hash, NATIVE_ASSET, OutcomeChain, PublicKey, SigningPolicy};
use smallvec::SmallVec;

pub const PREPAID_CELL_COUNT: usize = 8;
/// Leaves two bits for the kind of a field, and a code for the account's own record.
pub const MAX_CURRENCY_COUNT: u64 = (1 << 30) - 1;

const CELL_COUNT_MASK: u8 = 0x0f;
const OPEN_FLAG: u8 = 0x10;
const CHAIN_FLAG: u8 = 0x20;
const POLICY_FLAG: u8 = 0x40;
const COUNTS_FLAG: u8 = 0x80;

/// The position of an issued currency in creation order.
pub type CurrencyIndex = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Field {
    Balance(AssetId),
    /// The next sequence number of a lane.
    Sequence(u16),
    /// In the issuer's own account, the supply.
    IssuedBalance(CurrencyIndex),
    Attribute(u16),
}

impl Field {
    pub const NATIVE_BALANCE: Self = Self::Balance(NATIVE_ASSET);
    /// The part of the native balance that can pay only fees.
    pub const RESERVE: Self = Self::Attribute(0);
    /// 1 in the account that marks an offer as withdrawn.
    pub const WITHDRAWAL: Self = Self::Attribute(1);
    /// A signing policy takes this cell, and [one for each key](Self::from_key_position).
    pub const POLICY: Self = Self::Attribute(2);

    pub fn from_key_position(position: u8) -> Self {
        Self::Attribute(3 + u16::from(position))
    }

    /// Returns 4 times the number, plus the kind.
    pub fn to_code(self) -> u32 {
        match self {
            Self::Balance(asset) => u32::from(asset) << 2,
            Self::Sequence(lane) => u32::from(lane) << 2 | 1,
            Self::IssuedBalance(currency) => currency << 2 | 2,
            Self::Attribute(number) => u32::from(number) << 2 | 3,
        }
    }

    pub fn from_code(code: u32) -> Option<Self> {
        match code % 4 {
            2 => Some(Self::IssuedBalance(code >> 2)),
            0 => (code >> 2).try_into().ok().map(Self::Balance),
            1 => (code >> 2).try_into().ok().map(Self::Sequence),
            _ => (code >> 2).try_into().ok().map(Self::Attribute),
        }
    }
}

/// The default is an absent record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// An address has a record without an account if only retention records name it.
    pub is_open: bool,
    /// In creation order. They are never removed.
    pub prepaid_cells: SmallVec<[(Field, u64); PREPAID_CELL_COUNT]>,
    pub further_cell_count: u64,
    pub retention_count: u64,
    /// The open instructions that it has sent.
    pub instruction_count: u64,
    pub chain: OutcomeChain,
    pub policy: Option<Arc<SigningPolicy>>,
}

fn write_number(bytes: &mut Vec<u8>, number: u64) {
    leb128::write::unsigned(bytes, number).expect("a vector accepts every write");
}

#[inline]
fn read_number(bytes: &mut &[u8]) -> Option<u64> {
    leb128::read::unsigned(bytes).ok()
}

impl Account {
    #[inline]
    pub fn find_prepaid_value(&self, field: Field) -> Option<u64> {
        self.prepaid_cells.iter().find(|cell| cell.0 == field).map(|cell| cell.1)
    }

    pub fn count_unused_prepaid_cells(&self) -> usize {
        PREPAID_CELL_COUNT - self.prepaid_cells.len()
    }

    /// Replaces `bytes` by a byte with the flags and the cell count, each cell's code and value, and the parts that the flags
    /// name. Numbers are LEB128.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        let has_counts = self.further_cell_count > 0 || self.retention_count > 0 || self.instruction_count > 0;
        let flags = [
            (self.is_open, OPEN_FLAG),
            (self.chain.count > 0, CHAIN_FLAG),
            (self.policy.is_some(), POLICY_FLAG),
            (has_counts, COUNTS_FLAG),
        ];
        let header =
            flags.iter().filter(|flag| flag.0).fold(self.prepaid_cells.len() as u8, |header, flag| header | flag.1);
        bytes.clear();
        bytes.extend((header != 0).then_some(header));
        for &(field, value) in &self.prepaid_cells {
            write_number(bytes, field.to_code().into());
            write_number(bytes, value);
        }
        if self.chain.count > 0 {
            write_number(bytes, self.chain.count);
            bytes.extend_from_slice(&self.chain.hash.0);
        }
        if let Some(policy) = &self.policy {
            policy.serialize(bytes).expect("a vector accepts every write");
        }
        if has_counts {
            write_number(bytes, self.further_cell_count);
            write_number(bytes, self.retention_count);
            if self.instruction_count > 0 {
                write_number(bytes, self.instruction_count);
            }
        }
    }

    #[inline]
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut account = Self::default();
        account.decode_fields(bytes)?;
        Some(account)
    }

    /// Like [`Self::decode`], without moving the result. `self` must be the default.
    #[inline]
    pub fn decode_fields(&mut self, mut bytes: &[u8]) -> Option<()> {
        let bytes = &mut bytes;
        let header = bytes.split_off_first().copied().unwrap_or(0);
        self.is_open = header & OPEN_FLAG != 0;
        for _ in 0..Some(usize::from(header & CELL_COUNT_MASK)).filter(|&count| count <= PREPAID_CELL_COUNT)? {
            self.prepaid_cells.push((Field::from_code(read_number(bytes)?.try_into().ok()?)?, read_number(bytes)?));
        }
        if header & CHAIN_FLAG != 0 {
            self.chain =
                OutcomeChain { count: read_number(bytes)?, hash: Hash(bytes.split_off(..32)?.try_into().ok()?) };
        }
        if header & POLICY_FLAG != 0 {
            self.policy = Some(SigningPolicy::deserialize(bytes).ok()?.into());
        }
        if header & COUNTS_FLAG != 0 {
            (self.further_cell_count, self.retention_count) = (read_number(bytes)?, read_number(bytes)?);
            self.instruction_count = if bytes.is_empty() { 0 } else { read_number(bytes)? };
        }
        bytes.is_empty().then_some(())
    }
}

/// A cell after an account's prepaid ones.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct FurtherCell {
    pub value: u64,
    /// For a balance, the account whose reserve has paid for it, and that amount.
    pub deposit: Option<(PublicKey, Amount)>,
    /// For a balance in another account's currency, the account's index among the holders.
    pub holder_index: Option<u64>,
}

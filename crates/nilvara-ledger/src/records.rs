//! The kinds of record, their keys, and typed reads.
//!
//! # Snapshot format
//!
//! The state is a set of **records**. A key has a *group*, which starts with its kind, and a *member* `u32`. Values are Borsh, except that of an account,
//! which the module `account` defines.
//!
//! | Kind | Rest of the group; member | Value |
//! |---|---|---|
//! | 0 | | The counts, the native supply, `U`, the fee schedule, the bounds of the retention queue and the instruction counts |
//! | 1 | Address; 0 | The account: its first eight cells, outcome chain and policy |
//! | 1 | Address; 1 + the cell's code | A further cell: its value, who paid how much for it, and its holder index |
//! | 2 | The lane's 16 bytes in a transaction id | Address and lane |
//! | 3; 4 | Currency; its index `u32` | The index; the currency and its holder count |
//! | 5 | Currency index, holder index / 64; the remainder | Address |
//! | 6 | Height, part | Up to 1,024 ids of the window, each as the first 16 bytes of `H(90, sender ‖ id)` |
//! | 7 | Account and id | A retention record: lowest covered `C`, last outcome height and expiry |
//! | 8 | Index / 64; the remainder | An entry of the queue through which each new retention record reclaims up to two expired ones |
//! | 9; 10 | Number / 1,024, with the remainder as the member; sender and id | An instruction; its number |
//! | 11; 12 | Address and asset; address | The sum of its holds; the first instruction number after its last change of keys |
//! | 13 | Number / 1,024 | A bitmap of resolved instructions, and the next entry of a stack. Each block pops entries until it has removed 1,024 more instructions than it has queued |
//! | 14 | Address | The height of its last policy change, from block version 5 on |
//! | 15 | Address | The heights of its last exclusive lock, and of its last secondary id that is no lock, from block version 5 on |

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_state::{Key, Record};
use nilvara_types::{
    ApprovalList, Asset, Content, InstructionNumber, IssuedCurrency, LaneKey, PaymentId, PublicKey, SigningPolicy,
    Transaction, encode,
};

use crate::{
    account::{Account, CurrencyIndex, Field, FurtherCell},
    globals::Globals,
    instructions::{OpenInstruction, ResolvedGroup},
    retention::{QueueEntry, RetentionKey, RetentionRecord},
};

const GLOBALS: u8 = 0;
/// Member 0 is the account, and each other member a further cell.
pub const ACCOUNT: u8 = 1;
/// Finds a lane by the hash in a transaction's id.
const LANE: u8 = 2;
const CURRENCY_INDEX: u8 = 3;
const CURRENCY: u8 = 4;
const HOLDER: u8 = 5;
const WINDOW: u8 = 6;
const RETENTION: u8 = 7;
const RETENTION_QUEUE: u8 = 8;
pub const INSTRUCTION: u8 = 9;
/// Finds an instruction by its sender and id.
const INSTRUCTION_ID: u8 = 10;
/// The sum of an account's holds in one asset.
const HELD: u8 = 11;
/// The number of the first instruction after an account's last change of keys.
pub const POLICY_CHANGE: u8 = 12;
/// Marks the resolved instructions of one group.
pub const RESOLVED: u8 = 13;
/// The height of an account's last policy change.
const POLICY_HEIGHT: u8 = 14;
/// The last heights of an account's two kinds of secondary id.
const SECONDARY_HEIGHTS: u8 = 15;

/// This many consecutive entries of a list are one group, and so adjacent on disk.
const LIST_GROUP_LENGTH: u64 = 64;
/// Likewise for instructions. A group stays well below the size of a chunk.
pub const INSTRUCTION_GROUP_LENGTH: u64 = 1_024;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct CurrencyRecord {
    pub currency: IssuedCurrency,
    pub holder_count: u64,
}

pub fn create_globals_key() -> Key {
    Key::new(GLOBALS, &[], 0)
}

#[inline]
pub fn create_account_key(address: &PublicKey) -> Key {
    Key::new(ACCOUNT, &address.0, 0)
}

pub fn create_cell_key(address: &PublicKey, field: Field) -> Key {
    Key::new(ACCOUNT, &address.0, field.to_code() + 1)
}

/// Returns `None` if `record`, which is in the group of an account, is the account itself.
pub fn decode_cell(record: &Record) -> Option<(Field, u64)> {
    Some((Field::from_code(record.member().checked_sub(1)?)?, decode_value::<FurtherCell>(record)?.value))
}

pub fn create_lane_key(lane_key: &LaneKey) -> Key {
    Key::new(LANE, &lane_key.0, 0)
}

pub fn create_currency_index_key(currency: &IssuedCurrency) -> Key {
    Key::new(CURRENCY_INDEX, &encode(currency), 0)
}

pub fn create_currency_key(index: CurrencyIndex) -> Key {
    Key::new(CURRENCY, &index.to_le_bytes(), 0)
}

pub fn create_holder_key(currency: CurrencyIndex, index: u64) -> Key {
    Key::new(HOLDER, &encode(&(currency, index / LIST_GROUP_LENGTH)), (index % LIST_GROUP_LENGTH) as u32)
}

/// Each part is its own group. The parts of a block would otherwise overflow their chunk, and cause a split.
pub fn create_window_part_key(height: u64, part_index: u32) -> Key {
    Key::new(WINDOW, &encode(&(height, part_index)), 0)
}

pub fn create_retention_key(key: &RetentionKey) -> Key {
    Key::new(RETENTION, &encode(key), 0)
}

pub fn create_queue_key(index: u64) -> Key {
    Key::new(RETENTION_QUEUE, &(index / LIST_GROUP_LENGTH).to_le_bytes(), (index % LIST_GROUP_LENGTH) as u32)
}

pub fn create_instruction_key(number: InstructionNumber) -> Key {
    Key::new(
        INSTRUCTION,
        &(number / INSTRUCTION_GROUP_LENGTH).to_le_bytes(),
        (number % INSTRUCTION_GROUP_LENGTH) as u32,
    )
}

pub fn create_resolved_key(group: u64) -> Key {
    Key::new(RESOLVED, &group.to_le_bytes(), 0)
}

/// `record` is of the kind [`INSTRUCTION`], and may be absent. For [`RESOLVED`], returns the first number of the group.
pub fn decode_instruction_number(record: &Record) -> InstructionNumber {
    let group = u64::from_le_bytes(record.identifier().try_into().expect("the group is a number"));
    group * INSTRUCTION_GROUP_LENGTH + u64::from(record.member())
}

pub fn create_instruction_id_key(sender: &PublicKey, id: &PaymentId) -> Key {
    let mut identifier = [0; 48];
    identifier[..32].copy_from_slice(&sender.0);
    identifier[32..].copy_from_slice(&id.0);
    Key::new(INSTRUCTION_ID, &identifier, 0)
}

pub fn create_held_key(address: &PublicKey, asset: &Asset) -> Key {
    Key::new(HELD, &encode(&(address, asset)), 0)
}

pub fn create_policy_change_key(address: &PublicKey) -> Key {
    Key::new(POLICY_CHANGE, &address.0, 0)
}

pub fn create_secondary_heights_key(address: &PublicKey) -> Key {
    Key::new(SECONDARY_HEIGHTS, &address.0, 0)
}

pub fn create_policy_height_key(address: &PublicKey) -> Key {
    Key::new(POLICY_HEIGHT, &address.0, 0)
}

/// Returns whether the value of `record` has the format of its kind.
pub fn is_well_formed(record: &Record) -> bool {
    fn has_format<T: BorshDeserialize>(record: &Record) -> bool {
        T::try_from_slice(record.value()).is_ok()
    }
    match (record.kind(), record.member()) {
        (GLOBALS, _) => has_format::<Globals>(record),
        (ACCOUNT, 0) => Account::decode(record.value()).is_some(),
        (ACCOUNT, _) => has_format::<FurtherCell>(record),
        (LANE, _) => has_format::<(PublicKey, u16)>(record),
        (CURRENCY_INDEX, _) => has_format::<CurrencyIndex>(record),
        (CURRENCY, _) => has_format::<CurrencyRecord>(record),
        (HOLDER, _) => has_format::<PublicKey>(record),
        (WINDOW, _) => record.value().len().is_multiple_of(size_of::<crate::payment_window::WindowKey>()),
        (RETENTION, _) => has_format::<RetentionRecord>(record),
        (RETENTION_QUEUE, _) => has_format::<QueueEntry>(record),
        (INSTRUCTION, _) => has_format::<OpenInstruction>(record),
        (RESOLVED, _) => has_format::<ResolvedGroup>(record),
        (INSTRUCTION_ID | HELD | POLICY_CHANGE | POLICY_HEIGHT, _) => has_format::<u64>(record),
        (SECONDARY_HEIGHTS, _) => has_format::<[u64; 2]>(record),
        _ => false,
    }
}

/// Returns `None` if `record` is absent.
pub fn decode_value<T: BorshDeserialize>(record: &Record) -> Option<T> {
    record.is_present().then(|| T::try_from_slice(record.value()).expect("every record is well-formed"))
}

#[inline]
pub fn decode_account(record: &Record<impl AsRef<[u8]>>) -> Account {
    Account::decode(record.value()).expect("every record is well-formed")
}

/// The state after one block, or within one.
pub trait StateReader {
    fn read_record(&self, key: &Key) -> Record;

    #[inline]
    fn inspect_account<T>(&self, address: &PublicKey, inspect: impl FnOnce(&Account) -> T) -> T {
        inspect(&decode_account(&self.read_record(&create_account_key(address))))
    }

    fn read_value<T: BorshDeserialize>(&self, key: &Key) -> Option<T> {
        decode_value(&self.read_record(key))
    }

    fn has_account(&self, address: &PublicKey) -> bool {
        self.inspect_account(address, |account| account.is_open)
    }

    /// `account` is that of `address`.
    #[inline]
    fn find_cell_value(&self, address: &PublicKey, account: &Account, field: Field) -> Option<u64> {
        account.find_prepaid_value(field).or_else(|| {
            let cell = (account.further_cell_count > 0)
                .then(|| self.read_value::<FurtherCell>(&create_cell_key(address, field)));
            Some(cell??.value)
        })
    }

    fn get_field(&self, address: &PublicKey, field: Field) -> u64 {
        self.inspect_account(address, |account| self.find_cell_value(address, account, field)).unwrap_or(0)
    }

    fn find_currency_index(&self, currency: &IssuedCurrency) -> Option<CurrencyIndex> {
        self.read_value(&create_currency_index_key(currency))
    }

    /// Returns `None` for a currency that has never been issued.
    #[inline]
    fn find_balance_field(&self, asset: &Asset) -> Option<Field> {
        match asset {
            Asset::Genesis(id) => Some(Field::Balance(*id)),
            Asset::Issued(currency) => self.find_currency_index(currency).map(Field::IssuedBalance),
        }
    }

    /// Returns whether the keys of `approvals` control the account. Without approvals, the signer is `address` itself.
    #[inline]
    fn is_authorized(&self, address: &PublicKey, approvals: Option<&ApprovalList>) -> bool {
        let policy = self.inspect_account(address, |account| account.policy.clone());
        let is_address_key =
            approvals.is_none_or(|list| matches!(list.0.as_slice(), [approval] if approval.key == *address));
        (is_address_key && policy.is_none()) || {
            let signers =
                approvals.filter(|list| !list.is_empty()).map_or_else(|| vec![*address], ApprovalList::list_keys);
            policy.unwrap_or_else(|| SigningPolicy::from_key(*address).into()).is_satisfied_by(&signers)
        }
    }

    /// Returns whether the signers of `transaction` control its sender and any fee payer. A resolution has none.
    #[inline]
    fn is_transaction_authorized(&self, transaction: &Transaction) -> bool {
        match transaction.content() {
            Content::Plain(plain) => self.is_authorized(&plain.body.sender, plain.approvals().map(|list| &list.sender)),
            Content::Batch(signed) => {
                !signed.batch.is_resolution()
                    && self.is_authorized(&signed.batch.sender, Some(&signed.sender_approvals))
                    && signed
                        .batch
                        .fee_payer
                        .is_none_or(|key| self.is_authorized(&key, Some(&signed.fee_payer_approvals)))
            }
        }
    }
}

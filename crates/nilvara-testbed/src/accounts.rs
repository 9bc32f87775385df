//! The funded accounts of a devnet. Anyone who knows the seed can derive their keys.

use std::{borrow::Cow, collections::BTreeMap, fs, io, path::Path, sync::LazyLock};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{EdwardsPoint, Scalar, scalar::clamp_integer};
use nilvara_config::{TableRow, read_table};
use nilvara_types::{
    Amount, AssetId, Currency, Hash, NATIVE_ASSET, OpeningBalance, OpeningBalances, PublicKey, SecretKey, Signature,
    encode,
};
use rayon::prelude::*;
use sha2::{Digest, Sha512};

use crate::{manifest::ACCOUNTS_FILE, system::write_atomically};

/// Row `i` holds the base point times `j · 256^i` for each byte `j`.
static BASE_MULTIPLES: LazyLock<[Vec<EdwardsPoint>; 32]> = LazyLock::new(|| {
    let mut step = EdwardsPoint::mul_base(&Scalar::ONE);
    std::array::from_fn(|_| {
        let row =
            Vec::from_iter(std::iter::successors(Some(EdwardsPoint::default()), |sum| Some(sum + step)).take(256));
        step += row[255];
        row
    })
});

/// The file of this version ends with the count of the derived accounts. Version 1 has none.
const VERSION_WITH_DERIVED_ACCOUNTS: u8 = 2;
/// A larger set lists only [`LISTED_PART_COUNT`] accounts.
const MAX_LISTED_COUNT: usize = 4_000_000;
const LISTED_PART_COUNT: usize = 100 * BROKER_COUNT;
const MAX_ACCOUNT_COUNT: usize = 1_000_000_000;
/// Of each asset of a derived account, so that no supply overflows.
const DERIVED_BALANCE: Amount = 10_000_000_000;
/// The addresses of this many accounts share one inversion.
const DERIVATION_BATCH_LENGTH: usize = 256;
const MAX_CURRENCY_COUNT: usize = 1_000;
const NATIVE_CODE: &str = "NIL";
const DEFAULT_CURRENCY_CODES: [&str; 4] = ["USD", "EUR", "GBP", "JPY"];
const FEE_BALANCE: Amount = 1_000_000_000_000;
const BROKER_BALANCE: Amount = 1_000_000_000_000_000;
const CUSTOMER_BALANCE: Amount = 1_000_000_000_000;
pub(crate) const BROKER_COUNT: usize = 300;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DevnetAccount {
    pub index: u64,
    pub broker_index: u32,
    pub address: PublicKey,
    /// The opening balances. The first is in the native asset.
    pub balances: Vec<(AssetId, Amount)>,
}

impl DevnetAccount {
    fn new(index: u64, broker_index: u32) -> Self {
        Self { index, broker_index, address: PublicKey::default(), balances: vec![(NATIVE_ASSET, FEE_BALANCE)] }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountSet {
    key_label: String,
    /// The assets after the native one.
    pub currencies: Vec<Currency>,
    /// The listed accounts, by ascending `index`.
    pub accounts: Vec<DevnetAccount>,
    /// The number of further generated accounts, which are computed on demand.
    #[borsh(skip)]
    pub derived_count: usize,
}

/// Does not run in constant time. These keys are no secret.
fn multiply_base_point(scalar_bytes: [u8; 32]) -> EdwardsPoint {
    BASE_MULTIPLES.iter().zip(scalar_bytes).map(|(row, byte)| &row[usize::from(byte)]).sum()
}

/// Assigns accounts to 300 brokers in turn. A broker's first account holds every currency, and the others one each.
fn generate_account(index: usize, is_derived: bool) -> DevnetAccount {
    let (mut account, currency_count) =
        (DevnetAccount::new(index as u64, (index % BROKER_COUNT) as u32), DEFAULT_CURRENCY_CODES.len());
    match index / BROKER_COUNT {
        0 => account.balances.extend((1..=currency_count as AssetId).map(|asset| (asset, BROKER_BALANCE))),
        rank => account.balances.push(((1 + rank % currency_count) as AssetId, CUSTOMER_BALANCE)),
    }
    account.balances.iter_mut().filter(|_| is_derived).for_each(|balance| balance.1 = DERIVED_BALANCE);
    account
}

impl AccountSet {
    fn derive_addresses(seed: u64, currencies: Vec<Currency>, mut accounts: Vec<DevnetAccount>) -> Self {
        let key_label = format!("devnet-{seed}-account");
        accounts.par_iter_mut().for_each(|account| {
            account.address = SecretKey::derive_insecure(&key_label, account.index).public_key();
        });
        Self { key_label, currencies, accounts, derived_count: 0 }
    }

    /// Returns the secret scalar and the nonce key. The scalars of derived accounts are consecutive, so each address takes one
    /// addition. They have no seed, and so no [`SecretKey`].
    fn expand_key(&self, account_index: u64) -> (Scalar, [u8; 32]) {
        let expand_seed = |index| Sha512::digest(SecretKey::derive_insecure_seed(&self.key_label, index));
        let read_scalar = |bytes: &[u8]| Scalar::from_bytes_mod_order(clamp_integer(bytes.as_chunks().0[0]));
        let expanded_key = expand_seed(account_index);
        let is_derived = self.derived_count > 0 && account_index >= self.accounts.len() as u64;
        let scalar = if is_derived {
            read_scalar(&expand_seed(u64::MAX)) + Scalar::from(account_index)
        } else {
            read_scalar(&expanded_key)
        };
        (scalar, expanded_key.as_chunks().0[1])
    }

    pub fn generate(seed: u64, account_count: usize) -> Result<Self> {
        ensure!(
            (2..=MAX_ACCOUNT_COUNT).contains(&account_count),
            "--account-count is {account_count}, expected 2 to {MAX_ACCOUNT_COUNT}"
        );
        let listed_count = if account_count > MAX_LISTED_COUNT { LISTED_PART_COUNT } else { account_count };
        let accounts = (0..listed_count).map(|index| generate_account(index, false)).collect();
        let set = Self::derive_addresses(seed, DEFAULT_CURRENCY_CODES.map(create_currency).to_vec(), accounts);
        Ok(Self { derived_count: account_count - listed_count, ..set })
    }

    pub fn count_accounts(&self) -> usize {
        self.accounts.len() + self.derived_count
    }

    /// `offset` is below [`Self::count_accounts`].
    pub fn get_account(&self, offset: usize) -> Cow<'_, DevnetAccount> {
        self.accounts
            .get(offset)
            .map_or_else(|| Cow::Owned(self.derive_accounts(offset..offset + 1).remove(0)), Cow::Borrowed)
    }

    /// Like [`Self::get_account`], but saves the time for the address of a derived account, which is then zero.
    pub(crate) fn describe_account(&self, offset: usize) -> Cow<'_, DevnetAccount> {
        self.accounts.get(offset).map_or_else(|| Cow::Owned(generate_account(offset, true)), Cow::Borrowed)
    }

    fn derive_accounts(&self, offsets: std::ops::Range<usize>) -> Vec<DevnetAccount> {
        let mut accounts = Vec::from_iter(offsets.map(|offset| generate_account(offset, true)));
        let first_point = multiply_base_point(self.expand_key(accounts[0].index).0.to_bytes());
        let points = std::iter::successors(Some(first_point), |point| Some(point + BASE_MULTIPLES[0][1]));
        let addresses = EdwardsPoint::compress_batch_alloc(&Vec::from_iter(points.take(accounts.len())));
        accounts.iter_mut().zip(addresses).for_each(|(account, address)| account.address = PublicKey(address.0));
        accounts
    }

    /// Reads a CSV file with one row per account and asset.
    pub fn import_table(seed: u64, path: &Path) -> Result<Self> {
        let mut importer = Importer::default();
        read_table(path, &["account_index", "broker_index", "asset", "balance"], &[], |row| importer.add_row(row))?;
        ensure!(!importer.accounts.is_empty(), "{}: the file has no account rows", path.display());
        Ok(Self::derive_addresses(seed, importer.currencies, importer.accounts.into_values().collect()))
    }

    /// Reads the accounts of the devnet in `directory`.
    pub fn read(directory: &Path) -> Result<Self> {
        let path = directory.join(ACCOUNTS_FILE);
        let decode = || {
            let bytes = fs::read(&path)?;
            match bytes.split_first() {
                Some((1, bytes)) => Ok(borsh::from_slice(bytes)?),
                Some((&VERSION_WITH_DERIVED_ACCOUNTS, bytes)) => {
                    let (set, derived_count) = borsh::from_slice(bytes)?;
                    Ok(Self { derived_count, ..set })
                }
                _ => anyhow::bail!("the format version is not 1 or {VERSION_WITH_DERIVED_ACCOUNTS}"),
            }
        };
        decode().with_context(|| format!("cannot read {}", path.display()))
    }

    pub(crate) fn write(&self, directory: &Path) -> Result<()> {
        let bytes = match self.derived_count {
            0 => encode(&(1_u8, self)),
            count => encode(&(VERSION_WITH_DERIVED_ACCOUNTS, self, count)),
        };
        write_atomically(&directory.join(ACCOUNTS_FILE), bytes)
    }

    /// Returns whether `genesis` funds exactly these accounts, whose keys anyone can derive.
    pub fn matches_genesis(&self, genesis: &nilvara_types::Genesis) -> bool {
        self.hash_entries(&mut |_| {}).is_ok_and(|hash| hash == genesis.opening_balances_hash)
            && self
                .accounts
                .last()
                .is_some_and(|account| self.derive_key(account.index).public_key() == account.address)
    }

    /// The account must be listed.
    pub fn derive_key(&self, account_index: u64) -> SecretKey {
        SecretKey::derive_insecure(&self.key_label, account_index)
    }

    /// Equals `derive_key(account_index).sign(message)` in a fraction of the time, because it does not recompute the address.
    pub(crate) fn sign_message(&self, account_index: u64, address: &PublicKey, message: &Hash) -> Signature {
        let (scalar, nonce_key) = self.expand_key(account_index);
        let nonce = Scalar::from_hash(Sha512::new_with_prefix(nonce_key).chain_update(message.0));
        let nonce_point = multiply_base_point(nonce.to_bytes()).compress().0;
        let challenge = Sha512::new_with_prefix(nonce_point).chain_update(address.0).chain_update(message.0);
        let response = nonce + Scalar::from_hash(challenge) * scalar;
        Signature([nonce_point, response.to_bytes()].as_flattened().try_into().expect("two halves have 64 bytes"))
    }

    /// Returns the argument for [`Self::get_account`].
    pub(crate) fn find_offset(&self, account_index: u64) -> Option<usize> {
        let derived_offset =
            Some(account_index as usize).filter(|offset| (self.accounts.len()..self.count_accounts()).contains(offset));
        self.accounts.binary_search_by_key(&account_index, |account| account.index).ok().or(derived_offset)
    }
}

fn list_opening_balances(accounts: &[DevnetAccount]) -> Vec<OpeningBalance> {
    let balances = accounts.iter().flat_map(|account| {
        account.balances.iter().map(|&(asset, amount)| OpeningBalance { account: account.address, asset, amount })
    });
    balances.collect()
}

impl OpeningBalances for AccountSet {
    fn count_entries(&self) -> io::Result<u32> {
        let listed_count: usize = self.accounts.iter().map(|account| account.balances.len()).sum();
        (listed_count + 2 * self.derived_count).try_into().map_err(io::Error::other)
    }

    fn visit_entries(&self, visit: &mut dyn FnMut(&[OpeningBalance]) -> io::Result<()>) -> io::Result<()> {
        visit(&list_opening_balances(&self.accounts))?;
        let derive_balances = |&start: &usize| {
            list_opening_balances(
                &self.derive_accounts(start..self.count_accounts().min(start + DERIVATION_BATCH_LENGTH)),
            )
        };
        let starts = Vec::from_iter((self.accounts.len()..self.count_accounts()).step_by(DERIVATION_BATCH_LENGTH));
        for starts in starts.chunks(1_024) {
            visit(&starts.par_iter().map(derive_balances).collect::<Vec<_>>().concat())?;
        }
        Ok(())
    }
}

fn create_currency(code: &str) -> Currency {
    let decimals = match code {
        "CLP" | "ISK" | "JPY" | "KRW" | "VND" => 0,
        "BHD" | "JOD" | "KWD" | "OMR" | "TND" => 3,
        _ => 2,
    };
    Currency { code: code.to_owned(), decimals }
}

#[derive(Default)]
struct Importer {
    currencies: Vec<Currency>,
    accounts: BTreeMap<u64, DevnetAccount>,
    row_numbers: BTreeMap<(u64, AssetId), usize>,
    supplies: BTreeMap<AssetId, Amount>,
}

impl Importer {
    fn add_row(&mut self, row: &TableRow) -> Result<(), String> {
        let (index, broker_index) = (row.parse_cell("account_index")?, row.parse_cell("broker_index")?);
        let balance: Amount =
            row.parse_cell("balance").map_err(|cause| cause + "; expected an integer in minor units")?;
        let code = row.get_text("asset").to_ascii_uppercase();
        let asset = self.register_asset(&code)?;
        if let Some(earlier_row) = self.row_numbers.insert((index, asset), row.number) {
            return Err(format!("row {earlier_row} already gives the {code} balance of account {index}"));
        }
        let fee_supply = if asset == NATIVE_ASSET { FEE_BALANCE * MAX_LISTED_COUNT as u64 } else { 0 };
        let supply = self.supplies.entry(asset).or_insert(fee_supply);
        *supply =
            supply.checked_add(balance).ok_or_else(|| format!("the {code} balances sum to more than 2^64 - 1"))?;
        if self.accounts.len() == MAX_LISTED_COUNT && !self.accounts.contains_key(&index) {
            return Err(format!("the file has more than {MAX_LISTED_COUNT} accounts"));
        }
        let account = self.accounts.entry(index).or_insert_with(|| DevnetAccount::new(index, broker_index));
        if account.broker_index != broker_index {
            return Err(format!("an earlier row assigns account {index} to broker {}", account.broker_index));
        }
        if asset == NATIVE_ASSET {
            account.balances[0].1 += balance;
        } else if balance > 0 {
            account.balances.push((asset, balance));
        }
        Ok(())
    }

    fn register_asset(&mut self, code: &str) -> Result<AssetId, String> {
        if code == NATIVE_CODE {
            return Ok(NATIVE_ASSET);
        }
        if let Some(offset) = self.currencies.iter().position(|currency| currency.code == code) {
            return Ok(offset as AssetId + 1);
        }
        if !(1..=12).contains(&code.len()) || !code.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
            return Err(format!("asset is {code:?}, expected a code of 1 to 12 letters and digits"));
        }
        if self.currencies.len() == MAX_CURRENCY_COUNT {
            return Err(format!("the file has more than {MAX_CURRENCY_COUNT} assets"));
        }
        self.currencies.push(create_currency(code));
        Ok(self.currencies.len() as AssetId)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn import_rows(rows: &str) -> Result<AccountSet> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("account_index,broker_index,asset,balance\n{rows}")).unwrap();
        AccountSet::import_table(1, file.path())
    }

    #[test]
    fn import_merges_rows_and_adds_fee_funds() {
        let set = import_rows("7,1,usd,500\n2,0,JPY,9\n7,1,JPY,4\n7,1,NIL,1\n").unwrap();
        let account = &set.accounts[set.find_offset(7).unwrap()];
        assert_eq!(account.balances, [(NATIVE_ASSET, FEE_BALANCE + 1), (1, 500), (2, 4)]);
        assert_eq!(account.address, set.derive_key(7).public_key());
        assert_eq!(set.currencies[1], Currency { code: "JPY".into(), decimals: 0 });
        assert_eq!(set.find_offset(3), None);
    }

    #[test]
    fn signature_equals_that_of_the_derived_key() {
        let set = AccountSet::generate(3, 64).unwrap();
        for account in &set.accounts {
            let message = Hash([account.index as u8; 32]);
            assert_eq!(
                set.sign_message(account.index, &account.address, &message),
                set.derive_key(account.index).sign(&message)
            );
        }
    }

    #[test]
    fn derived_accounts_are_funded_and_survive_the_file() {
        let (set, directory) =
            (AccountSet { derived_count: 700, ..AccountSet::generate(3, 600).unwrap() }, tempfile::tempdir().unwrap());
        set.write(directory.path()).unwrap();
        assert_eq!(AccountSet::read(directory.path()).unwrap(), set);
        let accounts = Vec::from_iter((0..1_300).map(|offset| set.get_account(offset).into_owned()));
        let can_sign = |account: &DevnetAccount| {
            nilvara_types::verify_batch(&[nilvara_types::SignatureClaim {
                key: account.address,
                message: Hash::ZERO,
                signature: set.sign_message(account.index, &account.address, &Hash::ZERO),
            }])
        };
        assert!(accounts.iter().all(can_sign));
        let expected = nilvara_types::compute_opening_balances_hash(&list_opening_balances(&accounts));
        assert_eq!(set.hash_entries(&mut |_| {}).unwrap(), expected);
        assert_eq!([1_299, 1_300].map(|index| set.find_offset(index)), [Some(1_299), None]);
    }

    #[test]
    fn import_refuses_contradictory_rows() {
        for (rows, expected) in [
            ("1,0,USD,5\n1,0,usd,6\n", "row 3: row 2 already gives"),
            ("1,0,USD,5\n1,2,EUR,6\n", "to broker 0"),
            ("1,0,USD,18446744073709551615\n2,0,USD,1\n", "sum to more"),
            ("1,0,USD,5.50\n", "minor units"),
            ("", "no account rows"),
        ] {
            let error = import_rows(rows).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}

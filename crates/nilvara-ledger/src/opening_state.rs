//! The state at height 0.
//!
//! The genesis of a successor network, which earlier releases created, also has issued balances and signing policies. Their
//! encoding follows the other balances, as the amounts of entries whose asset is [`ISSUED_ASSET_TAG`].

use std::{hash::BuildHasher, sync::Arc};

use borsh::BorshDeserialize;
use nilvara_state::{Backend, BulkLoader, Change, ChangeList, Node, Position, Record, RecordSet};
use nilvara_types::{
    Amount, Genesis, ISSUED_ASSET_TAG, IssuedCurrency, OpeningBalance, OpeningBalances, PublicKey, SigningPolicy,
    encode,
};

use crate::{
    AccountState, GenesisError,
    account::Field,
    account_state::read_final_account,
    cells::CellKey,
    delta_writer::DeltaWriter,
    legacy::LegacyRows,
    records::{create_account_key, create_globals_key},
    snapshot::load_records,
    state::{InitialState, Tip},
};

const EXTENSION_VERSION: u8 = 1;
/// More entries are loaded in several passes, each of which holds about this many in memory.
const MAX_PASS_ENTRY_COUNT: u64 = 1 << 24;
/// About this many entries become records at a time.
const NODE_ENTRY_COUNT: u64 = 1 << 16;

/// Passes each entry to `inspect`, and fails unless they are those of `genesis`.
pub fn inspect_opening_balances(
    genesis: &Genesis,
    balances: &dyn OpeningBalances,
    mut inspect: impl FnMut(&OpeningBalance),
) -> Result<(), GenesisError> {
    let hash = balances.hash_entries(&mut inspect).map_err(|error| GenesisError::Unreadable(error.to_string()))?;
    (hash == genesis.opening_balances_hash).then_some(()).ok_or(GenesisError::BalancesHash)
}

#[derive(Default, BorshDeserialize)]
struct Extension {
    issued_balances: Vec<(PublicKey, IssuedCurrency, Amount)>,
    policies: Vec<(PublicKey, SigningPolicy)>,
}

impl Extension {
    fn from_entries(entries: &[OpeningBalance]) -> Option<Self> {
        let bytes: Vec<_> = entries.iter().flat_map(|entry| entry.amount.to_le_bytes()).collect();
        match bytes.split_first() {
            None => Some(Self::default()),
            Some((&EXTENSION_VERSION, mut encoding)) => Self::deserialize(&mut encoding).ok(),
            Some(_) => None,
        }
    }

    fn insert_rows(self, writer: &mut DeltaWriter) -> Option<()> {
        for (holder, currency, amount) in self.issued_balances {
            let field = Field::IssuedBalance(writer.find_or_create_currency(&currency)?);
            for address in [currency.issuer(), Some(&holder).filter(|&holder| holder != currency.issuer())?] {
                let key = CellKey { account: writer.find_or_create_account(address), field };
                writer.set_value(key, writer.get_value(key).checked_add(amount)?);
            }
            writer.commit_changes();
        }
        for (address, policy) in self.policies {
            policy.check_format().ok()?;
            for key in &policy.keys {
                writer.find_or_create_account(key);
            }
            let account = writer.find_or_create_account(&address);
            writer.set_policy(account, &policy);
        }
        Some(())
    }
}

/// Turns entries into records. All entries of an account must be in one call.
struct RecordBuilder {
    tip: Tip,
    supplies: Vec<Amount>,
}

impl RecordBuilder {
    fn new(genesis: &Genesis, legacy: Option<LegacyRows>) -> Self {
        Self { tip: Tip { legacy, ..Tip::default() }, supplies: vec![0; genesis.currencies.len()] }
    }

    fn build_records(&mut self, entries: &[OpeningBalance]) -> Result<Vec<Record>, GenesisError> {
        let (balances, extension) =
            entries.split_at(entries.iter().take_while(|entry| entry.asset != ISSUED_ASSET_TAG).count());
        let is_legacy = self.tip.legacy.is_some();
        let mut writer = DeltaWriter::new(None, &mut self.tip, is_legacy);
        for &OpeningBalance { account, asset, amount } in balances {
            let supply = self.supplies.get_mut(usize::from(asset)).ok_or(GenesisError::UnknownAsset(asset))?;
            *supply = supply.checked_add(amount).ok_or(GenesisError::SupplyOverflow(asset))?;
            let account = writer.find_or_create_account(&account);
            writer.increase_value(CellKey { account, field: Field::Balance(asset) }, amount);
            writer.commit_changes();
        }
        Extension::from_entries(extension)
            .and_then(|extension| extension.insert_rows(&mut writer))
            .ok_or(GenesisError::MalformedExtension)?;
        writer.globals.native_supply = self.supplies.first().copied().unwrap_or(0);
        Ok(writer.into_records())
    }
}

fn read_all_entries(genesis: &Genesis, balances: &dyn OpeningBalances) -> Result<Vec<OpeningBalance>, GenesisError> {
    let mut entries = Vec::new();
    inspect_opening_balances(genesis, balances, |entry| entries.push(*entry)).map(|()| entries)
}

pub(crate) fn build_opening_rows(
    genesis: &Genesis,
    balances: &dyn OpeningBalances,
) -> Result<LegacyRows, GenesisError> {
    let mut builder = RecordBuilder::new(genesis, Some(LegacyRows::default()));
    builder.build_records(&read_all_entries(genesis, balances)?)?;
    Ok(builder.tip.legacy.unwrap_or_default())
}

/// Returns one account at height 0. Reads all entries, but keeps only its own and those of an extension.
pub fn read_opening_account(
    genesis: &Genesis,
    balances: &dyn OpeningBalances,
    address: &PublicKey,
) -> Result<AccountState, GenesisError> {
    let (mut entries, mut builder) = (Vec::new(), RecordBuilder::new(genesis, None));
    inspect_opening_balances(genesis, balances, |entry| {
        entries.extend((entry.account == *address || entry.asset == ISSUED_ASSET_TAG).then_some(entry));
    })?;
    let records = builder.build_records(&entries)?;
    let records = load_records(&nilvara_state::MemoryBackend::default(), &builder.tip, records)?;
    Ok(read_final_account(records.cache(), address, 0))
}

/// Returns the depth of the nodes of which each has at most about `limit` of `entry_count` entries.
fn compute_depth(entry_count: u64, limit: u64) -> u8 {
    entry_count.div_ceil(limit).next_power_of_two().ilog2() as u8
}

/// Loads the accounts in the order of their positions, with the entries of one range in memory at a time.
fn load_in_passes(
    genesis: &Genesis,
    balances: &dyn OpeningBalances,
    backend: &dyn Backend,
    pass_entry_count: u64,
) -> Result<RecordSet, GenesisError> {
    let entry_count = balances.count_entries().map_err(|error| GenesisError::Unreadable(error.to_string()))?;
    let (mut node_indexes, mut has_extension) = (Vec::new(), false);
    let [pass_depth, depth] = [pass_entry_count, NODE_ENTRY_COUNT.min(pass_entry_count)]
        .map(|limit| compute_depth(entry_count.into(), limit).min(16));
    // Later passes detect a changed file with this hash, which is much cheaper than that of the genesis.
    let hasher = foldhash::fast::RandomState::default();
    let extend_hash =
        |hash: u64, entry: &OpeningBalance| hasher.hash_one((hash, entry.account.0, entry.asset, entry.amount));
    let (mut previous, mut expected_hash) = (None, 0);
    inspect_opening_balances(genesis, balances, |entry| {
        has_extension |= entry.asset == ISSUED_ASSET_TAG;
        let compute_index =
            || (create_account_key(&entry.account).compute_position() >> (Position::BITS - 16) >> (16 - depth)) as u16;
        let index =
            node_indexes.last().copied().filter(|_| previous == Some(entry.account)).unwrap_or_else(compute_index);
        node_indexes.push(index);
        (previous, expected_hash) = (Some(entry.account), extend_hash(expected_hash, entry));
    })?;
    let mut builder = RecordBuilder::new(genesis, None);
    if has_extension {
        let records = builder.build_records(&read_all_entries(genesis, balances)?)?;
        return Ok(load_records(backend, &builder.tip, records)?);
    }
    let (mut loader, pass_node_count) = (BulkLoader::new(backend), 1_usize << (depth - pass_depth));
    for first_index in (0..1_usize << depth).step_by(pass_node_count) {
        let (mut nodes, mut indexes, mut hash) = (vec![Vec::new(); pass_node_count], node_indexes.iter(), 0);
        let result = balances.visit_entries(&mut |entries| {
            for (entry, &index) in entries.iter().zip(&mut indexes) {
                hash = extend_hash(hash, entry);
                nodes
                    .get_mut(usize::from(index).wrapping_sub(first_index))
                    .into_iter()
                    .for_each(|entries| entries.push(*entry));
            }
            Ok(())
        });
        result.map_err(|error| GenesisError::Unreadable(error.to_string()))?;
        if hash != expected_hash {
            return Err(GenesisError::BalancesHash);
        }
        for (index, entries) in (first_index as Position..).zip(nodes) {
            let node = Node::from_position(index << (16 - depth) << (Position::BITS - 16), depth);
            loader.append_node(node, builder.build_records(&entries)?.into_iter());
        }
    }
    let (mut records, key) = (loader.finish()?, create_globals_key());
    let change = Change { old: Record::new(&key, &[]), new: Record::new(&key, &encode(&builder.tip.globals)) };
    records.apply_changes(&[ChangeList::new(vec![change])], |write_records| write_records());
    Ok(records)
}

impl InitialState {
    pub fn from_genesis(
        genesis: &Genesis,
        balances: Arc<dyn OpeningBalances>,
        backend: &dyn Backend,
    ) -> Result<Self, GenesisError> {
        let records = load_in_passes(genesis, &*balances, backend, MAX_PASS_ENTRY_COUNT)?;
        Ok(Self { records, legacy: None, opening_balances: Some(balances) })
    }
}

#[cfg(test)]
mod tests {
    use nilvara_state::{MemoryBackend, Overlay};
    use nilvara_types::{Currency, Domain, Hash, Profile};

    use super::*;

    #[test]
    fn several_passes_yield_the_state_of_one() {
        let create_entry = |index: u32| OpeningBalance {
            account: PublicKey(Hash::compute(Domain::KeyDerivation, &(index % 97)).0),
            asset: (index % 11) as u16,
            amount: index.into(),
        };
        let (balances, currencies) =
            (Vec::from_iter((0..2_000).map(create_entry)), vec![Currency { code: "USD".into(), decimals: 2 }; 10]);
        let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &currencies, Vec::new(), &balances);
        let mut builder = RecordBuilder::new(&genesis, None);
        let records = builder.build_records(&balances).unwrap();
        let expected =
            load_records(&MemoryBackend::default(), &builder.tip, records).unwrap().build_manifest(&Overlay::default());
        for pass_entry_count in [100, 1_000, MAX_PASS_ENTRY_COUNT] {
            let mut records = load_in_passes(&genesis, &balances, &MemoryBackend::default(), pass_entry_count).unwrap();
            assert_eq!(records.build_manifest(&Overlay::default()), expected);
        }
    }
}

//! An account's [`OutcomeChain`] as consecutive cells: the count, and then the hash in little-endian words.
//!
//! These cells are in no pool and use no prepaid cell, so an existing account can send a batch in a full ledger. The account
//! count bounds theirs.

use std::ops::Range;

use nilvara_types::{Hash, OutcomeChain};

use crate::{
    cell::Cell,
    state::DeltaWriter,
    tables::{AccountIndex, CellIndex, CellKey, Field, Tables},
};

/// The numbers of the chain's [`Field::Attribute`] cells.
pub const CHAIN_ATTRIBUTES: Range<u16> = 16..21;

fn list_chain_keys(account: AccountIndex) -> impl Iterator<Item = CellKey> {
    CHAIN_ATTRIBUTES.map(move |number| CellKey { account, field: Field::Attribute(number) })
}

impl Tables {
    pub fn has_complete_outcome_chains(&self) -> bool {
        self.chain_cells.iter().all(|(&account, &first_cell)| {
            let cells = self.cells.iter_from(first_cell as usize).take(CHAIN_ATTRIBUTES.len());
            cells.map(Cell::get_key).eq(list_chain_keys(account))
        })
    }

    /// `get_value` reads a cell in the final state or at the tip.
    pub fn read_outcome_chain(&self, account: AccountIndex, get_value: impl Fn(CellIndex) -> u64) -> OutcomeChain {
        let Some(&first_cell) = self.chain_cells.get(&account) else { return OutcomeChain::default() };
        let words = [1, 2, 3, 4].map(|offset| get_value(first_cell + offset).to_le_bytes());
        let hash = Hash(words.as_flattened().try_into().expect("four words have 32 bytes"));
        OutcomeChain { count: get_value(first_cell), hash }
    }
}

impl DeltaWriter<'_> {
    pub fn update_outcome_chain(&mut self, account: AccountIndex, update: impl FnOnce(&mut OutcomeChain)) {
        let mut chain = self.tables().read_outcome_chain(account, |cell| self.get_cell_value(cell));
        update(&mut chain);
        let first_cell = self
            .tables()
            .chain_cells
            .get(&account)
            .copied()
            .unwrap_or_else(|| self.create_free_cells(list_chain_keys(account)));
        let hash_words = chain.hash.0.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        for (cell, value) in (first_cell..).zip(std::iter::once(chain.count).chain(hash_words)) {
            self.record_difference(cell, value.wrapping_sub(self.get_cell_value(cell)));
        }
    }
}

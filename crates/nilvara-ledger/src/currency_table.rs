//! The append-only table of issued currencies.

use foldhash::HashMap;
use nilvara_types::IssuedCurrency;

use crate::tables::CellIndex;

pub type CurrencyIndex = u16;

pub struct CurrencyRow {
    pub currency: IssuedCurrency,
    /// The cell with the supply, which belongs to the issuer, then the cell of each holder, in creation order.
    pub cells: Vec<CellIndex>,
}

#[derive(Default)]
pub struct CurrencyTable {
    pub rows: Vec<CurrencyRow>,
    indexes: HashMap<IssuedCurrency, CurrencyIndex>,
}

impl CurrencyTable {
    pub fn find_index(&self, currency: &IssuedCurrency) -> Option<CurrencyIndex> {
        self.indexes.get(currency).copied()
    }

    pub fn get_currency(&self, index: CurrencyIndex) -> IssuedCurrency {
        self.rows[usize::from(index)].currency
    }

    /// Appends `currency`, which must be absent. Returns `None` if the table is full.
    pub fn push_currency(&mut self, currency: IssuedCurrency) -> Option<CurrencyIndex> {
        let index = self.rows.len().try_into().ok()?;
        self.rows.push(CurrencyRow { currency, cells: Vec::new() });
        self.indexes.insert(currency, index);
        Some(index)
    }

    pub fn truncate_rows(&mut self, row_count: usize) {
        for row in self.rows.drain(row_count..) {
            self.indexes.remove(&row.currency);
        }
    }
}

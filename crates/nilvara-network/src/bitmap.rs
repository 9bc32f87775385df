//! A set of small integers with a wire encoding.

use borsh::{BorshDeserialize, BorshSerialize};

/// Bit `index % 8` of byte `index / 8` is set for each member.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Bitmap(#[borsh(deserialize_with = "crate::frame::read_list::<16_384, _, _>")] Vec<u8>);

impl Bitmap {
    pub fn insert(&mut self, index: usize) {
        if self.0.len() <= index / 8 {
            self.0.resize(index / 8 + 1, 0);
        }
        self.0[index / 8] |= 1 << (index % 8);
    }

    pub fn contains(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    pub fn count_ones(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

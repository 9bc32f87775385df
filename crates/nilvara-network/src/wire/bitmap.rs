//! A set of small integers with a wire encoding.

use borsh::{BorshDeserialize, BorshSerialize};

/// Bit `index % 8` of byte `index / 8` is set for each member.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Bitmap(#[borsh(deserialize_with = "super::decoding::read_list::<16_384, _, _>")] Vec<u8>);

impl Bitmap {
    /// Returns whether `index` is new.
    pub fn insert(&mut self, index: usize) -> bool {
        let is_new = !self.contains(index);
        if self.0.len() <= index / 8 {
            self.0.resize(index / 8 + 1, 0);
        }
        self.0[index / 8] |= 1 << (index % 8);
        is_new
    }

    /// Returns whether `index` was a member.
    pub fn remove(&mut self, index: usize) -> bool {
        let is_member = self.contains(index);
        if is_member {
            self.0[index / 8] &= !(1 << (index % 8));
        }
        is_member
    }

    pub fn list_members(&self) -> impl Iterator<Item = usize> {
        (0..8 * self.0.len()).filter(|&index| self.contains(index))
    }

    pub fn contains(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    pub fn count_ones(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

impl FromIterator<usize> for Bitmap {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut bitmap = Self::default();
        for index in indexes {
            bitmap.insert(index);
        }
        bitmap
    }
}

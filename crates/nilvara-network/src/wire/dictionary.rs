//! Replaces a value that a link has carried before by a two-byte index. The link is ordered and loses nothing.

use std::{hash::Hash, io};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;

/// The bit of an encoded index that says that the value follows.
const DEFINITION_FLAG: u16 = 0x8000;

#[derive(Clone, Debug)]
pub struct Reference<T> {
    index: u16,
    /// The value that `index` stands for from now on.
    definition: Option<T>,
}

impl<T> Reference<T> {
    /// Returns whether this stands for the same value as the `previous` reference of its link.
    pub fn repeats(&self, previous: &Self) -> bool {
        self.index == previous.index && self.definition.is_none()
    }
}

impl<T: BorshSerialize> BorshSerialize for Reference<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.definition {
            Some(value) => (self.index | DEFINITION_FLAG, value).serialize(writer),
            None => self.index.serialize(writer),
        }
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Reference<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bits = u16::deserialize_reader(reader)?;
        let definition = (bits & DEFINITION_FLAG != 0).then(|| T::deserialize_reader(reader)).transpose()?;
        Ok(Self { index: bits & !DEFINITION_FLAG, definition })
    }
}

/// Both directions of one link. Each holds the last `CAPACITY` definitions.
pub struct Dictionary<T, const CAPACITY: usize> {
    /// The number of definitions that were sent before that of each value.
    sent_positions: HashMap<T, usize>,
    sent_count: usize,
    received_values: Vec<T>,
}

impl<T, const CAPACITY: usize> Default for Dictionary<T, CAPACITY> {
    fn default() -> Self {
        Self { sent_positions: HashMap::default(), sent_count: 0, received_values: Vec::new() }
    }
}

impl<T: Copy + Eq + Hash, const CAPACITY: usize> Dictionary<T, CAPACITY> {
    pub fn encode_value(&mut self, value: T) -> Reference<T> {
        let sent_count = self.sent_count;
        if let Some(position) = self.sent_positions.get(&value).filter(|&position| position + CAPACITY >= sent_count) {
            return Reference { index: (position % CAPACITY) as u16, definition: None };
        }
        if sent_count.is_multiple_of(CAPACITY) {
            self.sent_positions.retain(|_, position| *position + CAPACITY >= sent_count);
        }
        self.sent_positions.insert(value, sent_count);
        self.sent_count += 1;
        Reference { index: (sent_count % CAPACITY) as u16, definition: Some(value) }
    }

    /// Returns `None` if the index is undefined.
    pub fn decode_value(&mut self, reference: &Reference<T>) -> Option<T> {
        let index = usize::from(reference.index);
        if let Some(value) = reference.definition.filter(|_| index < CAPACITY) {
            self.received_values.resize(self.received_values.len().max(index + 1), value);
            self.received_values[index] = value;
        }
        self.received_values.get(index).copied()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn values_survive_the_reuse_of_indexes() {
        let (mut dictionary, mut rng) = (Dictionary::<u64, 8>::default(), StdRng::seed_from_u64(1));
        let mut short_count = 0;
        for _ in 0..1000 {
            let value = rng.random_range(0..12);
            let encoding = nilvara_types::encode(&dictionary.encode_value(value));
            assert_eq!(dictionary.decode_value(&borsh::from_slice(&encoding).unwrap()), Some(value));
            short_count += usize::from(encoding.len() == 2);
        }
        assert!((500..900).contains(&short_count), "{short_count} references have no definition");
    }
}

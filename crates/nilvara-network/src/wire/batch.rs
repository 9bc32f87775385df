//! Gossip items, and the batches that carry them.

use std::{hint::black_box, io};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_config::GossipStrategy;
use nilvara_types::Transaction;

/// The lower half of an item's fingerprint.
pub type ItemId = u64;
/// A random number that names the node at which an item entered the network.
pub type TreeId = u32;

/// Stands for the receiver's own tree. A congested origin hands an item to one peer, which spreads it.
pub const RECEIVER_TREE: TreeId = TreeId::MAX;

pub trait Item: Clone + PartialEq {
    /// How many further retention periods a published item stays while no payload contains it.
    const RENEWAL_COUNT: u8;
    /// Whether the items wait for the send window.
    const IS_BULK: bool;

    /// Returns 128 bits of a cryptographic hash of the item.
    fn compute_fingerprint(&self) -> u128;

    fn compute_item_id(&self) -> ItemId {
        self.compute_fingerprint() as ItemId
    }
    /// Returns a number that differs between most items, if that is cheaper to get than the fingerprint.
    fn get_probe(&self) -> Option<u64> {
        None
    }
    /// Loads what a clone, a drop or the fingerprint reads into the CPU's cache.
    fn prefetch_memory(&self) {}
    /// Returns the item's size in memory.
    fn estimate_bytes(&self) -> usize;
    /// Returns an upper bound on the item's size on the wire.
    fn get_wire_bytes(&self) -> usize;
    fn select_strategy(&self, configured_strategy: GossipStrategy) -> GossipStrategy {
        configured_strategy
    }
    fn write_list<W: io::Write>(items: &[(TreeId, Self)], writer: &mut W) -> io::Result<()>;
    fn read_list<R: io::Read>(reader: &mut R) -> io::Result<Vec<(TreeId, Self)>>;
}

/// Returns the last 16 bytes of `hash`. The first bytes of a vote's hash are not uniform.
pub fn truncate_hash(hash: nilvara_types::Hash) -> u128 {
    u128::from_le_bytes(*hash.0.last_chunk().expect("a hash has 32 bytes"))
}

impl Item for Transaction {
    const RENEWAL_COUNT: u8 = 30;
    const IS_BULK: bool = true;

    fn compute_fingerprint(&self) -> u128 {
        truncate_hash(self.witness_hash())
    }

    fn prefetch_memory(&self) {
        black_box((self.count_clones(), self.witness_hash().0[31], self.encoded_length()));
    }

    fn estimate_bytes(&self) -> usize {
        self.estimate_memory_bytes()
    }

    fn get_wire_bytes(&self) -> usize {
        self.encoded_length()
    }

    fn write_list<W: io::Write>(items: &[(TreeId, Self)], writer: &mut W) -> io::Result<()> {
        write_grouped_list(items, writer)
    }

    fn read_list<R: io::Read>(reader: &mut R) -> io::Result<Vec<(TreeId, Self)>> {
        read_grouped_list(reader)
    }
}

/// States how much bulk data the sender has sent on the link.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub sent_bytes: u64,
    /// The sender's monotonic time, modulo 2^32.
    pub time_ms: u32,
}

/// Answers the newest [`Mark`].
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    pub sent_bytes: u64,
    /// The mark's arrival time minus its `time_ms`, which includes the offset between the two clocks.
    pub delay_ms: i32,
    /// Whether the transactions that are announced to this frame's sender wait long for their download.
    pub is_lagging: bool,
    /// Whether a full link delays its download of a payload. It then wants nothing that it has not requested, except votes and signatures.
    pub is_starved: bool,
}

/// The gossip for one peer in one write.
#[derive(Clone, Debug)]
pub struct Batch<T> {
    pub items: Vec<(TreeId, T)>,
    pub announcements: Vec<(TreeId, ItemId)>,
    pub requests: Vec<ItemId>,
    /// `true` subscribes the sender to the tree, and `false` unsubscribes it.
    pub subscriptions: Vec<(TreeId, bool)>,
    pub mark: Option<Mark>,
}

impl<T> Default for Batch<T> {
    fn default() -> Self {
        Self {
            items: Vec::new(),
            announcements: Vec::new(),
            requests: Vec::new(),
            subscriptions: Vec::new(),
            mark: None,
        }
    }
}

impl<T: Item> Batch<T> {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
            && self.announcements.is_empty()
            && self.requests.is_empty()
            && self.subscriptions.is_empty()
    }

    pub(crate) fn compute_cost(&self) -> usize {
        let item_cost: usize = self.items.iter().map(|(_, item)| 2 + item.estimate_bytes() / 1024).sum();
        item_cost + self.announcements.len() / 4 + self.requests.len() + self.subscriptions.len()
    }
}

impl<T: Item> BorshSerialize for Batch<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        T::write_list(&self.items, writer)?;
        write_grouped_list(&self.announcements, writer)?;
        (&self.requests, &self.subscriptions, self.mark).serialize(writer)
    }
}

impl<T: Item> BorshDeserialize for Batch<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let items = T::read_list(reader)?;
        let announcements = read_grouped_list(reader)?;
        let (requests, subscriptions, mark) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { items, announcements, requests, subscriptions, mark })
    }
}

/// Writes each sequence of values with one tree as its length, the tree id and the values. A length of 0 ends the list.
fn write_grouped_list<T: BorshSerialize, W: io::Write>(values: &[(TreeId, T)], writer: &mut W) -> io::Result<()> {
    for group in values.chunk_by(|first, second| first.0 == second.0).flat_map(|group| group.chunks(u8::MAX.into())) {
        (group.len() as u8, group[0].0).serialize(writer)?;
        group.iter().try_for_each(|(_, value)| value.serialize(writer))?;
    }
    0_u8.serialize(writer)
}

fn read_grouped_list<T: BorshDeserialize, R: io::Read>(reader: &mut R) -> io::Result<Vec<(TreeId, T)>> {
    let mut values = Vec::new();
    while let length @ 1.. = u8::deserialize_reader(reader)? {
        let tree = TreeId::deserialize_reader(reader)?;
        for _ in 0..length {
            values.push((tree, T::deserialize_reader(reader)?));
        }
    }
    Ok(values)
}

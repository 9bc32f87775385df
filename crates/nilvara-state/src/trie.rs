//! The binary trie over the positions of records.

use std::ops::RangeInclusive;

/// From the highest bit: 64 bits of the BLAKE3 hash of a key's group, its 32-bit member, and 32 zero bits.
pub type Position = u128;

pub(crate) const MAX_DEPTH: u8 = 96;

/// The positions whose first `depth` bits are those of `start`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Node {
    pub(crate) start: Position,
    pub(crate) depth: u8,
}

impl Node {
    pub const ROOT: Self = Self { start: 0, depth: 0 };

    /// Returns the node at `depth` that contains `position`.
    pub fn from_position(position: Position, depth: u8) -> Self {
        Self { start: position & !(Position::MAX >> depth), depth }
    }

    pub(crate) fn get_last(self) -> Position {
        self.start | Position::MAX >> self.depth
    }

    pub fn get_positions(self) -> RangeInclusive<Position> {
        self.start..=self.get_last()
    }

    pub(crate) fn list_children(self) -> [Self; 2] {
        [self.start, self.get_last()].map(|position| Self::from_position(position, self.depth + 1))
    }

    /// Returns the nodes with `depths` that cover all positions in ascending order, or `None` if there are no such nodes.
    pub(crate) fn tile_positions(depths: impl Iterator<Item = u8>) -> Option<Vec<Self>> {
        let mut next_start = Some(0);
        let create_node = |depth| {
            let start = next_start.filter(|_| depth <= MAX_DEPTH)?;
            let node = Some(Self::from_position(start, depth)).filter(|node| node.start == start)?;
            next_start = node.get_last().checked_add(1);
            Some(node)
        };
        depths.map(create_node).collect::<Option<Vec<_>>>().filter(|_| next_start.is_none())
    }

    /// Divides `items`, which lie in this node by ascending position, between its children.
    pub(crate) fn split_items<T>(self, items: &[T], get_position: impl Fn(&T) -> Position) -> [&[T]; 2] {
        let middle = self.list_children()[1].start;
        items.split_at(items.partition_point(|item| get_position(item) < middle)).into()
    }
}

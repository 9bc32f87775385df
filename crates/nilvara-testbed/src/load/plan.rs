//! What a workload yields: unsigned transactions with their send times and nodes.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use nilvara_types::{Genesis, NetworkId, Transaction, Transfer};
use serde::Serialize;

use super::LoadOptions;
use crate::{AccountSet, DevnetAccount};

/// A sender uses one lane for each node of its broker.
pub(super) const MAX_BROKER_NODE_COUNT: usize = 3;
/// Regions are equal ranges of node indexes, as with `devnet --regions` and `--hosts`.
const REGION_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Kind {
    Normal,
    /// Repeats the signed bytes of an earlier plan.
    RetrySame,
    ConflictPair,
    Overdraft,
    /// Sent by [`super::account_workload`], outside the schedule and its statistics.
    AccountOperation,
    /// Found in a block, but not sent by this run.
    Foreign,
}

#[derive(Clone, Debug)]
pub(super) struct Plan {
    /// An index into the accounts of the devnet.
    pub sender_offset: usize,
    /// `None` for a batch with random payment ids.
    pub slot: Option<Slot>,
    /// All settle, or none does.
    pub transfers: Vec<Transfer>,
    pub delivery: Delivery,
    /// Shared with the plan's retry.
    pub signed: Arc<OnceLock<Transaction>>,
}

impl Plan {
    pub fn new(sender_offset: usize, slot: Option<Slot>, transfers: Vec<Transfer>, delivery: Delivery) -> Self {
        Self { sender_offset, slot, transfers, delivery, signed: Arc::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Slot {
    /// From [`Environment::first_lane`].
    pub lane_offset: u8,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Delivery {
    pub kind: Kind,
    /// The scheduled submission, since the start of the run.
    pub send_time: Duration,
    pub sender_nodes: NodeGroup,
    /// The nodes of the first transfer's recipient.
    pub recipient_nodes: NodeGroup,
    /// For the last payment of a chain, the send time of the first.
    pub chain_start_time: Option<Duration>,
}

/// The nodes of one broker in the order of failover, and the one that a client currently prefers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct NodeGroup {
    indexes: [u16; MAX_BROKER_NODE_COUNT],
    size: u8,
    pub preferred_offset: u8,
}

impl NodeGroup {
    /// `node_indexes` has 1 to [`MAX_BROKER_NODE_COUNT`] elements.
    pub fn new(node_indexes: impl IntoIterator<Item = usize>) -> Self {
        let mut group = Self { indexes: Default::default(), size: 0, preferred_offset: 0 };
        for index in node_indexes {
            group.indexes[usize::from(group.size)] = index.try_into().expect("a devnet has fewer than 65,536 nodes");
            group.size += 1;
        }
        group
    }

    /// Returns the group with its preference moved by `step_count` nodes.
    pub fn rotate_preference(self, step_count: u64) -> Self {
        let preferred_offset = (self.preferred_offset + (step_count % u64::from(self.size)) as u8) % self.size;
        Self { preferred_offset, ..self }
    }

    /// Returns a group half of the network away, which an even partition separates from this one.
    pub fn get_opposite_group(self, node_count: usize) -> Self {
        Self::new(self.list_nodes().map(|index| (index + node_count / 2) % node_count))
    }

    /// Returns the broker's nodes, starting with the preferred one.
    pub fn list_nodes(self) -> impl Iterator<Item = usize> {
        let get_index = move |step| self.indexes[usize::from((self.preferred_offset + step) % self.size)].into();
        (0..self.size).map(get_index)
    }

    /// Returns all nodes in the order of failover: the broker's own, then other brokers'.
    pub fn list_candidates(self, node_count: usize) -> impl Iterator<Item = usize> {
        self.list_nodes().chain((1..node_count).map(move |offset| (usize::from(self.indexes[0]) + offset) % node_count))
    }
}

/// The inputs that all kinds of workload share.
pub(super) struct Environment {
    pub options: LoadOptions,
    pub genesis: Genesis,
    pub network_id: NetworkId,
    /// This and the next field are as a node last reported them.
    pub operation_fee: parking_lot::RwLock<u64>,
    pub plain_fee: parking_lot::RwLock<u64>,
    pub account_set: AccountSet,
    /// The number of honest nodes.
    pub node_count: usize,
    /// The first of [`MAX_BROKER_NODE_COUNT`] unused lanes.
    pub first_lane: u16,
    /// The distinct broker indexes, ascending.
    broker_indexes: Vec<u32>,
    /// The node indexes, in an order in which neighbors lie in different regions.
    interleaved_indexes: Vec<usize>,
}

impl Environment {
    pub fn new(
        options: LoadOptions,
        genesis: Genesis,
        account_set: AccountSet,
        node_count: usize,
        first_lane: u16,
    ) -> Self {
        let mut broker_indexes: Vec<_> = account_set.accounts.iter().map(|account| account.broker_index).collect();
        broker_indexes.sort_unstable();
        broker_indexes.dedup();
        let mut interleaved_indexes = Vec::from_iter(0..node_count);
        interleaved_indexes.sort_by_key(|index| index * REGION_COUNT % node_count / REGION_COUNT);
        Self {
            options,
            network_id: genesis.compute_network_id(),
            operation_fee: genesis.operation_fee.into(),
            plain_fee: genesis.operation_fee.into(),
            genesis,
            account_set,
            node_count,
            first_lane,
            broker_indexes,
            interleaved_indexes,
        }
    }

    /// Returns the maximum fee that a batch with `unit_count` fee units signs.
    pub fn compute_max_fee(&self, unit_count: u64) -> u64 {
        self.operation_fee.read().saturating_mul(self.options.max_fee_factor * unit_count)
    }

    /// Every three brokers have eight nodes. In a smaller network, brokers share nodes. Half of a broker's accounts list
    /// its nodes in reverse, so that a failed node's clients divide between the other two.
    pub fn get_node_group(&self, account: &DevnetAccount) -> NodeGroup {
        let broker_count = self.broker_indexes.len();
        let rank = self.broker_indexes.partition_point(|&index| index < account.broker_index);
        let get_first_index = |rank| rank * self.node_count.max(broker_count * 8 / 3) / broker_count;
        let size = (get_first_index(rank + 1) - get_first_index(rank)).min(MAX_BROKER_NODE_COUNT).min(self.node_count);
        let is_reversed = account.address.0[0] % 2 == 1;
        let positions = (0..size).map(|step| get_first_index(rank) + if is_reversed { size - 1 - step } else { step });
        NodeGroup::new(positions.map(|position| self.interleaved_indexes[position % self.node_count]))
            .rotate_preference(account.index)
    }

    /// Returns whether a transaction of `kind` consumes a sequence number. The two of a conflict pair compete for one.
    pub fn needs_slot(&self, kind: Kind) -> bool {
        self.options.is_plain || kind == Kind::ConflictPair
    }
}

#[cfg(test)]
pub(super) mod tests {
    use nilvara_types::Profile;

    use super::*;

    pub(in crate::load) fn create_environment(options: LoadOptions, node_count: usize) -> Arc<Environment> {
        let accounts = AccountSet::generate(0, 600).unwrap();
        let genesis = Genesis::new("test", 0, Profile::Fast.to_parameters(), &accounts.currencies, Vec::new(), &[]);
        Arc::new(Environment::new(options, genesis, accounts, node_count, 300))
    }

    #[test]
    fn brokers_own_all_800_nodes_without_sharing() {
        let environment = create_environment(LoadOptions::new("", 1.0, Duration::ZERO), 800);
        let groups = environment.account_set.accounts[..300].iter().map(|account| environment.get_node_group(account));
        let mut indexes: Vec<_> = groups.flat_map(NodeGroup::list_nodes).collect();
        indexes.sort_unstable();
        assert!(indexes.into_iter().eq(0..800));
    }

    #[test]
    fn nodes_of_a_broker_lie_in_different_regions() {
        for node_count in [4, 8, 32, 800] {
            let environment = create_environment(LoadOptions::new("", 1.0, Duration::ZERO), node_count);
            for account in &environment.account_set.accounts {
                let group = environment.get_node_group(account);
                let regions = group.list_nodes().map(|index| index * REGION_COUNT / node_count);
                assert_eq!(std::collections::BTreeSet::from_iter(regions).len(), usize::from(group.size), "{group:?}");
            }
        }
    }
}

//! The addresses of other nodes.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use rand::{rngs::StdRng, seq::IteratorRandom};

use crate::{
    address_scope::{AddressScope, is_valid_address},
    interface::NodeKey,
};

const MAX_ADDRESSES: usize = 4096;
/// The number of addresses in one frame.
const SAMPLE_SIZE: usize = 64;

#[derive(Default)]
pub struct AddressRecord {
    pub scope: AddressScope,
    /// The key of the node that last answered at this address.
    pub node_key: Option<NodeKey>,
    /// Whether the address is configured or has answered a dial. Addresses from peers never evict such an address.
    pub is_confirmed: bool,
    /// Whether the address is a bootstrap address, or an IP address of one.
    pub is_bootstrap: bool,
    /// When the address became unreachable.
    pub failure_time: Option<Duration>,
    pub next_dial_time: Duration,
    pub refusal_count: u32,
    /// Until then, only a node that lacks peers dials the address.
    pub refusal_end_time: Duration,
}

#[derive(Default)]
pub struct AddressBook {
    pub records: BTreeMap<String, AddressRecord>,
}

impl AddressBook {
    /// Ignores an address that is invalid or outside `scope`. A full book evicts a random address that is unconfirmed
    /// or unreachable.
    pub fn add_address(&mut self, rng: &mut StdRng, address: String, scope: AddressScope) {
        let is_outside_scope = address.parse::<SocketAddr>().is_ok_and(|address| !scope.contains_ip(address.ip()));
        if self.records.contains_key(&address) || is_outside_scope || !is_valid_address(&address) {
            return;
        }
        if self.records.len() >= MAX_ADDRESSES {
            let evicted = self.choose_address(rng, |_, record| !record.is_confirmed);
            let evicted = evicted.or_else(|| self.choose_address(rng, |_, record| record.failure_time.is_some()));
            let Some(evicted) = evicted else { return };
            self.records.remove(&evicted);
        }
        self.records.insert(address, AddressRecord { scope, ..AddressRecord::default() });
    }

    pub fn choose_address(
        &self,
        rng: &mut StdRng,
        is_eligible: impl Fn(&str, &AddressRecord) -> bool,
    ) -> Option<String> {
        let eligible = self.records.iter().filter(|(address, record)| is_eligible(address, record));
        eligible.choose(rng).map(|(address, _)| address.clone())
    }

    /// A local `recipient` gets no unconfirmed host name from a public peer, because it would give the name any scope.
    pub fn sample_addresses(&self, rng: &mut StdRng, recipient: IpAddr) -> Vec<String> {
        let is_public = AddressScope::Public.contains_ip(recipient);
        let eligible = self.records.iter().filter(|(address, record)| {
            record.failure_time.is_none()
                && (is_public
                    || record.scope == AddressScope::Any
                    || record.is_confirmed
                    || address.parse::<SocketAddr>().is_ok())
        });
        eligible.sample(rng, SAMPLE_SIZE).into_iter().map(|(address, _)| address.clone()).collect()
    }
}

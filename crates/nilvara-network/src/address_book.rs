//! The addresses of other nodes.

use std::{collections::BTreeMap, net::IpAddr, time::Duration};

use rand::{rngs::StdRng, seq::IteratorRandom};

use crate::{MAX_ADDRESS_BYTES, context::NodeKey};

const MAX_ADDRESSES: usize = 4096;
/// The number of addresses in one frame.
const SAMPLE_SIZE: usize = 64;

/// Returns whether `address` is `host:port` with a host name or a unicast IP address that is not link-local.
pub fn is_valid_address(address: &str) -> bool {
    let Some((host, port)) = address.rsplit_once(':') else { return false };
    let is_valid_host = match address.parse::<std::net::SocketAddr>().map(|address| address.ip().to_canonical()) {
        Ok(ip) if ip.is_unspecified() || ip.is_multicast() => false,
        Ok(IpAddr::V4(ip)) => !ip.is_link_local(),
        Ok(IpAddr::V6(ip)) => !ip.is_unicast_link_local(),
        Err(_) => !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte)),
    };
    is_valid_host && address.len() <= MAX_ADDRESS_BYTES && port.parse::<u16>().is_ok_and(|port| port > 0)
}

#[derive(Default)]
pub struct AddressRecord {
    /// The key of the node that last answered at this address.
    pub node_key: Option<NodeKey>,
    /// Whether the address is configured or has answered a dial. Addresses from peers never evict such an address.
    pub is_confirmed: bool,
    /// When the address became unreachable.
    pub failure_time: Option<Duration>,
    pub next_dial_time: Duration,
}

#[derive(Default)]
pub struct AddressBook {
    pub records: BTreeMap<String, AddressRecord>,
}

impl AddressBook {
    /// Ignores an invalid address. A full book evicts a random address that is unconfirmed or unreachable.
    pub fn add_address(&mut self, rng: &mut StdRng, address: String) {
        if self.records.contains_key(&address) || !is_valid_address(&address) {
            return;
        }
        if self.records.len() >= MAX_ADDRESSES {
            let evicted = self.choose_address(rng, |_, record| !record.is_confirmed);
            let evicted = evicted.or_else(|| self.choose_address(rng, |_, record| record.failure_time.is_some()));
            let Some(evicted) = evicted else { return };
            self.records.remove(&evicted);
        }
        self.records.insert(address, AddressRecord::default());
    }

    pub fn choose_address(
        &self,
        rng: &mut StdRng,
        is_eligible: impl Fn(&str, &AddressRecord) -> bool,
    ) -> Option<String> {
        let eligible = self.records.iter().filter(|(address, record)| is_eligible(address, record));
        eligible.choose(rng).map(|(address, _)| address.clone())
    }

    pub fn sample_addresses(&self, rng: &mut StdRng) -> Vec<String> {
        let reachable = self.records.iter().filter(|(_, record)| record.failure_time.is_none());
        reachable.sample(rng, SAMPLE_SIZE).into_iter().map(|(address, _)| address.clone()).collect()
    }
}

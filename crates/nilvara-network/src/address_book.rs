//! The addresses of other nodes.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use rand::{rngs::StdRng, seq::IteratorRandom};

use crate::context::NodeKey;

/// The limit on the length of a `host:port` address.
const MAX_ADDRESS_BYTES: usize = 260;
const MAX_ADDRESSES: usize = 4096;
/// The number of addresses in one frame.
const SAMPLE_SIZE: usize = 64;

/// Returns whether `address` is `host:port` with a host name or a unicast IP address that is not link-local.
pub fn is_valid_address(address: &str) -> bool {
    let Some((host, port)) = address.rsplit_once(':') else { return false };
    let is_valid_host = match address.parse::<SocketAddr>().map(|address| address.ip().to_canonical()) {
        Ok(ip) if ip.is_unspecified() || ip.is_multicast() => false,
        Ok(IpAddr::V4(ip)) => !ip.is_link_local(),
        Ok(IpAddr::V6(ip)) => !ip.is_unicast_link_local(),
        Err(_) => !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte)),
    };
    is_valid_host && address.len() <= MAX_ADDRESS_BYTES && port.parse::<u16>().is_ok_and(|port| port > 0)
}

/// The IP addresses to which a dial may lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AddressScope {
    /// For an address from a peer that has a public IP address.
    Public,
    /// For a configured address, or one from a peer on this host or in a private network.
    #[default]
    Any,
}

impl AddressScope {
    /// Returns the scope of the addresses that the peer at `ip` names.
    pub fn from_peer(ip: IpAddr) -> Self {
        if Self::Public.contains_ip(ip) { Self::Public } else { Self::Any }
    }

    pub fn contains_ip(self, ip: IpAddr) -> bool {
        self == Self::Any
            || match ip.to_canonical() {
                IpAddr::V4(ip) => {
                    // "This network", carrier-grade NAT, Azure's platform address, protocol assignments, benchmarking,
                    // multicast and class E. Cloud metadata services lie in several of them.
                    let is_reserved = matches!(
                        ip.octets(),
                        [0, ..]
                            | [100, 64..128, ..]
                            | [168, 63, 129, 16]
                            | [192, 0, 0, _]
                            | [198, 18..20, ..]
                            | [224..=255, ..]
                    );
                    !(is_reserved || ip.is_loopback() || ip.is_private() || ip.is_link_local())
                }
                // Global unicast is 2000::/3.
                IpAddr::V6(ip) => ip.segments()[0] >> 13 == 1,
            }
    }
}

#[derive(Default)]
pub struct AddressRecord {
    pub scope: AddressScope,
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

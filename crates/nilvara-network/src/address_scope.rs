//! Which addresses are valid, and to which IP addresses a dial may lead.

use std::net::{IpAddr, SocketAddr};

/// The limit on the length of a `host:port` address.
const MAX_ADDRESS_BYTES: usize = 260;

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

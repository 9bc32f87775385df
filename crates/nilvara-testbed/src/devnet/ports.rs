//! The addresses of a devnet's nodes.
//!
//! A local node owns three consecutive loopback ports: proxy, peer and HTTP. The devnet listens on the first for its
//! whole life, which reserves all three against other devnets, also while the node is down. The ports lie below the
//! ephemeral range, so no outgoing connection takes one.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::{Context, Result};

use super::DevnetOptions;
use crate::{Manifest, proxy::Route};

const FIRST_PORT: u16 = 12_000;
/// Some Linux virtual machines start the ephemeral range here, instead of at 32,768.
const END_PORT: u16 = 16_384;
const PORTS_PER_NODE: u16 = 3;
const SLOT_COUNT: u16 = (END_PORT - FIRST_PORT) / PORTS_PER_NODE;

pub(super) struct NodeAddresses {
    pub advertised: String,
    pub peer_listener: SocketAddr,
    pub api_listener: SocketAddr,
    pub api_url: String,
}

impl NodeAddresses {
    fn new(host: &str, advertised_port: u16, interface: Ipv4Addr, peer_port: u16) -> Self {
        Self {
            advertised: format!("{host}:{advertised_port}"),
            peer_listener: (interface, peer_port).into(),
            api_listener: (interface, peer_port + 1).into(),
            api_url: format!("http://{host}:{}", peer_port + 1),
        }
    }
}

/// Returns the addresses of all nodes, and the listeners that reserve the loopback ports. Reuses the ports of
/// `previous` where they are free.
pub(super) fn assign_addresses(
    options: &DevnetOptions,
    previous: Option<&Manifest>,
) -> Result<(Vec<NodeAddresses>, Vec<Route>)> {
    if !options.hosts.is_empty() {
        let addresses = (0..options.node_count).map(|index| {
            let port = options.base_port + 2 * index as u16;
            NodeAddresses::new(options.get_host(index), port, Ipv4Addr::UNSPECIFIED, port)
        });
        let addresses: Vec<_> = addresses.collect();
        // Otherwise the readiness check would accept the answer of whichever process holds the port.
        for address in
            addresses[options.list_local_nodes()].iter().flat_map(|node| [node.peer_listener, node.api_listener])
        {
            TcpListener::bind(address)
                .and_then(|_| UdpSocket::bind(address))
                .with_context(|| format!("cannot listen on {address}; free it or change --base-port"))?;
        }
        return Ok((addresses, Vec::new()));
    }
    let first_slot = rand::random_range(0..SLOT_COUNT);
    let mut candidate_slots = (0..SLOT_COUNT).map(|offset| (first_slot + offset) % SLOT_COUNT);
    let assign_node = |index| {
        let mut slots = find_previous_slot(previous, index).into_iter().chain(&mut candidate_slots);
        let route = slots.find_map(reserve_slot).with_context(|| format!("no free loopback ports for node {index}"))?;
        let peer_port = route.node_address.port();
        let advertised_port = if options.has_proxy() { peer_port - 1 } else { peer_port };
        Ok((NodeAddresses::new("127.0.0.1", advertised_port, Ipv4Addr::LOCALHOST, peer_port), route))
    };
    (0..options.node_count).map(assign_node).collect()
}

fn find_previous_slot(previous: Option<&Manifest>, index: usize) -> Option<u16> {
    let address: SocketAddr = previous?.nodes.get(index)?.peer_address.parse().ok()?;
    Some(address.port().checked_sub(FIRST_PORT)? / PORTS_PER_NODE).filter(|&slot| slot < SLOT_COUNT)
}

fn reserve_slot(slot: u16) -> Option<Route> {
    let get_address = |offset| SocketAddr::from((Ipv4Addr::LOCALHOST, FIRST_PORT + slot * PORTS_PER_NODE + offset));
    let socket = UdpSocket::bind(get_address(0)).ok()?;
    UdpSocket::bind(get_address(1)).and_then(|_| TcpListener::bind(get_address(2))).ok()?;
    Some(Route { socket, node_address: get_address(1) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deployment_refuses_a_port_in_use() {
        let (_, routes) = assign_addresses(&DevnetOptions::new("", 1), None).unwrap();
        let (hosts, base_port) = (vec!["localhost".into()], routes[0].socket.local_addr().unwrap().port());
        let options = DevnetOptions { hosts, host_index: Some(0), base_port, ..DevnetOptions::new("", 1) };
        assert!(assign_addresses(&options, None).is_err_and(|error| error.to_string().contains("--base-port")));
    }

    #[test]
    fn slot_stays_reserved_while_its_node_is_down() {
        let (addresses, _routes) = assign_addresses(&DevnetOptions::new("", 1), None).unwrap();
        assert!(reserve_slot((addresses[0].api_listener.port() - FIRST_PORT) / PORTS_PER_NODE).is_none());
        assert!(TcpListener::bind(addresses[0].api_listener).is_ok());
    }
}

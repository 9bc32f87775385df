//! Expands the host names among the bootstrap addresses into IP addresses.
//!
//! The address book takes an address for one node, and does not dial it again while that node is connected, or if it is
//! this node. A name can stand for several nodes, and for others later.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    thread,
    time::Duration,
};

use crossbeam_channel::Receiver;

use crate::AddressScope;

const LOOKUP_INTERVAL: Duration = Duration::from_secs(10);

pub struct BootstrapResolver(Receiver<Vec<SocketAddr>>);

impl BootstrapResolver {
    /// Starts a thread that looks the names up, and that ends at its next result after the resolver is dropped.
    pub fn start(bootstrap_addresses: &[String]) -> io::Result<Self> {
        let names = Vec::from_iter(
            bootstrap_addresses.iter().filter(|address| address.parse::<SocketAddr>().is_err()).cloned(),
        );
        let (sender, receiver) = crossbeam_channel::bounded(names.len());
        if !names.is_empty() {
            let resolve_name = |name: &String| name.to_socket_addrs().map(Vec::from_iter).unwrap_or_default();
            thread::Builder::new().name("bootstrap-names".into()).spawn(move || {
                while names.iter().all(|name| sender.send(resolve_name(name)).is_ok()) {
                    thread::sleep(LOOKUP_INTERVAL);
                }
            })?;
        }
        Ok(Self(receiver))
    }

    /// Returns the addresses that were found since the last call.
    pub fn take_addresses(&self) -> Vec<(String, AddressScope)> {
        self.0.try_iter().flatten().map(|address| (address.to_string(), AddressScope::Any)).collect()
    }
}

//! Relays UDP datagrams through the sender's uplink, the path and the receiver's downlink.
//!
//! Each node has one proxy socket. It receives the datagrams for that node and sends those from it, so peers see the
//! node's advertised address in both directions, and the relay keeps no state per connection.

use std::{
    collections::{BTreeMap, HashMap},
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use parking_lot::RwLock;
use rustix::net::sockopt::set_socket_recv_buffer_size;
use tokio::{
    net::UdpSocket,
    sync::watch,
    time::{Instant, timeout_at},
};

use super::{Conditions, DOWNLINK, Direction, UPLINK};

const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// The limit on the bytes in flight to one node.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_ENDPOINT_COUNT: usize = 8_192;
/// Of an endpoint outside the devnet, such as the source port of one probe of a bootstrap address.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

struct Endpoint {
    /// `None` for a node that is not part of the devnet.
    node_index: Option<usize>,
    node_address: SocketAddr,
    socket: UdpSocket,
}

struct Datagram {
    source: Arc<Endpoint>,
    bytes: Vec<u8>,
    has_entered_downlink: bool,
}

pub(super) struct DatagramRelay {
    conditions: watch::Receiver<Conditions>,
    /// By the address at which the node itself listens, and from which it sends.
    endpoints: RwLock<HashMap<SocketAddr, Arc<Endpoint>>>,
}

impl DatagramRelay {
    /// `routes` yields the proxy socket and the own address of each node, by node index.
    pub fn start(
        conditions: watch::Receiver<Conditions>,
        routes: impl IntoIterator<Item = (std::net::UdpSocket, SocketAddr)>,
    ) -> Result<()> {
        let relay = Arc::new(Self { conditions, endpoints: RwLock::default() });
        let mut endpoints = relay.endpoints.write();
        for (index, (socket, address)) in routes.into_iter().enumerate() {
            endpoints.insert(address, relay.spawn_endpoint(Some(index), address, socket)?);
        }
        Ok(())
    }

    fn spawn_endpoint(
        self: &Arc<Self>,
        node_index: Option<usize>,
        node_address: SocketAddr,
        socket: std::net::UdpSocket,
    ) -> Result<Arc<Endpoint>> {
        socket.set_nonblocking(true)?;
        set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        let endpoint = Arc::new(Endpoint { node_index, node_address, socket: UdpSocket::from_std(socket)? });
        tokio::spawn(self.clone().deliver_datagrams(endpoint.clone()));
        Ok(endpoint)
    }

    /// A node outside the devnet gets a proxy socket with its first datagram.
    fn obtain_endpoint(self: &Arc<Self>, address: SocketAddr) -> Result<Arc<Endpoint>> {
        if let Some(endpoint) = self.endpoints.read().get(&address) {
            return Ok(endpoint.clone());
        }
        let mut endpoints = self.endpoints.write();
        ensure!(endpoints.len() < MAX_ENDPOINT_COUNT, "the proxy has {MAX_ENDPOINT_COUNT} endpoints");
        if let std::collections::hash_map::Entry::Vacant(entry) = endpoints.entry(address) {
            entry.insert(self.spawn_endpoint(None, address, std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?)?);
        }
        Ok(endpoints[&address].clone())
    }

    /// Returns when a datagram that is sent at `now` reaches the downlink, or `None` if it is dropped.
    fn compute_arrival_time(&self, direction: Direction, byte_count: usize, now: Instant) -> Option<Instant> {
        let conditions = self.conditions.borrow();
        let departure_time = conditions.enqueue_datagram(direction.source, UPLINK, byte_count, now)?;
        let delay = conditions.get_delay(direction)?;
        (!rand::random_bool(conditions.state.loss_share)).then_some(departure_time + delay)
    }

    async fn deliver_datagrams(self: Arc<Self>, destination: Arc<Endpoint>) {
        // By due time, and then in the order of reception.
        let (mut queue, mut queued_bytes) = (BTreeMap::<(Instant, u64), Datagram>::new(), 0);
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
        for serial_number in 0.. {
            let reception = destination.socket.recv_from(&mut buffer);
            let received = match queue.first_key_value() {
                Some((&(due_time, _), _)) => timeout_at(due_time, reception).await.ok(),
                None if destination.node_index.is_some() => Some(reception.await),
                None => match timeout_at(Instant::now() + IDLE_TIMEOUT, reception).await {
                    Ok(received) => Some(received),
                    Err(_) => return drop(self.endpoints.write().remove(&destination.node_address)),
                },
            };
            let now = Instant::now();
            if let Some(Ok((byte_count, address))) = received
                && queued_bytes < MAX_QUEUED_BYTES
                && let Ok(source) = self.obtain_endpoint(address)
                && let direction = (Direction { source: source.node_index, destination: destination.node_index })
                && let Some(arrival_time) = self.compute_arrival_time(direction, byte_count, now)
            {
                let datagram = Datagram { source, bytes: buffer[..byte_count].to_vec(), has_entered_downlink: false };
                queue.insert((arrival_time, serial_number), datagram);
                queued_bytes += byte_count;
            }
            while let Some(entry) = queue.first_entry().filter(|entry| entry.key().0 <= now) {
                let ((due_time, serial_number), datagram) = entry.remove_entry();
                let (node_index, byte_count) = (destination.node_index, datagram.bytes.len());
                if datagram.has_entered_downlink {
                    datagram.source.socket.send_to(&datagram.bytes, destination.node_address).await.ok();
                } else if let Some(time) =
                    self.conditions.borrow().enqueue_datagram(node_index, DOWNLINK, byte_count, due_time)
                {
                    queue.insert((time, serial_number), Datagram { has_entered_downlink: true, ..datagram });
                    continue;
                }
                queued_bytes -= byte_count;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;
    use crate::{
        Fault,
        fault::tests::create_partition,
        proxy::{Proxy, Route},
    };

    const SILENCE_DURATION: Duration = Duration::from_millis(500);

    /// Two honest nodes and one attacker, each a plain socket with its advertised address.
    struct Fixture {
        proxy: Proxy,
        nodes: Vec<(SocketAddr, UdpSocket)>,
    }

    impl Fixture {
        async fn start(region_count: Option<usize>, fault: Fault) -> Self {
            let (mut routes, mut nodes) = (Vec::new(), Vec::new());
            for _ in 0..3 {
                let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
                let node_socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
                let node_address = node_socket.local_addr().unwrap();
                nodes.push((socket.local_addr().unwrap(), node_socket));
                routes.push(Route { socket, node_address });
            }
            let proxy = Proxy::start(routes, 2, region_count, tempfile::tempfile().unwrap()).unwrap();
            proxy.apply_fault(&fault).unwrap();
            Self { proxy, nodes }
        }

        async fn send_datagrams(&self, source: usize, destination: usize, count: usize, byte_count: usize) {
            for _ in 0..count {
                self.nodes[source].1.send_to(&vec![7; byte_count], self.nodes[destination].0).await.unwrap();
            }
        }

        /// Returns the node whose advertised address is the source of the next datagram.
        async fn receive_datagram(&self, destination: usize) -> usize {
            let (_, address) = self.nodes[destination].1.recv_from(&mut [0; 2_000]).await.unwrap();
            self.nodes.iter().position(|node| node.0 == address).unwrap()
        }

        async fn count_datagrams(&self, destination: usize) -> usize {
            let mut count = 0;
            while timeout(SILENCE_DURATION, self.receive_datagram(destination)).await.is_ok() {
                count += 1;
            }
            count
        }
    }

    #[tokio::test]
    async fn partition_drops_datagrams_between_sides_until_it_is_healed() {
        let fixture = Fixture::start(None, create_partition("0 1", false)).await;
        for (source, destination) in [(0, 1), (1, 0), (2, 0), (2, 1), (1, 2)] {
            fixture.send_datagrams(source, destination, 1, 10).await;
        }
        for (destination, expected_source) in [(0, 2), (1, 2), (2, 1)] {
            assert_eq!(fixture.receive_datagram(destination).await, expected_source);
        }
        fixture.proxy.apply_fault(&Fault::Heal).unwrap();
        fixture.send_datagrams(0, 1, 1, 10).await;
        assert_eq!((fixture.receive_datagram(1).await, fixture.count_datagrams(1).await), (0, 0));
    }

    #[tokio::test]
    async fn one_way_partition_blocks_one_direction() {
        let fixture = Fixture::start(None, create_partition("0 1", true)).await;
        for (source, destination) in [(0, 1), (1, 0), (2, 1)] {
            fixture.send_datagrams(source, destination, 1, 10).await;
        }
        assert_eq!((fixture.receive_datagram(0).await, fixture.receive_datagram(1).await), (1, 2));
    }

    #[tokio::test]
    async fn delay_adds_to_the_regional_latency() {
        let fixture = Fixture::start(Some(3), Fault::Delay { duration: Duration::from_millis(100) }).await;
        let start_time = Instant::now();
        fixture.send_datagrams(1, 2, 1, 10).await;
        assert_eq!(fixture.receive_datagram(2).await, 1);
        assert!(start_time.elapsed() >= Duration::from_millis(100 + crate::proxy::ROUND_TRIP_MS[1][2] / 2));
    }

    #[tokio::test]
    async fn loss_drops_a_share_of_the_datagrams() {
        let fixture = Fixture::start(None, Fault::Loss { share: 0.5 }).await;
        fixture.send_datagrams(0, 1, 100, 10).await;
        assert_eq!(fixture.receive_datagram(1).await, 0);
        assert!(fixture.count_datagrams(1).await < 85);
    }

    #[tokio::test]
    async fn capped_link_delays_and_drops_in_both_directions() {
        let fault = Fault::Bandwidth { rate: "80kbit".parse().unwrap(), nodes: vec!["0".parse().unwrap()] };
        let fixture = Fixture::start(None, fault).await;
        for (source, destination) in [(0, 1), (1, 0)] {
            let start_time = Instant::now();
            fixture.send_datagrams(source, destination, 60, 1_000).await;
            assert_eq!(fixture.receive_datagram(destination).await, source);
            assert!(start_time.elapsed() >= Duration::from_millis(90));
            assert!(fixture.count_datagrams(destination).await < 50);
        }
    }

    #[tokio::test]
    async fn node_outside_the_devnet_gets_replies() {
        let fixture = Fixture::start(None, Fault::Heal).await;
        let ((advertised_address, node), mut buffer) = (&fixture.nodes[0], [0; 10]);
        let outsider = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        outsider.send_to(b"request", advertised_address).await.unwrap();
        node.send_to(b"reply", node.recv_from(&mut buffer).await.unwrap().1).await.unwrap();
        assert_eq!(outsider.recv_from(&mut buffer).await.unwrap(), (5, *advertised_address));
        assert_eq!(&buffer[..5], b"reply");
    }
}

//! The proxy in front of each devnet node, which applies latency and faults.

mod datagrams;

use std::{
    fs::File,
    io::Write,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use datagrams::DatagramRelay;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Runtime,
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    Fault, NetworkState,
    bandwidth::Link,
    fault::{CONTROL_TIMEOUT, FaultEvent},
    system::{count_cores, get_unix_time},
};

const UPLINK: usize = 0;
const DOWNLINK: usize = 1;
const MAX_CONTROL_REQUEST_BYTES: u64 = 1 << 20;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) const MAX_REGION_COUNT: usize = 6;
/// Modelled on London, Warsaw, New York, Singapore, San Francisco and Tokyo.
const ROUND_TRIP_MS: [[u64; MAX_REGION_COUNT]; MAX_REGION_COUNT] = [
    [2, 30, 76, 170, 140, 230],
    [30, 2, 104, 180, 166, 250],
    [76, 104, 2, 250, 70, 170],
    [170, 180, 250, 2, 180, 72],
    [140, 166, 70, 180, 2, 108],
    [230, 250, 170, 72, 108, 2],
];

/// The socket at a node's advertised address, and the address at which the node itself listens.
pub(crate) struct Route {
    pub socket: std::net::UdpSocket,
    pub node_address: SocketAddr,
}

/// One direction of a connection. `None` is a node that is not part of the devnet.
#[derive(Clone, Copy)]
struct Direction {
    source: Option<usize>,
    destination: Option<usize>,
}

struct Conditions {
    state: NetworkState,
    /// By node index.
    side_indexes: Vec<Option<usize>>,
    region_count: Option<usize>,
    /// The uplink and the downlink of each capped node, by node index.
    links: Vec<Option<[Link; 2]>>,
}

impl Conditions {
    fn get_link(&self, node_index: Option<usize>, link_index: usize) -> Option<&Link> {
        Some(&self.links.get(node_index?)?.as_ref()?[link_index])
    }

    /// Returns when a datagram leaves the node's uplink or downlink, or `None` if that link's queue is full.
    fn enqueue_datagram(
        &self,
        node_index: Option<usize>,
        link_index: usize,
        byte_count: usize,
        now: Instant,
    ) -> Option<Instant> {
        self.get_link(node_index, link_index).map_or(Some(now), |link| link.enqueue_datagram(byte_count, now))
    }

    /// Returns `None` if the direction is blocked.
    fn get_delay(&self, direction: Direction) -> Option<Duration> {
        let mut delay_ms = self.state.delay_ms;
        if let (Some(source), Some(destination)) = (direction.source, direction.destination) {
            if let (Some(from), Some(to)) = (self.side_indexes[source], self.side_indexes[destination])
                && (from < to || (from > to && !self.state.one_way))
            {
                return None;
            }
            if let Some(region_count) = self.region_count {
                let get_region = |index| index * region_count / self.side_indexes.len();
                delay_ms += ROUND_TRIP_MS[get_region(source)][get_region(destination)] / 2;
            }
        }
        Some(Duration::from_millis(delay_ms))
    }
}

struct Shared {
    conditions: watch::Sender<Conditions>,
    node_count: usize,
    honest_count: usize,
    /// Its lock also serializes faults.
    fault_log: Mutex<File>,
}

impl Shared {
    fn apply_fault(&self, fault: &Fault) -> Result<NetworkState> {
        let mut fault_log = self.fault_log.lock();
        let state = self.conditions.borrow().state.apply_fault(fault, self.node_count, self.honest_count)?;
        self.conditions.send_modify(|conditions| {
            for (index, side_index) in conditions.side_indexes.iter_mut().enumerate() {
                *side_index = state.sides.iter().position(|side| side.contains(&index));
            }
            let create_links = |rate| [(); 2].map(|()| Link::new(rate, Instant::now()));
            conditions.links = state.bits_per_second.iter().map(|cap| cap.map(create_links)).collect();
            conditions.state = state.clone();
        });
        let event = FaultEvent { time_us: get_unix_time().as_micros() as u64, state };
        fault_log.write_all((serde_json::to_string(&event)? + "\n").as_bytes())?;
        Ok(event.state)
    }
}

/// Runs on its own threads, so a caller that blocks does not stall the devnet. Dropping it closes all connections.
pub(crate) struct Proxy {
    shared: Arc<Shared>,
    pub control_address: SocketAddr,
    runtime: Option<Runtime>,
}

impl Proxy {
    /// `routes` is indexed by node.
    pub fn start(
        routes: Vec<Route>,
        honest_count: usize,
        region_count: Option<usize>,
        fault_log: File,
    ) -> Result<Self> {
        let thread_count = routes.len().div_ceil(8).min(count_cores());
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
        let side_indexes = vec![None; routes.len()];
        let conditions = watch::Sender::new(Conditions {
            state: NetworkState::default(),
            side_indexes,
            region_count,
            links: Vec::new(),
        });
        let shared =
            Arc::new(Shared { conditions, node_count: routes.len(), honest_count, fault_log: Mutex::new(fault_log) });

        let guard = runtime.enter();
        let datagram_routes: Vec<_> = routes.into_iter().map(|route| (route.socket, route.node_address)).collect();
        DatagramRelay::start(shared.conditions.subscribe(), datagram_routes)?;
        let control_listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let (control_address, control_shared) = (control_listener.local_addr()?, shared.clone());
        spawn_acceptor(control_listener, move |stream| answer_control_request(control_shared.clone(), stream))?;
        drop(guard);
        Ok(Self { shared, control_address, runtime: Some(runtime) })
    }

    pub fn apply_fault(&self, fault: &Fault) -> Result<NetworkState> {
        self.shared.apply_fault(fault)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        // Waits until the listeners are closed. A runtime refuses to do that on a thread of another runtime.
        let runtime = self.runtime.take();
        std::thread::scope(|scope| drop(scope.spawn(|| drop(runtime))));
    }
}

/// Handles each connection in a task of its own. An error closes only that connection.
fn spawn_acceptor<F: Future<Output = Result<()>> + Send + 'static>(
    listener: std::net::TcpListener,
    handle_connection: impl Fn(TcpStream) -> F + Send + 'static,
) -> Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => drop(tokio::spawn(handle_connection(stream))),
                Err(error) => {
                    eprintln!("warning: the proxy cannot accept a connection: {error}");
                    sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            }
        }
    });
    Ok(())
}

async fn answer_control_request(shared: Arc<Shared>, mut stream: TcpStream) -> Result<()> {
    let mut request = Vec::new();
    timeout(CONTROL_TIMEOUT, (&mut stream).take(MAX_CONTROL_REQUEST_BYTES).read_to_end(&mut request)).await??;
    let response = shared.apply_fault(&serde_json::from_slice(&request)?).map_err(|error| format!("{error:#}"));
    Ok(stream.write_all(&serde_json::to_vec(&response)?).await?)
}

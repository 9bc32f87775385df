//! The TCP proxy in front of each devnet node, which applies latency and faults.
//!
//! The proxy never drops bytes from a connection. A partition holds them, as TCP retransmission would, until it is
//! healed; the nodes find out through their own timeouts. New connections across a partition are closed at once.

use std::{
    collections::HashMap,
    fs::File,
    io::Write,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use nilvara_network::{MAX_PREAMBLE_BYTES, parse_preamble};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    runtime::Runtime,
    sync::{Semaphore, mpsc, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    Fault, NetworkState,
    fault::{CONTROL_TIMEOUT, FaultEvent},
    system::{count_cores, get_unix_time},
};

const READ_BUFFER_BYTES: usize = 32 << 10;
/// The limit on the bytes held in one direction of one connection. Beyond it, TCP flow control stops the sender.
const MAX_QUEUED_BYTES: usize = 16 << 20;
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

/// The listener at a node's advertised address, and the address at which the node itself listens.
pub(crate) struct Route {
    pub listener: std::net::TcpListener,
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
}

impl Conditions {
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
    /// By advertised address.
    node_indexes: HashMap<String, usize>,
    honest_count: usize,
    /// Its lock also serializes faults.
    fault_log: Mutex<File>,
}

impl Shared {
    fn apply_fault(&self, fault: &Fault) -> Result<NetworkState> {
        let mut fault_log = self.fault_log.lock();
        let state = self.conditions.borrow().state.apply_fault(fault, self.node_indexes.len(), self.honest_count)?;
        self.conditions.send_modify(|conditions| {
            for (index, side_index) in conditions.side_indexes.iter_mut().enumerate() {
                *side_index = state.sides.iter().position(|side| side.contains(&index));
            }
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
        let mut node_indexes = HashMap::new();
        for (index, route) in routes.iter().enumerate() {
            node_indexes.insert(route.listener.local_addr()?.to_string(), index);
        }
        let side_indexes = vec![None; routes.len()];
        let conditions = watch::Sender::new(Conditions { state: NetworkState::default(), side_indexes, region_count });
        let shared = Arc::new(Shared { conditions, node_indexes, honest_count, fault_log: Mutex::new(fault_log) });

        let guard = runtime.enter();
        for (index, Route { listener, node_address }) in routes.into_iter().enumerate() {
            let shared = shared.clone();
            spawn_acceptor(listener, move |stream| relay_connection(shared.clone(), stream, index, node_address))?;
        }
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

async fn relay_connection(shared: Arc<Shared>, mut dialer: TcpStream, index: usize, address: SocketAddr) -> Result<()> {
    let mut first_bytes = Vec::with_capacity(MAX_PREAMBLE_BYTES);
    let preamble = loop {
        let byte_count = timeout(CONTROL_TIMEOUT, dialer.read_buf(&mut first_bytes)).await??;
        ensure!(byte_count > 0, "the connection ended inside its preamble");
        if let Some((preamble, _)) = parse_preamble(&first_bytes)? {
            break preamble;
        }
    };
    let dialer_index = preamble.advertised_address.and_then(|address| shared.node_indexes.get(&address).copied());
    let forward = Direction { source: dialer_index, destination: Some(index) };
    let backward = Direction { source: Some(index), destination: dialer_index };
    let is_open = |direction| shared.conditions.borrow().get_delay(direction).is_some();
    ensure!(is_open(forward) && is_open(backward), "the connection crosses a partition");

    let mut acceptor = TcpStream::connect(address).await?;
    dialer.set_nodelay(true)?;
    acceptor.set_nodelay(true)?;
    let ((dialer_reader, dialer_writer), (acceptor_reader, acceptor_writer)) = (dialer.split(), acceptor.split());
    tokio::try_join!(
        relay_bytes(&shared, forward, first_bytes, dialer_reader, acceptor_writer),
        relay_bytes(&shared, backward, Vec::new(), acceptor_reader, dialer_writer),
    )?;
    Ok(())
}

/// Forwards `first_bytes`, the rest of the stream and its end, each after the direction's delay.
async fn relay_bytes(
    shared: &Shared,
    direction: Direction,
    first_bytes: Vec<u8>,
    reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
) -> Result<()> {
    let capacity = Semaphore::new(MAX_QUEUED_BYTES);
    let (queue, mut queued_chunks) = mpsc::unbounded_channel();
    let read_chunks = async {
        let (mut reader, mut buffer) = (first_bytes.as_slice().chain(reader), vec![0; READ_BUFFER_BYTES]);
        loop {
            // A reset travels like the end of the stream, which is an empty chunk.
            let byte_count = reader.read(&mut buffer).await.unwrap_or(0);
            capacity.acquire_many(byte_count as u32).await?.forget();
            queue.send((Instant::now(), buffer[..byte_count].to_vec()))?;
            if byte_count == 0 {
                return anyhow::Ok(());
            }
        }
    };
    let write_chunks = async {
        let mut conditions = shared.conditions.subscribe();
        while let Some((read_time, chunk)) = queued_chunks.recv().await {
            wait_until_due(&mut conditions, direction, read_time).await?;
            if chunk.is_empty() {
                break;
            }
            writer.write_all(&chunk).await?;
            capacity.add_permits(chunk.len());
        }
        Ok(writer.shutdown().await?)
    };
    tokio::try_join!(biased; read_chunks, write_chunks).map(drop)
}

async fn wait_until_due(
    conditions: &mut watch::Receiver<Conditions>,
    direction: Direction,
    read_time: Instant,
) -> Result<()> {
    loop {
        let delay = conditions.borrow_and_update().get_delay(direction);
        match delay {
            Some(delay) if read_time.elapsed() >= delay => return Ok(()),
            Some(delay) => timeout_at(read_time + delay, conditions.changed()).await.unwrap_or(Ok(()))?,
            None => conditions.changed().await?,
        }
    }
}

#[cfg(test)]
mod tests {
    use nilvara_network::Preamble;
    use nilvara_types::Hash;

    use super::*;
    use crate::fault::tests::create_partition;

    const SILENCE_DURATION: Duration = Duration::from_millis(200);

    /// Two honest nodes and one attacker, each a plain listener.
    struct Fixture {
        proxy: Proxy,
        nodes: Vec<(SocketAddr, TcpListener)>,
    }

    impl Fixture {
        async fn start(region_count: Option<usize>) -> Self {
            let (mut routes, mut nodes) = (Vec::new(), Vec::new());
            for _ in 0..3 {
                let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
                let node_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
                let node_address = node_listener.local_addr().unwrap();
                nodes.push((listener.local_addr().unwrap(), node_listener));
                routes.push(Route { listener, node_address });
            }
            Self { proxy: Proxy::start(routes, 2, region_count, tempfile::tempfile().unwrap()).unwrap(), nodes }
        }

        async fn dial_node(&self, source: usize, destination: usize) -> (TcpStream, Vec<u8>) {
            let advertised_address = Some(self.nodes[source].0.to_string());
            let preamble = Preamble { network_id: Hash::ZERO, advertised_address }.to_bytes();
            let mut dialer = TcpStream::connect(self.nodes[destination].0).await.unwrap();
            dialer.write_all(&preamble).await.unwrap();
            (dialer, preamble)
        }

        async fn connect_nodes(&self, source: usize, destination: usize) -> (TcpStream, TcpStream) {
            let (dialer, preamble) = self.dial_node(source, destination).await;
            let mut acceptor = self.nodes[destination].1.accept().await.unwrap().0;
            let mut received = vec![0; preamble.len()];
            acceptor.read_exact(&mut received).await.unwrap();
            assert_eq!(received, preamble);
            (dialer, acceptor)
        }
    }

    #[tokio::test]
    async fn partition_holds_a_stream_and_healing_delivers_it_intact() {
        let fixture = Fixture::start(None).await;
        let (mut dialer, mut acceptor) = fixture.connect_nodes(1, 0).await;
        fixture.proxy.apply_fault(&create_partition("0 1", false)).unwrap();
        let expected: Vec<u8> = (0..MAX_QUEUED_BYTES as u32 / 3).flat_map(u32::to_le_bytes).collect();
        let sent = expected.clone();
        tokio::spawn(async move { dialer.write_all(&sent).await.unwrap() });
        assert!(timeout(SILENCE_DURATION, acceptor.read_u8()).await.is_err());
        assert!(fixture.dial_node(0, 1).await.0.read_u8().await.is_err());
        fixture.connect_nodes(2, 0).await;
        fixture.connect_nodes(1, 2).await;

        fixture.proxy.apply_fault(&Fault::Heal).unwrap();
        let mut received = Vec::new();
        acceptor.read_to_end(&mut received).await.unwrap();
        assert!(received == expected);
    }

    #[tokio::test]
    async fn one_way_partition_blocks_one_direction() {
        let fixture = Fixture::start(None).await;
        let (mut first, mut second) = fixture.connect_nodes(0, 1).await;
        fixture.proxy.apply_fault(&create_partition("0 1", true)).unwrap();
        first.write_u8(1).await.unwrap();
        second.write_u8(2).await.unwrap();
        assert_eq!(first.read_u8().await.unwrap(), 2);
        assert!(timeout(SILENCE_DURATION, second.read_u8()).await.is_err());
    }

    #[tokio::test]
    async fn delay_adds_to_the_regional_latency() {
        let fixture = Fixture::start(Some(3)).await;
        let (mut dialer, mut acceptor) = fixture.connect_nodes(1, 2).await;
        fixture.proxy.apply_fault(&Fault::Delay { duration: Duration::from_millis(100) }).unwrap();
        let start_time = Instant::now();
        dialer.write_u8(7).await.unwrap();
        assert_eq!(acceptor.read_u8().await.unwrap(), 7);
        assert!(start_time.elapsed() >= Duration::from_millis(100 + ROUND_TRIP_MS[1][2] / 2));
    }
}

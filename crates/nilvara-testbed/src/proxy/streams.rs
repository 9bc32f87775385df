//! Relays TCP connections. A partition holds their bytes, and a bandwidth cap slows the reads.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Result, ensure};
use nilvara_network::{MAX_PREAMBLE_BYTES, parse_preamble};
use rustix::net::sockopt::set_socket_recv_buffer_size;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{Semaphore, mpsc, watch},
    time::{Instant, timeout, timeout_at},
};

use super::{CONTROL_TIMEOUT, Conditions, Direction, Link, Shared};

const READ_BUFFER_BYTES: usize = 32 << 10;
/// The connections of a capped link alternate in chunks of this size.
const CAPPED_READ_BYTES: usize = 4 << 10;
/// Linux would grow a receive buffer to megabytes, which are seconds of queue in front of a capped link.
pub(super) const SOCKET_BUFFER_BYTES: usize = 16 << 10;
/// The limit on the bytes held in one direction of one connection. Beyond it, TCP flow control stops the sender.
const MAX_QUEUED_BYTES: usize = 16 << 20;

impl Conditions {
    fn list_capped_links(&self, direction: Direction) -> impl Iterator<Item = &Link> {
        self.get_link(direction.source, super::UPLINK)
            .into_iter()
            .chain(self.get_link(direction.destination, super::DOWNLINK))
    }
}

pub(super) async fn relay_connection(
    shared: Arc<Shared>,
    mut dialer: TcpStream,
    index: usize,
    address: SocketAddr,
) -> Result<()> {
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

    let socket = TcpSocket::new_v4()?;
    set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
    let mut acceptor = socket.connect(address).await?;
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
        let mut conditions = shared.conditions.subscribe();
        loop {
            let is_capped = conditions.borrow().list_capped_links(direction).next().is_some();
            let read_limit = if is_capped { CAPPED_READ_BYTES } else { READ_BUFFER_BYTES };
            // A reset travels like the end of the stream, which is an empty chunk.
            let byte_count = reader.read(&mut buffer[..read_limit]).await.unwrap_or(0);
            wait_for_links(&mut conditions, direction, byte_count).await;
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

/// Waits until the capped links have transmitted `byte_count` bytes, or a fault has replaced the links.
async fn wait_for_links(conditions: &mut watch::Receiver<Conditions>, direction: Direction, byte_count: usize) {
    let now = Instant::now();
    let reserve_bytes = |link: &Link| link.reserve_bytes(byte_count, now);
    let end_time = conditions.borrow_and_update().list_capped_links(direction).map(reserve_bytes).max();
    if let Some(end_time) = end_time.filter(|&end_time| end_time > now) {
        timeout_at(end_time, conditions.changed()).await.ok();
    }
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
    use crate::{
        Fault,
        proxy::{Proxy, ROUND_TRIP_MS, Route},
    };
    use std::time::Duration;
    use tokio::net::TcpListener;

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
                routes.push(Route {
                    listener,
                    socket: std::net::UdpSocket::bind("127.0.0.1:0").unwrap(),
                    node_address,
                });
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
    async fn connections_share_a_nodes_cap_in_each_direction() {
        const BYTE_COUNT: usize = 200_000;
        let fixture = Fixture::start(None).await;
        let fault = Fault::Bandwidth { rate: "8Mbit".parse().unwrap(), nodes: vec!["0".parse().unwrap()] };
        fixture.proxy.apply_fault(&fault).unwrap();
        let (mut first, mut second) = (fixture.connect_nodes(0, 1).await, fixture.connect_nodes(0, 2).await);
        let transfer_bytes = async |(sender, receiver): &mut (TcpStream, TcpStream)| {
            let (sent, mut received) = (vec![7; BYTE_COUNT], vec![0; BYTE_COUNT]);
            tokio::try_join!(sender.write_all(&sent), receiver.read_exact(&mut received)).unwrap();
            assert!(received == sent);
        };
        for _ in 0..2 {
            let start_time = Instant::now();
            tokio::join!(transfer_bytes(&mut first), transfer_bytes(&mut second));
            assert!(start_time.elapsed() >= Duration::from_millis(380));
            (first, second) = ((first.1, first.0), (second.1, second.0));
        }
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

//! One end of one link under a node's traffic pattern. `scripts/compare_transports.py` runs both ends over a lossy path.

use std::{
    error::Error,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use clap::Parser;
use nilvara_network::{DelayControllerFactory, Identity};
use nilvara_types::Hash;
use quinn::congestion::{BbrConfig, ControllerFactory, CubicConfig};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc::{UnboundedSender, unbounded_channel},
    time::{Instant, interval, sleep, timeout_at},
};

const DURATION: Duration = Duration::from_secs(60);
/// The time in which the windows settle.
const WARM_UP_TIME: Duration = Duration::from_secs(15);
const BULK_INTERVAL: Duration = Duration::from_millis(70);
/// One consensus message follows this many bulk ones.
const CONSENSUS_PERIOD: usize = 6;
const CONSENSUS_BYTES: usize = 20_000;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

#[derive(Parser)]
struct Options {
    /// The receiver's address.
    address: SocketAddr,
    #[arg(long)]
    receive: bool,
    #[arg(long)]
    quic: bool,
    /// `cubic`, `bbr` or, with `--quic`, `delay`.
    #[arg(long)]
    controller: String,
    /// The TCP connections over which the bulk messages are striped.
    #[arg(long, default_value_t = 1)]
    bulk_connections: usize,
    #[arg(long)]
    bulk_megabits: f64,
}

fn get_unix_microseconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

fn create_message(byte_count: usize) -> Vec<u8> {
    [&(byte_count as u64).to_le_bytes()[..], &get_unix_microseconds().to_le_bytes(), &vec![0; byte_count]].concat()
}

/// Reports the size and the latency in milliseconds of each message.
async fn read_messages(mut stream: impl AsyncRead + Unpin, samples: UnboundedSender<(usize, u64)>) -> Result<()> {
    loop {
        let (byte_count, creation_time) = (stream.read_u64_le().await? as usize, stream.read_u64_le().await?);
        stream.read_exact(&mut vec![0; byte_count]).await?;
        samples.send((byte_count, (get_unix_microseconds() - creation_time) / 1000))?;
    }
}

fn spawn_writer(mut stream: impl AsyncWrite + Unpin + Send + 'static) -> UnboundedSender<Vec<u8>> {
    let (sender, mut messages) = unbounded_channel::<Vec<u8>>();
    tokio::spawn(async move {
        while let Some(message) = messages.recv().await
            && stream.write_all(&message).await.is_ok()
        {}
    });
    sender
}

async fn run_receiver(options: &Options) -> Result<()> {
    let (sender, mut samples) = unbounded_channel();
    if options.quic {
        let mut config = quinn::ServerConfig::with_crypto(Identity::generate(Hash::ZERO)?.server_config);
        Arc::get_mut(&mut config.transport).unwrap().max_concurrent_uni_streams(1024_u32.into());
        let endpoint = quinn::Endpoint::server(config, options.address)?;
        let connection = endpoint.accept().await.unwrap().await?;
        tokio::spawn(async move {
            while let Ok(stream) = connection.accept_uni().await {
                tokio::spawn(read_messages(stream, sender.clone()));
            }
        });
    } else {
        let listener = TcpListener::bind(options.address).await?;
        for _ in 0..=options.bulk_connections {
            tokio::spawn(read_messages(listener.accept().await?.0, sender.clone()));
        }
    }
    let (start_time, mut latencies, mut total_bytes) = (Instant::now(), [Vec::new(), Vec::new()], 0);
    while let Ok(Some((byte_count, latency))) = timeout_at(start_time + DURATION, samples.recv()).await {
        if start_time.elapsed() > WARM_UP_TIME {
            latencies[usize::from(byte_count != CONSENSUS_BYTES)].push(latency);
            total_bytes += byte_count;
        }
    }
    print!("{:.1} Mbit/s", total_bytes as f64 * 8e-6 / (DURATION - WARM_UP_TIME).as_secs_f64());
    for (name, mut values) in ["consensus", "bulk"].into_iter().zip(latencies) {
        values.sort_unstable();
        if let [Some(p50), Some(p95)] = [50, 95].map(|percent| values.get(values.len() * percent / 100)) {
            print!("; {name} p50 {p50} ms, p95 {p95} ms");
        }
    }
    println!();
    Ok(())
}

/// Returns the queue of the consensus messages, followed by those of the bulk messages.
async fn connect_quic(options: &Options) -> Result<Vec<UnboundedSender<Vec<u8>>>> {
    let factory: Arc<dyn ControllerFactory + Send + Sync> = match options.controller.as_str() {
        "cubic" => Arc::new(CubicConfig::default()),
        "bbr" => Arc::new(BbrConfig::default()),
        "delay" => Arc::new(DelayControllerFactory),
        other => return Err(format!("--controller is {other}, expected cubic, bbr or delay").into()),
    };
    let mut transport = quinn::TransportConfig::default();
    transport.congestion_controller_factory(factory).send_fairness(false).send_window(u64::MAX);
    let mut config = quinn::ClientConfig::new(Identity::generate(Hash::ZERO)?.client_config);
    config.transport_config(Arc::new(transport));
    let endpoint = quinn::Endpoint::client(([0, 0, 0, 0], 0).into())?;
    let connection = endpoint.connect_with(config, options.address, "nilvara")?.await?;
    let consensus_stream = connection.open_uni().await?;
    consensus_stream.set_priority(1)?;
    let (bulk_queue, mut messages) = unbounded_channel();
    tokio::spawn(async move {
        while let Some(message) = messages.recv().await
            && let Ok(stream) = connection.open_uni().await
        {
            // A retransmission would otherwise wait behind all later messages.
            stream.set_priority(-(stream.id().index() as i32)).ok();
            spawn_writer(stream).send(message).ok();
        }
    });
    Ok(vec![spawn_writer(consensus_stream), bulk_queue])
}

async fn connect_tcp(options: &Options) -> Result<Vec<UnboundedSender<Vec<u8>>>> {
    let mut queues = Vec::new();
    for _ in 0..=options.bulk_connections {
        let stream = TcpStream::connect(options.address).await?;
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_congestion(options.controller.as_bytes())?;
        queues.push(spawn_writer(stream));
    }
    Ok(queues)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    if options.receive {
        return run_receiver(&options).await;
    }
    // The receiver starts at the same time.
    sleep(Duration::from_secs(1)).await;
    let queues = if options.quic { connect_quic(&options).await? } else { connect_tcp(&options).await? };
    let bulk_bytes = (options.bulk_megabits * 125e3 * BULK_INTERVAL.as_secs_f64()) as usize;
    let mut timer = interval(BULK_INTERVAL);
    for index in 0..DURATION.div_duration_f64(BULK_INTERVAL) as usize {
        timer.tick().await;
        if index % CONSENSUS_PERIOD == 0 {
            queues[0].send(create_message(CONSENSUS_BYTES))?;
        }
        queues[1 + index % (queues.len() - 1)].send(create_message(bulk_bytes))?;
    }
    Ok(())
}

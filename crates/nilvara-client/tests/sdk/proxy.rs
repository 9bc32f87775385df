//! A TCP proxy whose behavior a test replaces at any time.

use nilvara_client::Client;
use nilvara_http::test_node::TestNode;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
};

#[derive(Clone)]
pub enum ProxyMode {
    /// Holds a node's URL.
    Forward(String),
    /// Holds the HTTP status and the body of every response.
    Respond(u16, String),
    /// Holds a JSON body, which follows 2.5 s of whitespace.
    RespondSlowly(String),
}

pub struct Proxy {
    pub client: Client,
    pub url: String,
    mode: watch::Sender<ProxyMode>,
    _listener_task: JoinSet<()>,
}

impl Proxy {
    pub async fn start(node: &TestNode) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let client = Client::new([&url], node.genesis().clone());
        let (mode, receiver) = watch::channel(ProxyMode::Forward(node.url()));
        let accept_connections = async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve_connection(stream, receiver.clone()));
            }
        };
        Self { client: client.unwrap(), url, mode, _listener_task: JoinSet::from_iter([accept_connections]) }
    }

    /// Also closes all connections.
    pub fn set_mode(&self, mode: ProxyMode) {
        self.mode.send_replace(mode);
    }
}

async fn serve_connection(mut stream: TcpStream, mut receiver: watch::Receiver<ProxyMode>) {
    let mode = receiver.borrow_and_update().clone();
    let serve_requests = async {
        match mode {
            ProxyMode::Forward(url) => {
                let mut upstream = TcpStream::connect(url.trim_start_matches("http://")).await?;
                copy_bidirectional(&mut stream, &mut upstream).await.map(drop)
            }
            ProxyMode::Respond(status, body) => {
                let head = format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
                stream.read_u8().await?;
                stream.write_all((head + &body).as_bytes()).await?;
                stream.read_to_end(&mut Vec::new()).await.map(drop)
            }
            ProxyMode::RespondSlowly(body) => {
                let mut request = Vec::new();
                while !request.ends_with(b"\r\n\r\n") {
                    request.push(stream.read_u8().await?);
                }
                stream.write_all(b"HTTP/1.1 200 \r\nconnection: close\r\n\r\n").await?;
                for _ in 0..50 {
                    stream.write_all(&[b' '; 2_048]).await?;
                    tokio::time::sleep(std::time::Duration::from_millis(50)).await;
                }
                stream.write_all(body.as_bytes()).await
            }
        }
    };
    tokio::select! {
        biased;
        _ = receiver.changed() => {}
        _ = serve_requests => {}
    }
}

//! A TCP proxy whose behavior a test replaces at any time.

use std::{sync::Arc, time::Duration};

use nilvara_client::Client;
use nilvara_http::test_node::TestNode;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
};

/// Maps a request's head to a node's URL, or to `None` for status 429.
type Router = dyn Fn(&str) -> Option<String> + Send + Sync;

#[derive(Clone)]
pub enum ProxyMode {
    /// Holds a node's URL.
    Forward(String),
    /// Holds a node's URL, and the delay of each request.
    ForwardLate(String, Duration),
    Route(Arc<Router>),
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

async fn read_head(stream: &mut TcpStream) -> std::io::Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await?.into());
    }
    Ok(head)
}

/// Makes the node close the connection after this request.
async fn forward_request(stream: &mut TcpStream, head: &str, url: &str) -> std::io::Result<()> {
    let mut upstream = TcpStream::connect(url.trim_start_matches("http://")).await?;
    upstream.write_all(head.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes()).await?;
    copy_bidirectional(stream, &mut upstream).await.map(drop)
}

async fn send_response(stream: &mut TcpStream, status: u16, body: &str) -> std::io::Result<()> {
    let head = format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
    stream.write_all((head + body).as_bytes()).await?;
    stream.read_to_end(&mut Vec::new()).await.map(drop)
}

async fn serve_connection(mut stream: TcpStream, mut receiver: watch::Receiver<ProxyMode>) {
    let mode = receiver.borrow_and_update().clone();
    let serve_requests = async {
        match mode {
            ProxyMode::Forward(url) => {
                let mut upstream = TcpStream::connect(url.trim_start_matches("http://")).await?;
                copy_bidirectional(&mut stream, &mut upstream).await.map(drop)
            }
            ProxyMode::ForwardLate(url, delay) => {
                let head = read_head(&mut stream).await?;
                tokio::time::sleep(delay).await;
                forward_request(&mut stream, &head, &url).await
            }
            ProxyMode::Route(select_url) => {
                let head = read_head(&mut stream).await?;
                match select_url(&head) {
                    Some(url) => forward_request(&mut stream, &head, &url).await,
                    None => send_response(&mut stream, 429, "").await,
                }
            }
            ProxyMode::Respond(status, body) => {
                stream.read_u8().await?;
                send_response(&mut stream, status, &body).await
            }
            ProxyMode::RespondSlowly(body) => {
                read_head(&mut stream).await?;
                stream.write_all(b"HTTP/1.1 200 \r\nconnection: close\r\n\r\n").await?;
                for _ in 0..50 {
                    stream.write_all(&[b' '; 2_048]).await?;
                    tokio::time::sleep(Duration::from_millis(50)).await;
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

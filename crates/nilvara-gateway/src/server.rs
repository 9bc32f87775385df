//! Accepts connections of HTTP/1.1 and HTTP/2, and bounds their number and their idle time.

use std::{net::SocketAddr, os::unix::fs::PermissionsExt, path::Path, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context as _, Result, ensure};
use axum::{
    Router,
    http::{
        HeaderValue, Request,
        header::{CACHE_CONTROL, CONNECTION},
    },
    serve::Listener,
};
use futures::TryFutureExt;
use hyper::{
    body::Incoming,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
    service::TowerToHyperService,
};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use rustls::{
    CertificateError, RootCertStore, ServerConfig,
    client::verify_server_cert_signed_by_trust_anchor,
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{Notify, OwnedSemaphorePermit},
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::{
    GatewayOptions,
    context::{Context, Limit},
    error::ErrorResponse,
    routes::build_router,
};

/// A connection must send a valid token within this time.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(30);
/// From the start of a connection's last authenticated request. It exceeds the longest request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(180);
/// Bounds the unread responses that a client without a token can accumulate over HTTP/2.
const MAX_ANONYMOUS_RESPONSE_COUNT: usize = 100;
/// This many connections beyond the limit get HTTP 429, each for at most `REFUSAL_TIMEOUT`. Further ones wait in the backlog.
const MAX_REFUSAL_COUNT: usize = 256;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// For the connections to nodes, without which no waiting request would end.
const RESERVED_DESCRIPTOR_COUNT: u64 = 2_048;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// One connection then carries 10,000 payments/s at a latency of 5 s.
const MAX_STREAM_COUNT: u32 = 50_000;
/// Clients of HTTP/1.1 open a connection for each pending payment, thousands at once. The kernel may lower it.
const LISTEN_BACKLOG: u32 = 65_535;

/// Decides when the server closes a connection.
pub struct Connection {
    deadline: Mutex<Instant>,
    /// `None` once a request has had a valid token.
    anonymous_response_count: Mutex<Option<usize>>,
    abort: Notify,
}

impl Connection {
    fn new(timeout: Duration) -> Arc<Self> {
        let (deadline, anonymous_response_count) = ((Instant::now() + timeout).into(), Some(0).into());
        Self { deadline, anonymous_response_count, abort: Notify::new() }.into()
    }

    pub fn record_authentication(&self) {
        *self.deadline.lock() = Instant::now() + IDLE_TIMEOUT;
        *self.anonymous_response_count.lock() = None;
    }

    fn record_response(&self) {
        if let Some(count) = &mut *self.anonymous_response_count.lock() {
            *count += 1;
            if *count > MAX_ANONYMOUS_RESPONSE_COUNT {
                self.abort.notify_one();
            }
        }
    }

    async fn wait_until_expired(&self) {
        let get_deadline = || *self.deadline.lock();
        while get_deadline() > Instant::now() {
            sleep_until(get_deadline()).await;
        }
    }
}

pub struct Server {
    listener: TcpListener,
    tls_acceptor: Option<TlsAcceptor>,
    max_connection_count: usize,
}

impl Server {
    pub async fn bind(options: &GatewayOptions) -> Result<Self> {
        let (address, tls_paths) = (options.listen, options.tls_certificate.as_deref().zip(options.tls_key.as_deref()));
        ensure!(
            tls_paths.is_some() || options.allow_plaintext || !options.is_public(),
            "--listen {address} would send tokens over the network unencrypted; pass --tls-certificate and --tls-key, or \
             --allow-plaintext behind a proxy that encrypts"
        );
        let tls_acceptor = tls_paths.map(create_tls_acceptor).transpose()?;
        let bind_listener = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(LISTEN_BACKLOG)
        };
        let listener = bind_listener().with_context(|| format!("cannot listen on {address}"))?;
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let available_count = descriptor_limit - RESERVED_DESCRIPTOR_COUNT.min(descriptor_limit / 2);
        let max_connection_count = available_count.min(options.max_connections.into()) as usize;
        if max_connection_count < options.max_connections as usize {
            tracing::warn!(max_connection_count, "the limit on open files has lowered --max-connections");
        }
        Ok(Self { listener, tls_acceptor, max_connection_count })
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.listener.local_addr().expect("the listener is bound")
    }

    pub async fn run(mut self, context: Arc<Context>, shutdown: impl Future<Output = ()>) {
        let (router, mut connections, mut shutdown) = (build_router(context.clone()), JoinSet::new(), pin!(shutdown));
        let limit = Limit::new(self.max_connection_count, "connections");
        loop {
            tokio::select! {
                (stream, _) = Listener::accept(&mut self.listener), if connections.len() < self.max_connection_count + MAX_REFUSAL_COUNT => {
                    let (permit, acceptor) = (limit.acquire_permit(1), self.tls_acceptor.clone());
                    connections.spawn(accept_connection(context.clone(), router.clone(), acceptor, stream, permit));
                }
                Some(_) = connections.join_next() => {}
                () = &mut shutdown => break,
            }
            context.metrics.connections.set(connections.len() as i64);
        }
        drop(self.listener);
        context.shutdown.cancel();
        let _ = timeout(SHUTDOWN_TIMEOUT, connections.join_all()).await;
    }
}

fn create_tls_acceptor((certificate_path, key_path): (&Path, &Path)) -> Result<TlsAcceptor> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read --tls-certificate {}", certificate_path.display()))?;
    let key = PrivateKeyDer::from_pem_file(key_path)
        .with_context(|| format!("cannot read --tls-key {}", key_path.display()))?;
    // A group may read it, as `ssl-cert` does on Debian.
    let mode = key_path.metadata()?.permissions().mode() & 0o777;
    ensure!(
        mode & 0o007 == 0,
        "--tls-key {} has mode {mode:o}, so every user can access it; run chmod o= on it",
        key_path.display()
    );
    ensure!(
        !certificates.first().is_some_and(has_expired),
        "--tls-certificate {} has expired",
        certificate_path.display()
    );
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but the peer links already depend on it")]
    let mut config = ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(certificates, key)
        .context("cannot use --tls-certificate with --tls-key")?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(config).into())
}

/// The verification checks the time before it looks for an issuer.
fn has_expired(certificate: &CertificateDer) -> bool {
    let result = ParsedCertificate::try_from(certificate).and_then(|parsed| {
        verify_server_cert_signed_by_trust_anchor(&parsed, &RootCertStore::empty(), &[], UnixTime::now(), &[])
    });
    matches!(
        result,
        Err(rustls::Error::InvalidCertificate(CertificateError::Expired | CertificateError::ExpiredContext { .. }))
    )
}

async fn accept_connection(
    context: Arc<Context>,
    router: Router,
    acceptor: Option<TlsAcceptor>,
    stream: TcpStream,
    permit: std::result::Result<OwnedSemaphorePermit, ErrorResponse>,
) {
    let _ = stream.set_nodelay(true);
    let (router, duration) = match permit.as_ref().map_err(Clone::clone) {
        Ok(_) => (router, AUTHENTICATION_TIMEOUT),
        Err(error) => (Router::new().fallback(async move || ([(CONNECTION, "close")], error)), REFUSAL_TIMEOUT),
    };
    let state = Connection::new(duration);
    // The boxes keep the state of TLS out of each plain connection's task.
    let Some(acceptor) = acceptor else { return Box::pin(serve_connection(context, router, state, stream)).await };
    if let Ok(Ok(stream)) = Box::pin(timeout(duration, acceptor.accept(stream).map_ok(Box::new))).await {
        Box::pin(serve_connection(context, router, state, stream)).await;
    }
}

async fn serve_connection(
    context: Arc<Context>,
    router: Router,
    state: Arc<Connection>,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(state.clone());
        let (context, state) = (context.clone(), state.clone());
        router.call(request).map_ok(move |mut response| {
            state.record_response();
            context.metrics.responses.get_or_create(&[("code", response.status().as_u16())]).inc();
            response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
            response
        })
    });
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(MAX_HEADER_BYTES as usize);
    builder.http2().max_header_list_size(MAX_HEADER_BYTES).max_concurrent_streams(MAX_STREAM_COUNT);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        _ = &mut connection => return,
        () = state.abort.notified() => return,
        () = state.wait_until_expired() => {}
        () = context.shutdown.cancelled() => {}
    }
    connection.as_mut().graceful_shutdown();
    let _ = timeout(SHUTDOWN_TIMEOUT, connection).await;
}

//! Accepts connections, and bounds their number and their idle time.

use std::{collections::VecDeque, convert::Infallible, net::IpAddr, pin::pin, sync::Arc, time::Duration};

use axum::{
    Router,
    http::{HeaderName, HeaderValue, Request, header, uri::Authority},
    response::{IntoResponse, Response},
    serve::Listener,
};
use hyper::{
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use nilvara_api::ErrorCode;
use nilvara_config::ApiConfig;
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::timeout,
};
use tokio_io_timeout::TimeoutWriter;

use crate::{
    Backend,
    context::Context,
    descriptors::get_max_socket_count,
    error::{HttpError, Result},
    limits::{ActivityGuard, CONNECTION, ClientTable, Limit, Permit},
    past_balances::maintain_caches,
    payments::forward_final_heights,
    response_body::limit_response,
    routes::build_router,
    visibility::INITIAL_REASON,
};

/// Closes a connection that is idle, or whose request header arrives too slowly.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// Closes a connection whose peer has stopped reading.
const WRITE_TIMEOUT: Duration = Duration::from_secs(120);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// Connections over the limit get a refusal: the newest this many, each for at most `REFUSAL_TIMEOUT`.
const MAX_REFUSAL_COUNT: usize = 256;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONNECTION_BUFFER_BYTES: usize = 64 << 10;

/// Added to every response that lacks them.
const DEFAULT_HEADERS: [(HeaderName, &str); 3] = [
    (header::CACHE_CONTROL, "no-store"),
    (header::CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
];

struct Server {
    context: Arc<Context>,
    router: TowerToHyperService<Router>,
    network_id: HeaderValue,
    /// `None` accepts any host name.
    allowed_hosts: Option<Vec<String>>,
}

/// Serves the API until `shutdown` completes. Waiting requests then get their current status, and streams end.
pub async fn serve_api(
    mut listener: TcpListener,
    backend: Arc<dyn Backend>,
    mut config: ApiConfig,
    shutdown: impl Future<Output = ()>,
) {
    // An eighth of the sockets is for refusals, and another for evicted connections that have not closed yet.
    let max_socket_count = get_max_socket_count();
    let max_refusal_count = MAX_REFUSAL_COUNT.min(max_socket_count / 8);
    if max_socket_count / 4 * 3 < config.max_connection_count.into() {
        config.max_connection_count = (max_socket_count / 4 * 3) as u16;
        tracing::warn!(config.max_connection_count, "the limit on open files has lowered api.max_connection_count");
    }
    let context = Arc::new(Context::new(backend, &config));
    let _maintenance_task = JoinSet::from_iter([maintain_caches(context.clone())]);
    let _index_task = JoinSet::from_iter([forward_final_heights(context.clone())]);
    let is_public = listener.local_addr().is_ok_and(|address| !address.ip().is_loopback());
    let server = Arc::new(Server {
        router: TowerToHyperService::new(build_router(context.clone())),
        network_id: context.network_id.to_string().try_into().expect("hexadecimal digits are a valid header value"),
        context,
        allowed_hosts: (!is_public).then(|| [config.allowed_hosts, vec!["localhost".into()]].concat()),
    });
    let limit = Limit::new(config.max_connection_count.into(), "connections");
    let (mut connections, mut shutdown) = (JoinSet::new(), pin!(shutdown));
    let (mut clients, mut refusals) = (ClientTable::default(), VecDeque::new());
    loop {
        tokio::select! {
            (stream, address) = Listener::accept(&mut listener), if connections.len() < max_socket_count => {
                let connection = clients.add_connection(address.ip());
                let permit = CONNECTION.sync_scope(connection.clone(), || limit.acquire_permit(1));
                let eviction = connection.eviction.clone();
                if permit.is_err() {
                    refusals.push_back(eviction.clone());
                    let excess_count = refusals.len().saturating_sub(max_refusal_count);
                    refusals.drain(..excess_count).for_each(|eviction| eviction.cancel());
                }
                let task = CONNECTION.scope(connection, server.clone().serve_connection(stream, permit));
                connections.spawn(eviction.run_until_cancelled_owned(task));
            }
            Some(_) = connections.join_next() => {}
            () = &mut shutdown => break,
        }
    }
    drop(listener);
    server.context.shutdown.cancel();
    let _ = timeout(SHUTDOWN_TIMEOUT, connections.join_all()).await;
}

impl Server {
    async fn serve_connection(self: Arc<Self>, stream: TcpStream, permit: Result<Permit>) {
        let _ = stream.set_nodelay(true);
        let mut stream = TimeoutWriter::new(stream);
        stream.set_timeout(Some(WRITE_TIMEOUT));
        let service = service_fn(|request| async {
            let mut response = match &permit {
                Ok(_) => self.handle_request(request).await.into_response(),
                Err(error) => error.clone().into_response(),
            };
            for (name, value) in DEFAULT_HEADERS {
                response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
            }
            response.headers_mut().insert(nilvara_api::NETWORK_ID_HEADER, self.network_id.clone());
            Ok::<_, Infallible>(response)
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).max_buf_size(MAX_CONNECTION_BUFFER_BYTES).keep_alive(permit.is_ok());
        // Otherwise the connection may copy a response into its buffer, where no limit counts it.
        builder.writev(true);
        builder.header_read_timeout(if permit.is_ok() { HEADER_TIMEOUT } else { REFUSAL_TIMEOUT });
        let mut connection = pin!(builder.serve_connection(TokioIo::new(Box::pin(stream)), service));
        if self.context.shutdown.run_until_cancelled(&mut connection).await.is_none() {
            connection.as_mut().graceful_shutdown();
            let _ = connection.await;
        }
    }

    async fn handle_request(&self, request: Request<Incoming>) -> Result<Response> {
        self.check_host(&request)?;
        let activity = ActivityGuard::begin_request();
        let Ok(response) = INITIAL_REASON.scope(self.context.get_withheld_reason(), self.router.call(request)).await;
        limit_response(self.context.clone(), response, activity)
    }

    /// Stops a web page from reaching a loopback listener through a DNS name that it has rebound to 127.0.0.1.
    fn check_host(&self, request: &Request<Incoming>) -> Result<()> {
        let (Some(allowed_hosts), Some(value)) = (&self.allowed_hosts, request.headers().get(header::HOST)) else {
            return Ok(());
        };
        let authority = Authority::try_from(value.as_bytes())
            .map_err(|error| HttpError::from_malformed(format!("Host header: {error}")))?;
        let host = authority.host();
        if host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || allowed_hosts.iter().any(|allowed| allowed.eq_ignore_ascii_case(host))
        {
            return Ok(());
        }
        Err(HttpError::new(ErrorCode::ForbiddenHost, format!("host {host} is not in the node's api.allowed_hosts")))
    }
}

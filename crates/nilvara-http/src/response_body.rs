//! Counts the response bytes that a connection has not sent yet.

use std::{
    pin::Pin,
    sync::Arc,
    task::{self, Poll, ready},
};

use axum::{
    BoxError,
    body::{Body, Bytes, HttpBody},
    response::Response,
};
use hyper::body::{Frame, SizeHint};

use crate::{
    context::Context,
    error::Result,
    limits::{ActivityGuard, Permit},
};

/// The connection drops it once the socket has taken its last byte.
struct UnsentChunk {
    bytes: Bytes,
    _permit: Option<Arc<Permit>>,
    _peer_wait: ActivityGuard,
}

impl AsRef<[u8]> for UnsentChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

struct LimitedBody {
    body: Body,
    context: Arc<Context>,
    /// Covers the first chunk.
    permit: Option<Arc<Permit>>,
    _request: ActivityGuard,
}

/// Charges the body of `response` to the current connection, unless an extension holds a permit for it. A stream is
/// charged chunk by chunk, and closes the connection if a chunk is refused.
pub fn limit_response(context: Arc<Context>, mut response: Response, request: ActivityGuard) -> Result<Response> {
    let permit = match response.extensions_mut().remove::<Option<Arc<Permit>>>() {
        Some(permit) => permit,
        None => context.reserve_response(response.body().size_hint().lower() as usize)?,
    };
    Ok(response.map(|body| Body::new(LimitedBody { body, context, permit, _request: request })))
}

impl HttpBody for LimitedBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        task_context: &mut task::Context<'_>,
    ) -> Poll<Option<std::result::Result<Frame<Bytes>, BoxError>>> {
        Poll::Ready(ready!(Pin::new(&mut self.body).poll_frame(task_context)).map(|frame| {
            let frame = frame?;
            let _permit = match self.permit.take() {
                None => {
                    self.context.reserve_response(frame.data_ref().map_or(0, Bytes::len)).map_err(|error| error.0)?
                }
                permit => permit,
            };
            let _peer_wait = ActivityGuard::begin_peer_wait();
            Ok(frame.map_data(|bytes| Bytes::from_owner(UnsentChunk { bytes, _permit, _peer_wait })))
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

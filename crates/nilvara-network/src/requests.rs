//! Matches responses to the node's requests.

use std::{collections::BTreeMap, time::Duration};

use nilvara_types::PeerId;

use crate::{
    context::{Action, Context, Slot},
    interface::{Event, MAX_OPEN_REQUESTS, MAX_REQUEST_BYTES, RequestError, RequestId},
    wire::frame::{Frame, SyncFrame},
};

#[derive(Default)]
pub struct Requests {
    /// The peer and the deadline of each unanswered request.
    open_requests: BTreeMap<RequestId, (PeerId, Duration)>,
    next_id: RequestId,
}

impl Requests {
    pub fn send_request(&mut self, context: &mut Context, peer: PeerId, body: Vec<u8>, timeout: Duration) -> RequestId {
        self.next_id += 1;
        let id = self.next_id;
        let open_count = self.open_requests.values().filter(|(other, _)| *other == peer).count();
        let error = match context.find_slot(peer) {
            None => RequestError::Disconnected,
            Some(_) if body.len() > MAX_REQUEST_BYTES => RequestError::TooLarge(body.len()),
            Some(_) if open_count >= MAX_OPEN_REQUESTS => RequestError::TooManyRequests,
            Some(slot) => {
                self.open_requests.insert(id, (peer, context.now.saturating_add(timeout)));
                context.send_frame(slot, Frame::Sync(SyncFrame::Request(id, body)));
                return id;
            }
        };
        context.actions.push(Action::Resolve(id, Err(error)));
        id
    }

    pub fn handle_frame(&mut self, context: &mut Context, slot: Slot, frame: SyncFrame) {
        let peer = context.get_peer(slot).link.peer;
        match frame {
            SyncFrame::Request(_, body) if body.len() > MAX_REQUEST_BYTES => {
                context.penalize_peer(slot, &RequestError::TooLarge(body.len()).to_string());
            }
            SyncFrame::Request(request_id, body) => context.deliver_event(Event::Request { peer, request_id, body }),
            SyncFrame::Response(id, body) => {
                if self.open_requests.get(&id).is_some_and(|(expected_peer, _)| *expected_peer == peer) {
                    self.open_requests.remove(&id);
                    context.actions.push(Action::Resolve(id, Ok(body)));
                }
            }
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        self.open_requests.retain(|&id, &mut (peer, deadline)| {
            let error = match context.find_slot(peer) {
                None => RequestError::Disconnected,
                Some(_) if context.now >= deadline => RequestError::Timeout,
                Some(_) => return true,
            };
            context.actions.push(Action::Resolve(id, Err(error)));
            false
        });
    }
}

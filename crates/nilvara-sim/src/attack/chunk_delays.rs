//! Withholds the first chunk of chosen payloads. Their manifests, keys and other chunks are served as usual.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use nilvara_network::{Action, ActionHook, Frame, PayloadFrame};
use nilvara_types::Hash;
use parking_lot::Mutex;

/// Exceeds the number of own blocks whose payloads peers can still request.
const MAX_BLOCK_COUNT: usize = 256;
const MAX_DELAYED_FRAME_COUNT: usize = 1024;

/// Returns the block of whose payload `frame` is the first chunk.
pub(crate) fn find_first_chunk_block(frame: &Frame) -> Option<Hash> {
    match frame {
        Frame::Payload(block, PayloadFrame::Chunk { first_index: 0, .. }) => Some(*block),
        _ => None,
    }
}

/// The delay of the first chunk, by block hash. `Duration::MAX` withholds the chunk permanently. Clones share the table.
#[derive(Clone, Default)]
pub struct ChunkDelays(Arc<Mutex<VecDeque<(Hash, Duration)>>>);

impl ChunkDelays {
    pub(super) fn set_delay(&self, block: Hash, delay: Duration) {
        let mut entries = self.0.lock();
        entries.push_front((block, delay));
        entries.truncate(MAX_BLOCK_COUNT);
    }

    pub(super) fn get_delay(&self, block: &Hash) -> Duration {
        self.0.lock().iter().find(|(hash, _)| hash == block).map_or(Duration::ZERO, |(_, delay)| *delay)
    }

    /// Returns the hook that applies the delays to the frames of a real process.
    pub fn create_action_hook(&self) -> ActionHook {
        let (delays, mut delayed_actions) = (self.clone(), Vec::new());
        Box::new(move |actions| delays.delay_actions(Instant::now(), actions, &mut delayed_actions))
    }

    fn get_action_delay(&self, action: &Action) -> Duration {
        match action {
            Action::Send(_, frame) => {
                find_first_chunk_block(frame).map_or(Duration::ZERO, |block| self.get_delay(&block))
            }
            _ => Duration::ZERO,
        }
    }

    /// Moves the withheld chunks from `actions` to `delayed_actions`, and moves back those that are due at `now`.
    fn delay_actions(&self, now: Instant, actions: &mut Vec<Action>, delayed_actions: &mut Vec<(Instant, Action)>) {
        for action in actions.extract_if(.., |action| !self.get_action_delay(action).is_zero()) {
            delayed_actions.extend(now.checked_add(self.get_action_delay(&action)).map(|due_at| (due_at, action)));
        }
        delayed_actions.truncate(MAX_DELAYED_FRAME_COUNT);
        actions.extend(delayed_actions.extract_if(.., |(due_at, _)| *due_at <= now).map(|(_, action)| action));
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::PeerId;

    use super::*;

    #[test]
    fn only_the_first_chunk_of_a_listed_block_is_delayed_or_dropped() {
        let (delays, start, mut delayed_actions) = (ChunkDelays::default(), Instant::now(), Vec::new());
        delays.set_delay(Hash([1; 32]), Duration::from_secs(2));
        delays.set_delay(Hash([2; 32]), Duration::MAX);
        let mut send_chunks = |seconds, chunks: &[(u8, u32)]| {
            let mut actions = Vec::from_iter(chunks.iter().map(|&(byte, first_index)| {
                let chunk = PayloadFrame::Chunk { first_index, transactions: Vec::new() };
                Action::Send(PeerId(0), Frame::Payload(Hash([byte; 32]), chunk))
            }));
            delays.delay_actions(start + Duration::from_secs(seconds), &mut actions, &mut delayed_actions);
            Vec::from_iter(actions.iter().map(|action| match action {
                Action::Send(_, Frame::Payload(block, PayloadFrame::Chunk { first_index, .. })) => {
                    (block.0[0], *first_index)
                }
                _ => panic!("expected a chunk"),
            }))
        };
        assert_eq!(send_chunks(0, &[(0, 0), (1, 0), (1, 256), (2, 0), (2, 256)]), [(0, 0), (1, 256), (2, 256)]);
        assert_eq!(send_chunks(1, &[]), []);
        assert_eq!(send_chunks(2, &[]), [(1, 0)]);
        assert_eq!(send_chunks(3_600, &[]), []);
    }
}

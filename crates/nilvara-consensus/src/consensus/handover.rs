//! Replaces a signer's key without a gap. The node mines with the new key at once, and signs with the previous one until a
//! table gives the new one more weight. One signing state covers both. See `journal/key-handover.md`.

use nilvara_types::{KeyHandover, Signature, SignedHandover};

use super::Consensus;
use crate::{Keyring, chain::ChainState};

impl Consensus {
    /// Selects the key that signs in the current epoch.
    pub(super) fn select_signing_key(&mut self) {
        let Some(other_keyring) = &mut self.other_keyring else { return };
        let table = &self.chain.pool.checkpoint().table;
        let get_rank =
            |key| (table.find_index(&key).map(|index| table.signers[usize::from(index)].weight), key == self.miner);
        if get_rank(other_keyring.public_key()) > get_rank(self.key) {
            std::mem::swap(&mut self.keyring, other_keyring);
            self.key = self.keyring.public_key();
            self.monitor.key = self.key;
        }
    }

    /// Returns whether the previous key signs, or `state` hands the weight to a key that this node does not mine with.
    fn needs_handover(&self, state: &ChainState) -> bool {
        self.key != self.miner || state.get_next_key(self.key) != self.miner
    }

    /// Returns the configured key that neither signs nor mines. It has weight if the operator has gone back from it.
    fn find_unused_keyring(&self) -> Option<&dyn Keyring> {
        self.other_keyring.as_deref().filter(|keyring| keyring.public_key() != self.miner)
    }

    /// A block that revokes a handover counts only once it is stored, because another may replace it until then.
    pub(super) fn is_handover_pending(&self) -> bool {
        let ancestors = self.chain.tree.list_ancestors(self.chain.tree.tip().hash());
        let blocks = ancestors.take_while(|block| block.height() > self.chain.tree.stored().height());
        let unused_key = self.find_unused_keyring().map(Keyring::public_key);
        blocks.chain([self.chain.tree.stored()]).any(|block| {
            self.needs_handover(&block.state)
                || unused_key.is_some_and(|key| block.state.has_weight_or_new_work(self.parameters(), &key))
        })
    }

    /// Returns the handover for this node's heartbeat. A small signer would wait many epochs for a block of its own.
    pub(super) fn sign_handover(&self) -> Option<SignedHandover> {
        let tip = self.chain.tree.tip();
        let unused =
            self.find_unused_keyring().filter(|keyring| self.table().find_index(&keyring.public_key()).is_some());
        let mut keyrings = [&*self.keyring].into_iter().chain(unused).filter(|_| self.can_sign());
        let keyring = keyrings.find(|keyring| tip.state.get_next_key(keyring.public_key()) != self.miner)?;
        let handover = KeyHandover { previous_key: keyring.public_key(), next_key: self.miner };
        let unsigned = SignedHandover { handover, height: tip.height(), signature: Signature::ZERO };
        let message = unsigned.to_signature_claim(&self.chain.pool.checkpoint().network_id).message;
        Some(SignedHandover { signature: keyring.sign(&message), ..unsigned })
    }

    /// Returns the handover that a child of `parent` needs. One from the key to itself revokes an earlier one.
    pub(super) fn find_handover(&self, parent: &ChainState) -> Option<KeyHandover> {
        self.needs_handover(parent).then_some(KeyHandover { previous_key: self.key, next_key: self.miner })
    }
}

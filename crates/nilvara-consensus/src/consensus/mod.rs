//! The honest engine: composes the chain, confirmation and finality.

mod report;
mod stall_limit;

use std::{sync::Arc, time::Duration};

use foldhash::HashSet;
use nilvara_risk::GenesisError;
use nilvara_types::{
    Block, BlockRisk, Certificate, CertificateError, Checkpoint, ConsensusMessage, FinalityProof, Hash, PeerId,
    PendingReason, Phase, SignerTable,
};
use stall_limit::{Progress, StallLimit};

use crate::{
    BlockTree, Chain, ConsensusStatus, Effect, Engine, EngineSetup, Finalization, Input, Now, Omission, TreeBlock,
    chain::{BlockSource, CertificateLayer, get_pause_distance},
    confirmation::Confirmation,
    finality::{BlockId, ChainView, Finality},
};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum SetupError {
    #[error("invalid genesis: {0}")]
    Genesis(#[from] GenesisError),
    #[error("the chain state of the snapshot at height {0} does not match its block's chain_state_hash")]
    SnapshotHash(u64),
    #[error("the chain state of the snapshot at height {height} is not in format version {expected_version}")]
    SnapshotFormat { height: u64, expected_version: u8 },
}

pub struct Consensus {
    chain: Chain,
    confirmation: Confirmation,
    finality: Finality,
    sign_without_margin: bool,
    peers: HashSet<PeerId>,
    /// Whether the node has lost all its peers, and so may have missed votes.
    is_isolated: bool,
    /// While set, the node may be in a partition and miss votes that it will never receive, so it has no anchors. See
    /// `journal/partition-recovery.md`.
    is_quorum_lost: bool,
    /// While set, the node drops all votes and blocks, its own too. See [`Self::update_pause`].
    is_paused: bool,
    /// While set, the node drops its own votes, because the height limit lets no block include them.
    is_mining_blocked: bool,
    stall_limit: StallLimit,
    /// When a certificate last made a block final.
    finalized_at: Option<Duration>,
}

struct View<'a>(&'a Chain, &'a Confirmation);

impl View<'_> {
    fn select_certificates(&self, finality: &Finality, parent: &Hash) -> Vec<Certificate> {
        let find_certificate = |phase| {
            let certificate = finality.find_highest_certificate(self, parent, phase);
            certificate.filter(|certificate| self.0.can_include_certificate(parent, certificate)).cloned()
        };
        Vec::from_iter(find_certificate(Phase::Commit).or_else(|| find_certificate(Phase::Prepare)))
    }
}

impl ChainView for View<'_> {
    fn get_final_block(&self) -> &Arc<Block> {
        self.0.tree().final_block().block()
    }

    fn find_validated_block(&self, hash: &Hash) -> Option<&Arc<Block>> {
        self.0.tree().get_validated(hash).filter(|block| block.extends_final_block()).map(TreeBlock::block)
    }

    fn list_validated_descendants(&self, hash: Hash) -> impl Iterator<Item = BlockId> {
        let tree = self.0.tree();
        let blocks = tree.get_block(&hash).into_iter().flat_map(|block| tree.list_subtree(block));
        blocks.filter(|block| block.validated_at().is_some()).map(|block| block.block().into())
    }

    fn contains_block(&self, hash: &Hash) -> bool {
        self.0.contains_block(hash)
    }

    fn is_overdue(&self, hash: &Hash) -> bool {
        self.0.tree().get_block(hash).is_some_and(|block| block.omission() == Omission::Overdue)
    }

    fn find_height_limit(&self) -> Option<u64> {
        self.0.find_height_limit()
    }

    fn get_max_validated_height(&self) -> u64 {
        self.0.tree().get_max_validated_height()
    }

    fn get_tip(&self) -> Hash {
        self.0.tree().tip().hash()
    }

    fn get_confirmed_tip(&self) -> Hash {
        self.1.get_confirmed_tip()
    }
}

impl CertificateLayer for Finality {
    fn verify_certificate(&mut self, certificate: &Certificate, table: &SignerTable) -> Result<(), CertificateError> {
        self.verify_included_certificate(certificate, table)
    }

    fn list_required_blocks(&self) -> Vec<Hash> {
        self.list_pinned_blocks()
    }
}

impl Consensus {
    pub fn new(setup: EngineSetup, now: Now) -> Result<Self, SetupError> {
        nilvara_risk::check_genesis(&setup.genesis)?;
        let chain = Chain::new(&setup, now.monotonic)?;
        Ok(Self {
            confirmation: Confirmation::new(chain.parameters(), now.monotonic),
            finality: Finality::new(&setup, chain.build_checkpoint(), now),
            stall_limit: StallLimit::new(chain.parameters()),
            chain,
            sign_without_margin: setup.options.sign_without_margin,
            peers: HashSet::default(),
            is_isolated: false,
            is_quorum_lost: false,
            is_paused: false,
            is_mining_blocked: false,
            finalized_at: None,
        })
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    pub fn tree(&self) -> &BlockTree {
        self.chain.tree()
    }

    /// The current epoch, its boundary and its signer table.
    pub fn checkpoint(&self) -> &Checkpoint {
        self.finality.get_checkpoint()
    }

    /// Returns the highest block that was confirmed at the last poll, or else the final block.
    pub fn get_confirmed_tip(&self) -> Hash {
        self.confirmation.get_confirmed_tip()
    }

    fn view(&self) -> View<'_> {
        View(&self.chain, &self.confirmation)
    }

    /// Returns the certificates for a child of `parent`: the newest commit certificate that its ancestors lack, or else
    /// the newest such prepare certificate.
    pub fn select_certificates(&self, parent: &Hash) -> Vec<Certificate> {
        self.view().select_certificates(&self.finality, parent)
    }

    fn handle_message(&mut self, now: Now, source: PeerId, message: ConsensusMessage) {
        match message {
            ConsensusMessage::Vote(_) | ConsensusMessage::Block(_) | ConsensusMessage::Header(_) if self.is_paused => {}
            ConsensusMessage::Vote(vote) => self.chain.handle_vote(now.monotonic, vote, Some(source)),
            ConsensusMessage::Block(block) => {
                self.chain.handle_block(now.monotonic, block, BlockSource::Peer(source), &mut self.finality);
            }
            ConsensusMessage::Header(header) => self.chain.handle_header(now.monotonic, &header, source),
            ConsensusMessage::BranchRequest(request) => {
                self.chain.handle_branch_request(now.monotonic, source, &request)
            }
            ConsensusMessage::Attestation(attestation) => self.finality.handle_attestation(now, source, attestation),
            ConsensusMessage::Certificate(certificate) => self.finality.handle_certificate(source, certificate),
            ConsensusMessage::TieBreak(tie_break) => self.finality.handle_tie_break(now, source, tie_break),
            ConsensusMessage::Heartbeat(heartbeat) => self.finality.handle_heartbeat(now, source, heartbeat),
        }
    }

    fn handle_final_blocks(&mut self, now: Now, blocks: &[Arc<Block>], certificate: Option<&Certificate>) {
        let final_height = self.tree().final_block().height();
        let blocks = &blocks[blocks.partition_point(|block| block.height() <= final_height)..];
        // A rival can have become final in the engine while the driver was storing `blocks`.
        if blocks.first().is_some_and(|block| block.parent() != self.tree().final_block().hash()) {
            return self.finality.handle_conflicting_branch(certificate);
        }
        let mut epochs = blocks.split_inclusive(|block| block.header().next_table_hash.is_some()).peekable();
        while let Some(blocks) = epochs.next() {
            for block in blocks {
                self.chain.handle_final_block(now.monotonic, block, &mut self.finality);
            }
            let certificate = certificate.filter(|_| epochs.peek().is_none());
            self.finality.handle_final_blocks(now, blocks, certificate, self.chain.get_next_table());
        }
    }

    /// Pauses the chain while it is `2 * stall_heights` above the root and too few signers are reachable to certify any
    /// of it, or while the [`StallLimit`] is reached. That bounds the memory of a stall, and the branches to exchange
    /// after it. To the rest of the protocol, a pause is a disconnection.
    ///
    /// Nodes reach the stall limit at different times. So a node first only stops raising the height limit, and pauses
    /// once the others have stopped too. See `journal/pause-agreement.md`.
    fn update_pause(&mut self, now: Now) {
        let (tree, withheld_reason) = (self.chain.tree(), self.finality.find_withheld_reason(now));
        let is_limit_reached = self.stall_limit.evaluate_progress(now, || Progress {
            final_height: tree.final_block().height(),
            tip_height: tree.tip().height(),
            height_limit: self.chain.find_height_limit().unwrap_or(0),
            highest_prepared_height: self.finality.get_highest_prepared_height(),
            vote_work: tree.tip().vote_work(),
            received_work: tree.get_received_work(),
            signed_heights: [Phase::Prepare, Phase::Commit].map(|phase| self.finality.find_signed_heights(phase)),
            has_timely_quorum: withheld_reason.is_none(),
            signing_weights: self.finality.list_signing_weights(now),
            total_weight: self.finality.get_checkpoint().table.compute_total_weight(),
        });
        let lacks_signers = tree.tip().height() - tree.root().height() >= get_pause_distance(self.chain.parameters())
            && withheld_reason.is_some();
        let is_stopping = (is_limit_reached || lacks_signers) && withheld_reason != Some(PendingReason::Syncing);
        self.finality.set_stall_limit_reached(is_limit_reached);
        self.chain.update_recovery(now.monotonic, is_stopping, |chain| {
            let view = View(chain, &self.confirmation);
            view.select_certificates(&self.finality, &view.get_tip()).first().map(|found| found.statement.height)
        });
        let is_paused = is_stopping && self.chain.is_height_limit_idle(now.monotonic);
        let is_mining_blocked = self.chain.is_mining_blocked(now.monotonic);
        if (is_paused, is_mining_blocked) != (self.is_paused, self.is_mining_blocked) {
            (self.is_paused, self.is_mining_blocked) = (is_paused, is_mining_blocked);
            self.confirmation.record_reconnection(now.monotonic);
        }
    }

    fn finalize_blocks(&mut self, now: Now, proof: FinalityProof, effects: &mut Vec<Effect>) {
        let (tree, signer_risk) = (self.chain.tree(), self.checkpoint().table.signer_risk);
        let last_block = tree.get_block(&proof.headers[0].compute_hash()).expect("a proof names a validated block");
        let mut blocks: Vec<_> = (tree.list_ancestors(last_block))
            .take_while(|block| block.height() > tree.final_block().height())
            .map(|block| {
                let vote_risk =
                    if self.sign_without_margin { 1.0 } else { self.confirmation.get_final_vote_risk(block) };
                (block.block().clone(), BlockRisk { vote_risk, signer_risk })
            })
            .collect();
        blocks.reverse();

        let final_blocks: Vec<Arc<Block>> = blocks.iter().map(|(block, _)| block.clone()).collect();
        let snapshots: Vec<_> =
            final_blocks.iter().filter_map(|block| self.chain.finalize_block(&block.hash())).collect();
        let next_table = self.chain.get_next_table().cloned();
        self.finality.handle_final_blocks(now, &final_blocks, Some(&proof.certificate), next_table.as_ref());
        self.chain.record_commit(now.monotonic, proof.certificate.statement);
        self.finalized_at = Some(now.monotonic);
        effects.push(Effect::Finalize(Finalization { blocks, proof, next_table }));
        effects.extend(snapshots.into_iter().map(Effect::Snapshot));
    }
}

impl Engine for Consensus {
    fn handle_input(&mut self, now: Now, input: Input) {
        let time = now.monotonic;
        match input {
            Input::Message { source, message } => self.handle_message(now, source, message),
            Input::VoteMined(_) if self.is_paused || self.is_mining_blocked => {}
            Input::VoteMined(vote) => {
                self.chain.handle_own_vote(time, vote);
                if !self.is_quorum_lost {
                    self.confirmation.record_own_vote(time, self.chain.tree());
                }
                self.finality.handle_own_vote(&vote);
            }
            Input::PayloadBuilt { request_id, commitment } => {
                let certificates = self.select_certificates(&self.tree().tip().hash());
                self.chain.handle_built_payload(time, request_id, commitment, certificates, &mut self.finality);
            }
            Input::PayloadChecked { block, verdict } => self.chain.handle_payload_verdict(time, block, verdict),
            Input::FinalBlocks { blocks, certificate } => self.handle_final_blocks(now, &blocks, certificate.as_ref()),
            Input::StoredBlock(block) => {
                self.chain.handle_block(time, block, BlockSource::Disk, &mut self.finality);
                self.confirmation.record_reconnection(time);
            }
            Input::PeerConnected(peer) => {
                // A node that starts above the genesis block has missed the votes from before its first connection.
                if self.peers.is_empty() && (self.is_isolated || self.tree().tip().height() > 0) {
                    self.confirmation.record_reconnection(time);
                }
                self.peers.insert(peer);
                self.chain.handle_peer_connected(peer);
                self.finality.handle_peer_connected(peer);
            }
            Input::PeerDisconnected(peer) => {
                self.peers.remove(&peer);
                self.is_isolated = self.peers.is_empty();
                self.chain.handle_peer_disconnected(peer);
                self.finality.handle_peer_disconnected(peer);
            }
            Input::Overloaded(is_overloaded) => self.chain.set_overloaded(is_overloaded),
            Input::Syncing(is_syncing) => {
                if self.chain.is_syncing() && !is_syncing {
                    self.confirmation.record_reconnection(time);
                }
                self.chain.set_syncing(is_syncing);
                self.finality.set_syncing(is_syncing);
            }
        }
    }

    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        self.chain.drain_effects(effects);
        self.finality.poll_messages(now, &View(&self.chain, &self.confirmation), effects);
        let can_increment = self.finality.find_withheld_reason(now).is_none() && !self.stall_limit.is_reached();
        self.chain.raise_height_limit(now.monotonic, can_increment, || self.finality.find_prepared_heights());
        while let Some(proof) = self.finality.find_finality_proof(&self.view()) {
            self.finalize_blocks(now, proof, effects);
        }
        let root = self.finality.find_root(&self.view());
        let interim_root = self.finality.find_interim_root(&self.view());
        let provisional_root = self.finality.find_provisional_root(&self.view()).map(|block| block.hash);
        self.chain.update_fork_choice(now.monotonic, &interim_root.unwrap_or(root), provisional_root);
        self.confirmation.set_interim_root(interim_root.or(provisional_root).is_some());
        let tree = self.chain.tree();
        self.confirmation.set_uncontested_roots(
            self.finality.find_uncontested_roots(|block| tree.get_best_hash(block.height) == Some(block.hash)),
        );
        self.update_pause(now);
        let was_quorum_lost = std::mem::replace(&mut self.is_quorum_lost, self.finality.is_quorum_lost());
        if self.is_quorum_lost && !was_quorum_lost {
            self.confirmation.discard_anchors(now.monotonic);
        }
        self.chain.set_delay_exceeded(self.finality.find_withheld_reason(now) == Some(PendingReason::DelayExceeded));
        let chain_deadline = self.chain.poll_timers(now.monotonic, &self.finality);
        self.chain.drain_effects(effects);
        let confirmation_deadline = self.confirmation.update_confirmations(now.monotonic, self.chain.tree());
        // Without the margin, later votes follow the certificates, so their number bounds nothing.
        if !self.sign_without_margin {
            self.confirmation.poll_lowered_risks(effects);
        }
        let signing_deadline = self.finality.poll_signing(now, &View(&self.chain, &self.confirmation), effects);
        chain_deadline.min(confirmation_deadline).min(signing_deadline)
    }

    fn get_status(&self, now: Now) -> ConsensusStatus {
        self.build_status(now)
    }
}

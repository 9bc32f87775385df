//! The consensus state after one block: all that the validation of its descendants depends on.

use std::{array, collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use nilvara_types::{
    BLOCK_VERSION, BlockBody, BlockHeader, Checkpoint, Domain, FIRST_BLOCK_VERSION, Genesis, Hash, Parameters, Phase,
    SignerTable, Statement, Vote, Work, encode,
};

use super::{
    error::{BlockError, ensure},
    retarget::{Retarget, WINDOW_BLOCK_COUNT, WorkSample, compute_timestamp_quantiles},
    weights::{ParentVotes, PendingWork, WeightWindow},
};
use crate::{ChainSnapshot, SetupError};

/// Returns the version of the encoded state after a block of `block_version`.
fn get_state_version(block_version: u8) -> u8 {
    if block_version == FIRST_BLOCK_VERSION { 2 } else { 3 }
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Ancestor {
    hash: Hash,
    vote_work: Work,
    sample: WorkSample,
    /// Like `sample.cumulative_work`, of the version 1 blocks that are not stalled.
    weighted_work: u128,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Epoch {
    number: u64,
    boundary: Hash,
    table: Arc<SignerTable>,
}

/// The votes on `parent` that one block includes.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct VoteGroup {
    parent: Hash,
    /// Ascending.
    fingerprints: Vec<u64>,
}

/// The votes on one block that a chain includes.
pub(super) struct IncludedVotes<'a>(Vec<&'a [u64]>);

impl IncludedVotes<'_> {
    pub fn count_votes(&self) -> usize {
        self.0.iter().map(|fingerprints| fingerprints.len()).sum()
    }

    pub fn contains_vote(&self, vote: &Vote) -> bool {
        self.0.iter().any(|fingerprints| fingerprints.binary_search(&vote.get_fingerprint()).is_ok())
    }
}

/// Clones share everything large, so each tentative block holds its own state.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct ChainState {
    /// The block and its recent ancestors, oldest first.
    ancestors: VecDeque<Ancestor>,
    /// The votes of the last `late_vote_heights` blocks, oldest first: late votes by ascending parent, then the quorum.
    vote_groups: VecDeque<Arc<Vec<VoteGroup>>>,
    /// The highest block with an included certificate of either phase.
    prepared: Ancestor,
    committed_height: u64,
    /// From the epoch of the last included commit certificate to the epoch of the block's children.
    epochs: Arc<Vec<Epoch>>,
    retarget: Retarget,
    weights: WeightWindow,
    /// `None` after a version 1 block, whose encoded state ends before this field.
    #[borsh(skip)]
    pending_work: Option<PendingWork>,
}

impl ChainState {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let (hash, vote_work) = (genesis.build_block().hash(), genesis.parameters.initial_vote_work);
        let sample = WorkSample::default();
        let block = Ancestor { hash, vote_work, sample, weighted_work: 0 };
        Self {
            ancestors: VecDeque::from([block]),
            vote_groups: VecDeque::new(),
            prepared: block,
            committed_height: 0,
            epochs: Arc::new(vec![Epoch { number: 0, boundary: hash, table: Arc::new(genesis.build_signer_table()) }]),
            retarget: Retarget::new(vote_work),
            weights: WeightWindow::default(),
            pending_work: None,
        }
    }

    pub fn from_snapshot(parameters: &Parameters, snapshot: &ChainSnapshot) -> Result<Self, SetupError> {
        let hash = Hash::compute_raw(Domain::ChainState, &snapshot.chain_state);
        let height = snapshot.block.height();
        ensure!(snapshot.block.header().chain_state_hash == Some(hash), SetupError::SnapshotHash(height));
        let block_version = snapshot.block.header().version;
        let decoded = if block_version == FIRST_BLOCK_VERSION {
            borsh::from_slice::<(u8, Self)>(&snapshot.chain_state)
        } else {
            borsh::from_slice::<(u8, Self, PendingWork)>(&snapshot.chain_state)
                .map(|(version, state, pending_work)| (version, Self { pending_work: Some(pending_work), ..state }))
        };
        let expected_version = get_state_version(block_version);
        let Some((_, mut state)) = decoded.ok().filter(|(version, _)| *version == expected_version) else {
            return Err(SetupError::SnapshotFormat { height, expected_version });
        };
        state.set_block_hash(parameters, snapshot.block.hash());
        Ok(state)
    }

    /// Returns the encoding that `chain_state_hash` commits to. It has zeros for the block's own hash.
    pub fn encode_snapshot(&self, parameters: &Parameters) -> Vec<u8> {
        let mut state = self.clone();
        state.set_block_hash(parameters, Hash::ZERO);
        let mut bytes = encode(&(get_state_version(self.get_block_version()), state));
        bytes.extend(self.pending_work.as_ref().map(encode).unwrap_or_default());
        bytes
    }

    pub fn get_block_version(&self) -> u8 {
        if self.pending_work.is_some() { BLOCK_VERSION } else { FIRST_BLOCK_VERSION }
    }

    pub fn compute_snapshot_hash(&self, parameters: &Parameters) -> Option<Hash> {
        let is_snapshot_height = parameters.is_snapshot_height(self.height());
        is_snapshot_height.then(|| Hash::compute_raw(Domain::ChainState, &self.encode_snapshot(parameters)))
    }

    /// Completes the result of [`Self::apply_body`], once the header that commits to it exists.
    pub fn set_block_hash(&mut self, parameters: &Parameters, hash: Hash) {
        self.ancestors.back_mut().expect("the state holds its own block").hash = hash;
        if parameters.is_epoch_boundary(self.height()) {
            Arc::make_mut(&mut self.epochs).last_mut().expect("the state holds an epoch").boundary = hash;
        }
    }

    fn block(&self) -> &Ancestor {
        self.ancestors.back().expect("the state holds its own block")
    }

    fn child_epoch(&self) -> &Epoch {
        self.epochs.last().expect("the state holds an epoch")
    }

    pub fn height(&self) -> u64 {
        self.block().sample.height
    }

    pub fn get_child_vote_work(&self) -> Work {
        self.retarget.vote_work
    }

    /// Returns the height of the highest block with an included certificate.
    pub fn get_certified_height(&self) -> u64 {
        self.prepared.sample.height
    }

    pub fn is_child_stalled(&self, parameters: &Parameters) -> bool {
        self.height() + 1 - self.committed_height > parameters.stall_heights
    }

    /// Returns the table of the epoch that starts at this block, if the block is a boundary.
    pub fn get_next_table(&self, parameters: &Parameters) -> Option<&SignerTable> {
        parameters.is_epoch_boundary(self.height()).then(|| &*self.child_epoch().table)
    }

    pub fn compute_next_table_hash(&self, parameters: &Parameters) -> Option<Hash> {
        self.get_next_table(parameters).map(SignerTable::compute_hash)
    }

    /// Gives the block's children the table of the children of `parent`.
    pub fn keep_table(&mut self, parent: &Self) {
        let epoch = Arc::make_mut(&mut self.epochs).last_mut().expect("the state holds an epoch");
        epoch.table = parent.child_epoch().table.clone();
    }

    /// Returns the checkpoint of the epoch that the block's children belong to.
    pub fn build_checkpoint(&self, genesis: &Genesis) -> Checkpoint {
        let epoch = self.child_epoch();
        Checkpoint {
            network_id: genesis.compute_network_id(),
            epoch_length: genesis.parameters.epoch_length,
            epoch: epoch.number,
            boundary: epoch.boundary,
            table: SignerTable::clone(&epoch.table),
        }
    }

    fn find_ancestor_index(&self, height: u64) -> Option<usize> {
        let index = height.checked_sub(self.ancestors[0].sample.height)?;
        (height <= self.height()).then_some(index as usize)
    }

    fn find_ancestor(&self, height: u64) -> Option<&Ancestor> {
        self.find_ancestor_index(height).map(|index| &self.ancestors[index])
    }

    pub fn has_ancestor(&self, height: u64, hash: &Hash) -> bool {
        self.find_ancestor(height).is_some_and(|ancestor| ancestor.hash == *hash)
    }

    pub fn find_included_votes(&self, parent: &Hash) -> IncludedVotes<'_> {
        let groups = self.vote_groups.iter().flat_map(|groups| {
            let (quorum, late) = groups.split_last().expect("a block has a quorum");
            let start = late.partition_point(|group| group.parent.get_prefix() < parent.get_prefix());
            late[start..].iter().take_while(|group| group.parent.get_prefix() == parent.get_prefix()).chain([quorum])
        });
        IncludedVotes(groups.filter(|group| group.parent == *parent).map(|group| &group.fingerprints[..]).collect())
    }

    pub fn find_table(&self, statement: &Statement) -> Result<&SignerTable, BlockError> {
        let key = (statement.epoch, statement.boundary);
        let epoch = self.epochs.iter().find(|epoch| (epoch.number, epoch.boundary) == key);
        epoch.map(|epoch| &*epoch.table).ok_or(BlockError::CertificateEpoch(statement.epoch))
    }

    /// Checks that a child may carry a certificate over `statement`.
    pub fn check_statement(&self, statement: &Statement) -> Result<(), BlockError> {
        ensure!(self.has_ancestor(statement.height, &statement.block), BlockError::CertificateTarget(statement.height));
        let included_height = match statement.phase {
            Phase::Prepare => self.prepared.sample.height,
            Phase::Commit => self.committed_height,
        };
        ensure!(statement.height > included_height, BlockError::StaleCertificate(statement.height));
        self.find_table(statement).map(drop)
    }

    /// Checks that a child may include votes on `uncle`, whose parent has `parent_work`. The rest of an uncle header is
    /// not verified: a vote on a forged one costs the same work, after the same ancestor, as a vote on a real one.
    pub fn check_uncle_work(&self, uncle: &BlockHeader, parent_work: Work) -> Result<(), BlockError> {
        let ancestor = self.find_ancestor(uncle.height).ok_or_else(|| BlockError::UncleLink(uncle.compute_hash()))?;
        let is_known_work = [parent_work, ancestor.vote_work].contains(&uncle.vote_work);
        ensure!(is_known_work, BlockError::UncleWork(uncle.compute_hash()));
        Ok(())
    }

    /// Returns the height and the vote work of each block whose votes a child with `uncles` may include.
    fn resolve_vote_parents(
        &self,
        parameters: &Parameters,
        uncles: &[BlockHeader],
    ) -> Result<HashMap<Hash, (u64, Work)>, BlockError> {
        let recent = self.ancestors.iter().rev().take(parameters.late_vote_heights as usize);
        let mut parents: HashMap<_, _> =
            recent.map(|ancestor| (ancestor.hash, (ancestor.sample.height, ancestor.vote_work))).collect();
        for uncle in uncles {
            let hash = uncle.compute_hash();
            let parent = parents.get(&uncle.parent).filter(|(height, _)| height + 1 == uncle.height);
            self.check_uncle_work(uncle, parent.ok_or(BlockError::UncleLink(hash))?.1)?;
            ensure!(parents.insert(hash, (uncle.height, uncle.vote_work)).is_none(), BlockError::DuplicateUncle(hash));
        }
        Ok(parents)
    }

    /// Returns the body's votes by parent: their fingerprints, and the votes themselves.
    fn check_votes<'a>(
        &self,
        parameters: &Parameters,
        body: &'a BlockBody,
    ) -> Result<(Vec<VoteGroup>, Vec<ParentVotes<'a>>), BlockError> {
        let check_work = |vote: &Vote, work| {
            ensure!(vote.meets_work(work), BlockError::InsufficientWork { vote: vote.hash(), work });
            Ok(())
        };
        let vote_work = self.block().vote_work;
        body.votes.iter().try_for_each(|vote| check_work(vote, vote_work))?;
        let mut mined =
            vec![ParentVotes { parent_height: self.height(), vote_work, votes: body.votes.iter().collect() }];
        let mut quorum: Vec<u64> = body.votes.iter().map(Vote::get_fingerprint).collect();
        quorum.sort_unstable();

        let parents = self.resolve_vote_parents(parameters, &body.uncle_headers)?;
        let mut groups = Vec::new();
        for (parent, votes) in group_by_parent(&body.late_votes) {
            let &(height, work) = parents.get(&parent).ok_or(BlockError::LateVoteParent(votes[0].hash()))?;
            let mut included = self.find_included_votes(&parent);
            if parent == self.block().hash {
                included.0.push(&quorum);
            }
            for vote in &votes {
                ensure!(!included.contains_vote(vote), BlockError::DuplicateVote(vote.hash()));
                check_work(vote, work)?;
            }
            let mut fingerprints: Vec<u64> = votes.iter().map(|vote| vote.get_fingerprint()).collect();
            fingerprints.sort_unstable();
            groups.push(VoteGroup { parent, fingerprints });
            mined.push(ParentVotes { parent_height: height, vote_work: work, votes });
        }
        groups.push(VoteGroup { parent: self.block().hash, fingerprints: quorum });
        Ok((groups, mined))
    }

    /// Returns the state after a child with `body`. It lacks the child's hash until [`Self::set_block_hash`].
    pub fn apply_body(&self, genesis: &Genesis, body: &BlockBody) -> Result<Self, BlockError> {
        self.apply_versioned_body(genesis, BLOCK_VERSION, body)
    }

    /// Like [`Self::apply_body`], for a child whose `version` is at least [`Self::get_block_version`].
    pub fn apply_versioned_body(&self, genesis: &Genesis, version: u8, body: &BlockBody) -> Result<Self, BlockError> {
        let parameters = &genesis.parameters;
        let (groups, mined) = self.check_votes(parameters, body)?;
        let mut state = self.clone();
        for certificate in &body.certificates {
            self.check_statement(&certificate.statement)?;
            state.record_certificate(parameters, &certificate.statement);
        }

        let height = self.height() + 1;
        let work: u128 = mined.iter().map(|group| u128::from(group.vote_work) * group.votes.len() as u128).sum();
        let mut child = Ancestor {
            hash: Hash::ZERO,
            vote_work: self.get_child_vote_work(),
            sample: WorkSample {
                timestamp_quantiles: compute_timestamp_quantiles(body),
                height,
                cumulative_work: self.block().sample.cumulative_work + work,
            },
            weighted_work: self.block().weighted_work,
        };
        let (certified_height, is_stalled) = (state.get_certified_height(), self.is_child_stalled(parameters));
        if version > FIRST_BLOCK_VERSION {
            let pending_work = state.pending_work.get_or_insert_default();
            pending_work.add_block(parameters, &mut state.weights, height, certified_height, is_stalled, &mined);
        } else if !is_stalled {
            child.weighted_work += work;
            state.weights.add_votes(parameters, self.child_epoch().number, &mined);
        }
        let ancestor_limit = parameters.stall_heights.max(parameters.late_vote_heights);
        push_bounded(&mut state.ancestors, child, ancestor_limit.saturating_add(WINDOW_BLOCK_COUNT as u64));
        push_bounded(&mut state.vote_groups, Arc::new(groups), parameters.late_vote_heights);
        if parameters.is_epoch_boundary(height) {
            state.start_epoch(genesis);
        }
        Ok(state)
    }

    fn record_certificate(&mut self, parameters: &Parameters, statement: &Statement) {
        if statement.phase == Phase::Commit {
            self.committed_height = statement.height;
            Arc::make_mut(&mut self.epochs).retain(|epoch| epoch.number >= statement.epoch);
        }
        if statement.height > self.prepared.sample.height {
            let index = self.find_ancestor_index(statement.height).expect("a checked statement names an ancestor");
            self.weights.add_contested_work(self.compute_contested_work(parameters, &self.ancestors[index]));
            self.prepared = self.ancestors[index];
            if index >= WINDOW_BLOCK_COUNT {
                let samples = array::from_fn(|offset| self.ancestors[index - WINDOW_BLOCK_COUNT + offset].sample);
                self.retarget.record_blocks(parameters, self.height() + 1, &samples);
            }
        }
    }

    /// Returns the version 1 work between the last certified block and `block`, if they are so far apart that a rival
    /// branch can have grown beyond the range of late votes.
    fn compute_contested_work(&self, parameters: &Parameters, block: &Ancestor) -> u128 {
        let is_contested = block.sample.height - self.prepared.sample.height > parameters.late_vote_heights;
        if is_contested { block.weighted_work - self.prepared.weighted_work } else { 0 }
    }

    fn start_epoch(&mut self, genesis: &Genesis) {
        self.weights.close_epoch(genesis.parameters.window_epochs);
        let window = match &self.pending_work {
            Some(pending_work) => &pending_work.build_table_window(&genesis.parameters, &self.weights, self.height()),
            None => &self.weights,
        };
        let table = window.build_table(genesis, self.compute_contested_work(&genesis.parameters, self.block()));
        let previous = self.child_epoch();
        let table = table.map_or_else(|| previous.table.clone(), Arc::new);
        let epoch = Epoch { number: previous.number + 1, boundary: Hash::ZERO, table };
        Arc::make_mut(&mut self.epochs).push(epoch);
    }
}

/// Returns the groups by ascending parent.
pub(super) fn group_by_parent(votes: &[Vote]) -> Vec<(Hash, Vec<&Vote>)> {
    let mut by_parent: HashMap<Hash, Vec<&Vote>> = HashMap::default();
    for run in votes.chunk_by(|left, right| left.parent() == right.parent()) {
        by_parent.entry(run[0].parent()).or_default().extend(run);
    }
    let mut groups = Vec::from_iter(by_parent);
    groups.sort_unstable_by_key(|(parent, _)| *parent);
    groups
}

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, limit: u64) {
    if queue.len() as u64 >= limit {
        queue.pop_front();
    }
    queue.push_back(value);
}

//! One Byzantine agreement on the base, without a leader and without I/O. `journal/upgrade.md` has the argument.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context as _, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_consensus::Keyring;
use nilvara_types::{
    Certificate, CertificateError, Checkpoint, Domain, Hash, Phase, PublicKey, Signature, SignatureClaim, Signer,
    SignerIndex, Statement, VACANT_KEY, is_quorum,
};

/// The round of a report is its Unix time in these units.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

fn to_report_round(wall_time: Duration) -> u32 {
    (wall_time.as_secs() / REPORT_INTERVAL.as_secs()).try_into().unwrap_or(u32::MAX)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Base {
    pub height: u64,
    pub hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// For the signer's candidate. A copied disk signs no other step until it has caught up with every signer's report.
    Report,
    /// For the base of the newest known quorum of proposals, or else for the signer's candidate.
    Propose,
    /// For a quorum of proposals of the signer's round. A quorum of these decides.
    Accept,
    /// An ordinary commit on the decided base, so that the store and sync treat it like any committed block.
    Commit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    pub step: Step,
    pub round: u32,
    pub base: Base,
}

impl Ballot {
    pub fn to_statement(self, checkpoint: &Checkpoint) -> Statement {
        let boundary = match (self.step, self.round) {
            (Step::Commit, 0) => checkpoint.boundary,
            _ => Hash::compute(Domain::UpgradeBallot, &(checkpoint.boundary, self.step, self.round)),
        };
        let Base { height, hash } = self.base;
        Statement { epoch: checkpoint.epoch, boundary, height, block: hash, phase: Phase::Commit }
    }
}

type Signatures = Vec<(SignerIndex, Signature)>;

/// What a node knows, stores and sends. Each entry is that of the highest round.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Ballots {
    pub by_signer: BTreeMap<(SignerIndex, Step), (Ballot, Signature)>,
    pub quorums: BTreeMap<Step, (Ballot, Signatures)>,
}

pub struct Agreement {
    pub checkpoint: Checkpoint,
    pub ballots: Ballots,
    /// A round ends this long, times its number plus one, after a quorum has reached it.
    round_timeout: Duration,
    round_end: Option<(u32, Duration)>,
    stored_height: u64,
}

impl Agreement {
    pub fn new(checkpoint: Checkpoint, ballots: Ballots, round_timeout: Duration) -> Self {
        Self { checkpoint, ballots, round_timeout, round_end: None, stored_height: 0 }
    }

    /// A quorum of proposals below a committed block is left from an aborted upgrade, after which the old release went on.
    pub fn set_stored_height(&mut self, stored_height: u64) {
        self.stored_height = stored_height;
        self.ballots.quorums.retain(|step, (ballot, _)| *step != Step::Propose || ballot.base.height >= stored_height);
    }

    /// Returns the highest base of the known ballots of `key`, or `u64::MAX` after the decision.
    pub fn get_signed_height(&self, key: &PublicKey) -> u64 {
        let index = self.checkpoint.table.find_index(key);
        let ballots = [Step::Propose, Step::Accept].into_iter().filter_map(|step| self.find_ballot(index?, step));
        ballots.map(|ballot| ballot.base.height).chain(self.find_decision().map(|_| u64::MAX)).max().unwrap_or(0)
    }

    fn is_new_quorum(&self, ballot: Ballot) -> bool {
        (ballot.step != Step::Propose || ballot.base.height >= self.stored_height)
            && self.is_newer(ballot, self.find_quorum(ballot.step))
    }

    fn find_quorum(&self, step: Step) -> Option<Ballot> {
        self.ballots.quorums.get(&step).map(|(ballot, _)| *ballot)
    }

    pub fn find_decision(&self) -> Option<Base> {
        self.find_quorum(Step::Accept).map(|ballot| ballot.base)
    }

    pub fn find_commit_certificate(&self) -> Option<Certificate> {
        self.ballots.quorums.get(&Step::Commit).map(|(ballot, signatures)| self.build_certificate(*ballot, signatures))
    }

    fn build_certificate(&self, ballot: Ballot, signatures: &Signatures) -> Certificate {
        Certificate { statement: ballot.to_statement(&self.checkpoint), signatures: signatures.clone().into() }
    }

    /// Commits on other blocks exist from before the upgrade, and must not displace those on the decided base.
    fn is_newer(&self, ballot: Ballot, known: Option<Ballot>) -> bool {
        (ballot.step != Step::Commit || Some(ballot.base) == self.find_decision())
            && known.is_none_or(|known| known.round < ballot.round)
    }

    fn find_ballot(&self, index: SignerIndex, step: Step) -> Option<Ballot> {
        self.ballots.by_signer.get(&(index, step)).map(|(ballot, _)| *ballot)
    }

    /// Verifies and adopts the newer entries of a peer, up to the first invalid one.
    pub fn merge_ballots(&mut self, keyring: &dyn Keyring, received: Ballots) -> Result<()> {
        for (ballot, signatures) in received.quorums.into_values() {
            if self.is_new_quorum(ballot) {
                let claims = self.build_certificate(ballot, &signatures).list_claims(&self.checkpoint.table)?;
                ensure!(keyring.verify_claims(&claims), CertificateError::InvalidSignature);
                self.ballots.quorums.insert(ballot.step, (ballot, signatures));
            }
        }
        for ((index, _), (ballot, signature)) in received.by_signer {
            if self.is_newer(ballot, self.find_ballot(index, ballot.step)) {
                let signer = self.checkpoint.table.signers.get(usize::from(index));
                let key = signer.context(CertificateError::UnknownSigner(index))?.key;
                let message = ballot.to_statement(&self.checkpoint).compute_signing_hash();
                ensure!(
                    keyring.verify_claims(&[SignatureClaim { key, message, signature }]),
                    "invalid ballot signature"
                );
                self.ballots.by_signer.insert((index, ballot.step), (ballot, signature));
            }
        }
        self.collect_quorums();
        Ok(())
    }

    fn get_weight(&self, index: SignerIndex) -> u128 {
        self.checkpoint.table.signers[usize::from(index)].weight.into()
    }

    fn collect_quorums(&mut self) {
        let mut tallies = BTreeMap::<Ballot, Signatures>::new();
        for ((index, _), (ballot, signature)) in &self.ballots.by_signer {
            tallies.entry(*ballot).or_default().push((*index, *signature));
        }
        let total_weight = self.checkpoint.table.compute_total_weight();
        for (ballot, signatures) in tallies {
            let weight = signatures.iter().map(|(index, _)| self.get_weight(*index)).sum();
            if is_quorum(weight, total_weight) && self.is_new_quorum(ballot) {
                self.ballots.quorums.insert(ballot.step, (ballot, signatures));
            }
        }
    }

    fn find_round(&self, index: SignerIndex) -> Option<u32> {
        [Step::Propose, Step::Accept].into_iter().filter_map(|step| Some(self.find_ballot(index, step)?.round)).max()
    }

    /// Returns the round and the weight of each signer that takes part, highest round first.
    fn list_rounds(&self) -> Vec<(u32, u128)> {
        let indexes = 0..self.checkpoint.table.signers.len() as SignerIndex;
        let mut rounds: Vec<_> =
            indexes.filter_map(|index| Some((self.find_round(index)?, self.get_weight(index)))).collect();
        rounds.sort_unstable_by(|left, right| right.cmp(left));
        rounds
    }

    pub fn compute_participating_share(&self) -> f64 {
        let weight: u128 = self.list_rounds().iter().map(|(_, weight)| weight).sum();
        weight as f64 / self.checkpoint.table.compute_total_weight() as f64
    }

    /// Returns the highest round that over `thirds / 3` of the weight has reached.
    fn find_reached_round(&self, thirds: u128) -> Option<u32> {
        let (total_weight, mut sum) = (self.checkpoint.table.compute_total_weight(), 0);
        self.list_rounds().into_iter().find_map(|(round, weight)| {
            sum += weight;
            (sum * 3 > total_weight * thirds).then_some(round)
        })
    }

    fn select_ballot(&mut self, now: Duration, index: SignerIndex, candidate: Option<Base>) -> Option<Ballot> {
        if let Some(base) = self.find_decision() {
            return self.find_ballot(index, Step::Commit).is_none().then_some(Ballot {
                step: Step::Commit,
                round: 0,
                base,
            });
        }
        let (own_round, proposed) = (self.find_round(index), self.find_quorum(Step::Propose));
        if let Some(ballot) = proposed.map(|ballot| Ballot { step: Step::Accept, ..ballot })
            && Some(ballot.round) >= own_round
            && self.is_newer(ballot, self.find_ballot(index, Step::Accept))
        {
            return Some(ballot);
        }
        let mut round = self.find_reached_round(1).unwrap_or(0);
        if let Some(own_round) = own_round.filter(|own_round| *own_round >= round) {
            self.find_reached_round(2).filter(|reached| *reached >= own_round)?;
            self.round_end.take_if(|(round, _)| *round != own_round);
            let (_, end_time) = self.round_end.get_or_insert((own_round, now + self.round_timeout * (own_round + 1)));
            round = (now >= *end_time).then_some(own_round + 1)?;
        }
        Some(Ballot { step: Step::Propose, round, base: proposed.map(|ballot| ballot.base).or(candidate)? })
    }

    /// Signs what is due. The caller makes `ballots` durable before it sends them.
    pub fn sign_ballots(&mut self, now: Duration, keyring: &dyn Keyring, candidate: Option<Base>) {
        let Some(index) = self.checkpoint.table.find_index(&keyring.public_key()) else { return };
        while let Some(ballot) = self.select_ballot(now, index, candidate) {
            self.sign_ballot(keyring, index, ballot);
        }
    }

    fn sign_ballot(&mut self, keyring: &dyn Keyring, index: SignerIndex, ballot: Ballot) {
        let signature = keyring.sign(&ballot.to_statement(&self.checkpoint).compute_signing_hash());
        self.ballots.by_signer.insert((index, ballot.step), (ballot, signature));
        self.collect_quorums();
    }

    /// Returns the signers that have no report at or below `height` since the Unix time `start_time`. An older report may be
    /// the replay of a signer that has upgraded since.
    pub fn list_unreported_signers(&self, height: u64, start_time: Duration) -> impl Iterator<Item = &Signer> {
        // The first round that begins at or after `start_time`.
        let min_round = to_report_round(start_time + REPORT_INTERVAL - Duration::from_nanos(1));
        (0..).zip(&self.checkpoint.table.signers).filter_map(move |(index, signer)| {
            let report = self.find_ballot(index, Step::Report);
            let has_report = report.is_some_and(|report| report.base.height <= height && report.round >= min_round);
            (!has_report && signer.key != VACANT_KEY).then_some(signer)
        })
    }

    /// Returns whether no quorum can form without the signers that have reported.
    fn requires_copies(&self) -> bool {
        let other_signers = self.list_unreported_signers(u64::MAX, Duration::ZERO);
        let other_weight = other_signers.map(|signer| u128::from(signer.weight)).sum();
        !is_quorum(other_weight, self.checkpoint.table.compute_total_weight())
    }

    /// Returns the signers without a report since `start_time`, except those that take part and need not report.
    pub fn list_missing_signers(&self, start_time: Duration) -> impl Iterator<Item = &Signer> {
        let requires_copies = self.requires_copies();
        self.list_unreported_signers(u64::MAX, start_time).filter(move |signer| {
            requires_copies
                || self.checkpoint.table.find_index(&signer.key).and_then(|index| self.find_round(index)).is_none()
        })
    }

    /// Signs a report per [`REPORT_INTERVAL`] until the decision. A trusted disk reports only once no quorum can form without
    /// copies.
    pub fn sign_report(&mut self, keyring: &dyn Keyring, base: Base, is_copy: bool, wall_time: Duration) {
        let Some(index) = self.checkpoint.table.find_index(&keyring.public_key()) else { return };
        let is_needed = is_copy || self.requires_copies();
        let report = Ballot { step: Step::Report, round: to_report_round(wall_time), base };
        if is_needed && self.find_decision().is_none() && self.is_newer(report, self.find_ballot(index, Step::Report)) {
            self.sign_ballot(keyring, index, report);
        }
    }
}

//! The echoes of recent votes, and which of them provably follow this node's prepare (section V).
//!
//! A nonce has a tag of only 56 bits, so an attacker could search for a digest that fits a vote from its hoard. One such attempt
//! succeeds with a probability of at most `hoarded attempts / 2^56` times that of a mining attempt, and yields one vote, because
//! each tag counts once. [`MAX_HOARD_ATTEMPTS`] keeps that gain under [`ECHO_RATE_FACTOR`].

use std::{collections::BTreeMap, sync::Arc};

use foldhash::{HashMap, HashSet};
use nilvara_types::{
    MAX_ECHO_DIGESTS, NONCES_PER_SALT, PrepareDigest, Signature, SignerIndex, SignerSet, Statement, Vote, VoteEcho,
};

/// Echoes on a block count while the attacker cannot have made more attempts than this on it.
pub(crate) const MAX_HOARD_ATTEMPTS: f64 = (1_u64 << 46) as f64;
pub(crate) const ECHO_RATE_FACTOR: f64 = 1.001;

#[derive(Default)]
struct BlockEchoes {
    tags: HashSet<u64>,
    /// Those of other miners that name this node's prepare, until the node has every prepare of that digest. By the index of
    /// the first digest that names it, which is the *depth* of the prepared block below the vote's.
    unverified: [Vec<Arc<VoteEcho>>; MAX_ECHO_DIGESTS],
}

/// By the statement of the prepares.
#[derive(Default)]
pub(crate) struct EchoPool(BTreeMap<Statement, BlockEchoes>);

impl EchoPool {
    /// Adds the echo of the verified `vote`, with at most [`MAX_ECHO_DIGESTS`], and returns whether its tag is new and the block has under `max_count`.
    pub fn insert_echo(
        &mut self,
        statement: Statement,
        (vote, echo): (&Vote, &Arc<VoteEcho>),
        own_index: Option<SignerIndex>,
        max_count: usize,
    ) -> bool {
        let echoes = self.0.entry(statement).or_default();
        let is_new = echoes.tags.len() < max_count && echoes.tags.insert(vote.nonce() / NONCES_PER_SALT);
        if let Some(index) = own_index.filter(|index| is_new && *index != echo.miner_index)
            && let Some(depth) = echo.digests.iter().position(|digest| digest.signers.has_signer(index))
        {
            echoes.unverified[depth].push(echo.clone());
        }
        is_new
    }

    /// Returns each statement and depth that has unverified echoes.
    pub fn list_unverified(&self) -> Vec<(Statement, usize)> {
        let entries = self.0.iter().flat_map(|(statement, echoes)| {
            (0..MAX_ECHO_DIGESTS).filter(|depth| !echoes.unverified[*depth].is_empty()).map(|depth| (*statement, depth))
        });
        entries.collect()
    }

    /// Removes the unverified echoes whose digest at `depth` names only signers of `prepares`, and returns how many of those
    /// digests are right.
    pub fn verify_echoes(&mut self, statement: &Statement, depth: usize, prepares: &[(SignerIndex, Signature)]) -> u32 {
        let Some(echoes) = self.0.get_mut(statement) else { return 0 };
        let (held_signers, mut valid_count) = (SignerSet::new(prepares.iter().map(|entry| entry.0).collect()), 0);
        // Most miners hold the same prepares, and a digest of 800 hashes 13 kB.
        let mut expected_digests = HashMap::default();
        echoes.unverified[depth].retain(|echo| {
            let digest = &echo.digests[depth];
            let is_complete = digest.signers.is_subset(&held_signers);
            if is_complete {
                let named = prepares.iter().filter(|(index, _)| digest.signers.has_signer(*index));
                let expected =
                    expected_digests.entry(digest.signers.clone()).or_insert_with(|| PrepareDigest::new(named));
                valid_count += u32::from(expected == digest);
            }
            !is_complete
        });
        valid_count
    }

    /// Drops the unverified echoes on a block that no longer needs them.
    pub fn discard_unverified(&mut self, statement: &Statement) {
        self.0.get_mut(statement).into_iter().for_each(|echoes| echoes.unverified = Default::default());
    }

    pub fn prune_heights(&mut self, lowest_height: u64) {
        self.0.retain(|statement, _| statement.height >= lowest_height);
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Hash, Phase, PublicKey};

    use super::*;

    const STATEMENT: Statement =
        Statement { epoch: 0, boundary: Hash::ZERO, height: 1, block: Hash::ZERO, phase: Phase::Prepare };
    const OWN_INDEX: SignerIndex = 9;

    fn create_prepares(signers: &[SignerIndex]) -> Vec<(SignerIndex, Signature)> {
        signers.iter().map(|index| (*index, Signature([*index as u8; 64]))).collect()
    }

    fn create_echo(salt: u64, prepares: &[(SignerIndex, Signature)]) -> VoteEcho {
        VoteEcho { miner_index: 0, timestamp_ms: 0, salt, counter: 0, digests: vec![PrepareDigest::new(prepares)] }
    }

    fn insert_echo(pool: &mut EchoPool, echo: VoteEcho) -> bool {
        let vote = echo.to_vote(&STATEMENT, PublicKey::default());
        pool.insert_echo(STATEMENT, (&vote, &Arc::new(echo)), Some(OWN_INDEX), 16)
    }

    #[test]
    fn an_echo_counts_once_and_only_when_every_named_prepare_has_arrived() {
        let (mut pool, prepares) = (EchoPool::default(), create_prepares(&[0, OWN_INDEX, 17]));
        assert!(insert_echo(&mut pool, create_echo(1, &prepares)));
        assert!(!insert_echo(&mut pool, VoteEcho { counter: 1, ..create_echo(1, &prepares) }));
        assert_eq!(pool.verify_echoes(&STATEMENT, 0, &prepares[..2]), 0);
        assert_eq!(pool.verify_echoes(&STATEMENT, 0, &create_prepares(&[0, 3, OWN_INDEX, 17])), 1);
        assert_eq!(pool.verify_echoes(&STATEMENT, 0, &prepares), 0);
    }

    #[test]
    fn echoes_that_name_the_same_signers_are_checked_each_and_in_either_encoding() {
        let (sparse_signers, dense_signers) = (vec![OWN_INDEX, 700], Vec::from_iter(0..=700));
        for (named, held) in [(&sparse_signers, &dense_signers), (&vec![8, OWN_INDEX], &vec![8, OWN_INDEX, 700])] {
            let (mut pool, mut prepares) = (EchoPool::default(), create_prepares(named));
            assert!([1, 2].iter().all(|salt| insert_echo(&mut pool, create_echo(*salt, &prepares))));
            prepares[1].1 = Signature([1; 64]);
            assert!(insert_echo(&mut pool, create_echo(3, &prepares)));
            let fewer_signers = Vec::from_iter(held.iter().copied().filter(|index| *index != named[1]));
            assert_eq!(pool.verify_echoes(&STATEMENT, 0, &create_prepares(&fewer_signers)), 0);
            assert_eq!(pool.verify_echoes(&STATEMENT, 0, &create_prepares(held)), 2);
            assert!(pool.list_unverified().is_empty());
        }
    }

    #[test]
    fn an_echo_without_the_own_prepare_does_not_count() {
        let (mut pool, prepares) = (EchoPool::default(), create_prepares(&[0, OWN_INDEX]));
        let guessed_prepares = [prepares[0], (OWN_INDEX, Signature([1; 64]))];
        let own_echo = VoteEcho { miner_index: OWN_INDEX, ..create_echo(3, &prepares) };
        for echo in [create_echo(1, &prepares[..1]), create_echo(2, &guessed_prepares), own_echo] {
            assert!(insert_echo(&mut pool, echo));
        }
        assert_eq!(pool.verify_echoes(&STATEMENT, 0, &prepares), 0);
        assert!(pool.list_unverified().is_empty());
    }

    #[test]
    fn an_echo_counts_only_at_the_first_digest_that_names_the_own_prepare() {
        // The first digest is a bitmap, and the others are lists.
        let (mut pool, late_prepares) = (EchoPool::default(), create_prepares(&[OWN_INDEX, 700]));
        let digests = [&create_prepares(&[0, 1]), &late_prepares, &late_prepares].map(PrepareDigest::new).to_vec();
        assert_eq!(Vec::from_iter(digests.iter().map(|digest| digest.signers.count_bytes())), [1, 4, 4]);
        assert!(insert_echo(&mut pool, VoteEcho { digests, ..create_echo(1, &[]) }));
        assert_eq!(pool.verify_echoes(&STATEMENT, 1, &late_prepares[..1]), 0);
        assert_eq!([0, 1, 2].map(|depth| pool.verify_echoes(&STATEMENT, depth, &late_prepares)), [0, 1, 0]);
    }
}

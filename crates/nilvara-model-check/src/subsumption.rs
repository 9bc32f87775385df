//! The states of a search, without those that another state subsumes.
//!
//! A state subsumes another with the same certificates if, after some renaming, each of its signers has signed at
//! least as much and can simulate the other's. More signatures and lower reports never disable a step, so the
//! subsuming state reaches every conflict that the other one reaches.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};

use crate::{
    automaton::{AutomatonState, Event},
    config::MAX_HONEST_COUNT,
    model::Statements,
};

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct SignerState {
    pub automaton_index: u32,
    /// Everything that the key has signed and that has no certificate yet.
    pub signatures: Statements,
    /// The epoch and height of the highest report so far.
    pub highest_report: (u8, u8),
    /// A bit for each signer whose report has arrived.
    pub reporters: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct NetworkState {
    pub signers: [SignerState; MAX_HONEST_COUNT],
    pub certificates: Statements,
}

struct Subsumption<'a> {
    automaton: &'a [AutomatonState],
    honest_count: usize,
    /// Whether the automaton state of the first index simulates that of the second.
    simulates: Vec<Vec<bool>>,
}

impl<'a> Subsumption<'a> {
    /// Computes the greatest simulation. A signer that needs no reports simulates their arrival by doing nothing.
    fn new(automaton: &'a [AutomatonState], honest_count: usize) -> Self {
        let compare_reports = |strong: &AutomatonState| {
            let is_covered = |report| strong.report.is_some_and(|lowest| lowest <= report);
            Vec::from_iter(automaton.iter().map(|weak| weak.report.is_none_or(is_covered)))
        };
        let (mut simulates, mut has_changed) = (Vec::from_iter(automaton.iter().map(compare_reports)), true);
        while std::mem::take(&mut has_changed) {
            for (strong_index, strong) in automaton.iter().enumerate().rev() {
                for (weak_index, weak) in automaton.iter().enumerate() {
                    let is_matched = |&(event, weak_next): &(Event, u32)| {
                        let is_idle = matches!(event, Event::Reports(_)) && !strong.needs_reports;
                        let next = if is_idle { Some(strong_index as u32) } else { strong.find_successor(event) };
                        next.is_some_and(|next| simulates[next as usize][weak_next as usize])
                    };
                    if simulates[strong_index][weak_index] && !weak.transitions.iter().all(is_matched) {
                        (simulates[strong_index][weak_index], has_changed) = (false, true);
                    }
                }
            }
        }
        Self { automaton, honest_count, simulates }
    }

    fn is_subsumed(&self, weak: &NetworkState, strong: &NetworkState) -> bool {
        self.extend_renaming(weak, strong, &mut [0; MAX_HONEST_COUNT], 0)
    }

    /// `renaming` maps the first `count` signers of `weak` to signers of `strong`.
    fn extend_renaming(
        &self,
        weak: &NetworkState,
        strong: &NetworkState,
        renaming: &mut [usize],
        count: usize,
    ) -> bool {
        if count == self.honest_count {
            return (0..count).all(|index| {
                let (weak, strong) = (weak.signers[index], strong.signers[renaming[index]]);
                let reporters: u8 = (0..count).map(|bit| (weak.reporters >> bit & 1) << renaming[bit]).sum();
                !self.automaton[strong.automaton_index as usize].needs_reports
                    || (reporters == strong.reporters && strong.highest_report <= weak.highest_report)
            });
        }
        (0..self.honest_count).any(|index| {
            let (weak_signer, strong_signer) = (weak.signers[count], strong.signers[index]);
            renaming[count] = index;
            weak_signer.signatures & !strong_signer.signatures == 0
                && self.simulates[strong_signer.automaton_index as usize][weak_signer.automaton_index as usize]
                && !renaming[..count].contains(&index)
                && self.extend_renaming(weak, strong, renaming, count + 1)
        })
    }
}

/// Numbers the states in the order of their insertion. The initial state has index 0.
pub struct StateSet<'a> {
    subsumption: Subsumption<'a>,
    /// Saves the comparisons for a state that was offered before.
    offered: HashSet<NetworkState>,
    /// The states that no other subsumes, with their indexes, by their certificates.
    antichains: HashMap<Statements, Vec<(usize, NetworkState)>>,
    unexplored: BTreeMap<usize, NetworkState>,
    state_count: usize,
}

impl<'a> StateSet<'a> {
    pub fn new(automaton: &'a [AutomatonState], honest_count: usize) -> Self {
        let (offered, antichains, unexplored, state_count) = Default::default();
        let subsumption = Subsumption::new(automaton, honest_count);
        let mut states = Self { subsumption, offered, antichains, unexplored, state_count };
        states.insert_state(NetworkState::default());
        states
    }

    /// Returns `false` if an earlier state subsumes `state`.
    pub fn insert_state(&mut self, state: NetworkState) -> bool {
        let (antichain, subsumption) = (self.antichains.entry(state.certificates).or_default(), &self.subsumption);
        if !self.offered.insert(state)
            || antichain.iter().rev().any(|(_, other)| subsumption.is_subsumed(&state, other))
        {
            return false;
        }
        for (index, _) in antichain.extract_if(.., |(_, other)| subsumption.is_subsumed(other, &state)) {
            self.unexplored.remove(&index);
        }
        antichain.push((self.state_count, state));
        self.unexplored.insert(self.state_count, state);
        self.state_count += 1;
        true
    }

    pub fn take_unexplored(&mut self) -> Option<(usize, NetworkState)> {
        self.unexplored.pop_first()
    }
}

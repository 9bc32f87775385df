//! The minimal deterministic automaton with the observable behavior of one [`Signer`].
//!
//! Restarts, resumptions, epoch changes and commit decisions send nothing, and multiply a signer's states by thousands.
//! The subset construction hides them, and partition refinement merges the subsets with equal futures. Neither needs to
//! know what a field of the signing rules means.

use std::{collections::BTreeMap, rc::Rc};

use foldhash::{HashMap, HashSet, fast::RandomState};
use indexmap::IndexSet;
use nilvara_consensus::signing::Position;

use crate::{
    Restarts,
    model::{Model, Statements, list_statements},
    signer::Signer,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Event {
    Sign(Statements),
    ReplaceDisk,
    /// Enough reports have arrived, of which this is the highest.
    Reports(Position),
    /// A certificate has formed.
    Certificate(Statements),
}

/// State 0 of an automaton is the initial one.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct AutomatonState {
    /// The lowest report that the signer can give and that counts.
    pub report: Option<Position>,
    pub needs_reports: bool,
    /// The index of the next state, by ascending event.
    pub transitions: Vec<(Event, u32)>,
}

impl AutomatonState {
    pub fn find_successor(&self, event: Event) -> Option<u32> {
        let index = self.transitions.binary_search_by_key(&event, |transition| transition.0).ok()?;
        Some(self.transitions[index].1)
    }

    pub fn follow_event(&self, event: Event) -> u32 {
        self.find_successor(event).expect("every possible report and certificate has a transition")
    }
}

/// Ascending indexes into [`Explorer::signers`].
type Subset = Vec<u32>;

/// What any signer can have done while certain certificates exist.
#[derive(Default)]
struct Possibilities {
    signatures: Statements,
    reports: HashSet<Position>,
    /// A restart from each state that a disk can have held.
    restored_signers: Subset,
}

struct Explorer<'a> {
    model: &'a Model<'a>,
    /// The initial signer comes first.
    signers: IndexSet<Signer, RandomState>,
    /// By certificates and signer index.
    steps: HashMap<(Statements, u32), Steps>,
    possibilities: HashMap<Statements, Rc<Possibilities>>,
}

type Steps = Rc<[(Statements, u32)]>;

/// Returns `indexes` and everything that `list_successors` reaches from them.
fn compute_closure(mut indexes: Vec<u32>, mut list_successors: impl FnMut(u32, &mut Vec<u32>)) -> Subset {
    let mut visited = HashSet::default();
    while let Some(index) = indexes.pop() {
        if visited.insert(index) {
            list_successors(index, &mut indexes);
        }
    }
    indexes.extend(visited);
    indexes.sort_unstable();
    indexes
}

impl Explorer<'_> {
    fn intern_signer(&mut self, signer: Signer) -> u32 {
        self.signers.insert_full(signer).0 as u32
    }

    fn get_signer(&self, index: u32) -> &Signer {
        &self.signers[index as usize]
    }

    fn list_steps(&mut self, certificates: Statements, index: u32) -> Steps {
        let compute_steps = || {
            let steps = self.signers[index as usize].list_steps(self.model, certificates).into_iter();
            steps.map(|(signatures, next)| (signatures, self.signers.insert_full(next).0 as u32)).collect()
        };
        self.steps.entry((certificates, index)).or_insert_with(compute_steps).clone()
    }

    fn add_silent_steps(&mut self, certificates: Statements, indexes: Vec<u32>) -> Subset {
        compute_closure(indexes, |index, successors| {
            successors
                .extend(self.list_steps(certificates, index).iter().filter(|step| step.0 == 0).map(|step| step.1));
        })
    }

    fn compute_possibilities(&mut self, certificates: Statements) -> Rc<Possibilities> {
        if let Some(possibilities) = self.possibilities.get(&certificates) {
            return possibilities.clone();
        }
        let mut result = Possibilities::default();
        compute_closure(vec![0], |index, successors| {
            for &(signatures, next) in self.list_steps(certificates, index).iter() {
                result.signatures |= signatures;
                successors.push(next);
            }
            let signer = self.get_signer(index).clone();
            result.reports.extend(signer.get_report(self.model));
            if signer.needs_reports() {
                successors.push(self.intern_signer(signer.receive_reports(Position::default())));
            }
            if self.model.config.restarts == Restarts::AnyDisk {
                let restored = signer.replace_disk(self.model).map(|signer| self.intern_signer(signer));
                result.restored_signers.extend(restored);
                successors.extend(restored);
            }
        });
        result.restored_signers = self.add_silent_steps(certificates, result.restored_signers);
        self.possibilities.entry(certificates).or_insert(Rc::new(result)).clone()
    }

    /// Returns the signers that each event leads to from `subset`, before their silent steps.
    fn list_events(&mut self, certificates: Statements, subset: &Subset) -> BTreeMap<Event, Vec<u32>> {
        let (possibilities, mut events) = (self.compute_possibilities(certificates), BTreeMap::<_, Vec<_>>::new());
        for &index in subset {
            for &(signatures, next) in self.list_steps(certificates, index).iter().filter(|step| step.0 != 0) {
                events.entry(Event::Sign(signatures)).or_default().push(next);
            }
            if self.get_signer(index).needs_reports() {
                for &report in &possibilities.reports {
                    let next = self.intern_signer(self.get_signer(index).receive_reports(report));
                    events.entry(Event::Reports(report)).or_default().push(next);
                }
            }
        }
        // All approvers stop before the first one approves. The recovery model covers disks that are replaced after that.
        if !possibilities.restored_signers.is_empty() && !self.get_signer(subset[0]).is_stopped() {
            events.insert(Event::ReplaceDisk, possibilities.restored_signers.clone());
        }
        let new_certificates = list_statements(possibilities.signatures & !certificates);
        events.extend(new_certificates.map(|statement| (Event::Certificate(statement), subset.clone())));
        events
    }
}

/// Returns the automaton, and the number of distinct states of the signer that it stands for.
pub fn build_automaton(model: &Model) -> (Vec<AutomatonState>, usize) {
    let mut initial_signer = Signer::start(model, None, true);
    initial_signer.resume_without_limits();
    let signers = IndexSet::from_iter([initial_signer]);
    let mut explorer = Explorer { model, signers, steps: HashMap::default(), possibilities: HashMap::default() };
    let mut subsets = IndexSet::<_, RandomState>::from_iter([(0, explorer.add_silent_steps(0, vec![0]))]);
    let mut states = Vec::new();
    while let Some((certificates, subset)) = subsets.get_index(states.len()).cloned() {
        let mut transitions = Vec::new();
        for (event, indexes) in explorer.list_events(certificates, &subset) {
            let certificates =
                if let Event::Certificate(statement) = event { certificates | statement } else { certificates };
            let (index, _) = subsets.insert_full((certificates, explorer.add_silent_steps(certificates, indexes)));
            transitions.push((event, index as u32));
        }
        let mut signers = subset.iter().map(|&index| explorer.get_signer(index));
        let report = signers.clone().filter_map(|signer| signer.get_report(model)).min();
        states.push(AutomatonState { report, needs_reports: signers.any(Signer::needs_reports), transitions });
    }
    (minimize_automaton(&states), explorer.signers.len())
}

/// Moore's algorithm: splits classes of states until all members have the same outputs and successor classes.
fn minimize_automaton(states: &[AutomatonState]) -> Vec<AutomatonState> {
    let mut class_indexes = vec![0; states.len()];
    loop {
        let mut classes = IndexSet::<_, RandomState>::default();
        let classify_state = |state: &AutomatonState| {
            let transitions = state.transitions.iter().map(|&(event, next)| (event, class_indexes[next as usize]));
            classes.insert_full(AutomatonState { transitions: transitions.collect(), ..*state }).0 as u32
        };
        let refined_indexes: Vec<_> = states.iter().map(classify_state).collect();
        if refined_indexes == class_indexes {
            return classes.into_iter().collect();
        }
        class_indexes = refined_indexes;
    }
}

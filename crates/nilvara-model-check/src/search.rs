//! Breadth-first search over the signers' joint states.

use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexSet;

use crate::{
    Action, ConfigError, ModelConfig,
    block_tree::{BlockTree, StatementSet},
    signer::{Environment, Membership, Signer},
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// No reachable state has conflicting final blocks.
    Safe,
    /// A shortest sequence of (signer index, action) that ends with conflicting final blocks.
    Conflict(Vec<(usize, Action)>),
    /// The search exceeded `max_state_count` without a conflict.
    Incomplete,
}

#[derive(Clone, Debug)]
pub struct Report {
    pub outcome: Outcome,
    /// States that differ only in the order of the signers count once.
    pub state_count: usize,
    /// The highest final block in any state. Shows that the rules are not safe merely by refusing everything.
    pub max_final_height: u64,
}

/// The honest signers, as sorted indexes into [`Search::signers`].
type JointState = [u32; 4];

struct Search<'a> {
    config: &'a ModelConfig,
    tree: BlockTree,
    signers: IndexSet<Signer, RandomState>,
    /// Caches the successors of a signer under a set of certificates.
    successors: HashMap<(u32, StatementSet), Vec<u32>>,
}

impl Search<'_> {
    fn build_initial_state(&mut self) -> JointState {
        use Membership::{EveryEpoch, FirstEpoch, LaterEpochs, NoEpoch};
        let memberships = match self.config.changes_table {
            true => [EveryEpoch, EveryEpoch, FirstEpoch, LaterEpochs],
            false => [EveryEpoch, EveryEpoch, EveryEpoch, NoEpoch],
        };
        sort_state(std::array::from_fn(|index| {
            let restart_count = if index < self.config.restarting_signer_count { self.config.restart_count } else { 0 };
            self.signers.insert_full(Signer::new(memberships[index], restart_count)).0 as u32
        }))
    }

    /// Returns the statements that two honest signers have signed.
    fn collect_certificates(&self, state: JointState) -> StatementSet {
        let (mut once, mut twice) = (StatementSet::default(), StatementSet::default());
        for signed in state.map(|index| self.signers[index as usize].signed) {
            twice.prepares |= once.prepares & signed.prepares;
            twice.commits |= once.commits & signed.commits;
            once.prepares |= signed.prepares;
            once.commits |= signed.commits;
        }
        twice
    }

    fn list_steps(&mut self, signer: u32, certificates: StatementSet) -> Vec<(Action, u32)> {
        let environment = Environment { tree: &self.tree, certificates, weakening: self.config.weakening };
        let steps = self.signers[signer as usize].list_steps(environment);
        steps.into_iter().map(|(action, next)| (action, self.signers.insert_full(next).0 as u32)).collect()
    }

    fn list_successors(&mut self, signer: u32, certificates: StatementSet) -> &[u32] {
        if !self.successors.contains_key(&(signer, certificates)) {
            let mut successors: Vec<_> = self.list_steps(signer, certificates).iter().map(|step| step.1).collect();
            successors.sort_unstable();
            successors.dedup();
            self.successors.insert((signer, certificates), successors);
        }
        &self.successors[&(signer, certificates)]
    }

    /// Replays `path`, which starts at the initial state, without reordering the signers.
    fn build_trace(&mut self, path: &[JointState]) -> Vec<(usize, Action)> {
        let mut state = path[0];
        let find_step = |expected: &JointState| {
            let certificates = self.collect_certificates(state);
            let (index, (action, next)) = (0..state.len())
                .flat_map(|index| {
                    self.list_steps(state[index], certificates).into_iter().map(move |step| (index, step))
                })
                .find(|&(index, (_, next))| replace_signer(state, index, next) == *expected)
                .expect("consecutive states of a path differ by one step");
            state[index] = next;
            (index, action)
        };
        path[1..].iter().map(find_step).collect()
    }
}

fn sort_state(mut state: JointState) -> JointState {
    state.sort_unstable();
    state
}

fn replace_signer(mut state: JointState, index: usize, signer: u32) -> JointState {
    state[index] = signer;
    sort_state(state)
}

pub fn check_model(config: &ModelConfig) -> Result<Report, ConfigError> {
    let tree = BlockTree::new(config)?;
    let mut search = Search { config, tree, signers: IndexSet::default(), successors: HashMap::default() };
    let mut states: IndexSet<JointState, RandomState> = IndexSet::from_iter([search.build_initial_state()]);
    let mut parent_indexes = vec![0];
    let (mut outcome, mut max_final_height) = (Outcome::Safe, 0);
    for state_index in 0_u32.. {
        let Some(&state) = states.get_index(state_index as usize) else { break };
        let certificates = search.collect_certificates(state);
        let final_blocks = search.tree.collect_final_blocks(certificates);
        if !search.tree.is_chain(final_blocks) {
            let find_parent = |&index: &u32| (index > 0).then(|| parent_indexes[index as usize]);
            let mut path: Vec<_> =
                std::iter::successors(Some(state_index), find_parent).map(|index| states[index as usize]).collect();
            path.reverse();
            outcome = Outcome::Conflict(search.build_trace(&path));
            break;
        }
        if states.len() > config.max_state_count as usize {
            outcome = Outcome::Incomplete;
            break;
        }
        max_final_height = max_final_height.max(u64::from(final_blocks.count_ones()) - 1);
        for (index, signer) in state.into_iter().enumerate() {
            for &next in search.list_successors(signer, certificates) {
                if states.insert(replace_signer(state, index, next)) {
                    parent_indexes.push(state_index);
                }
            }
        }
    }
    Ok(Report { outcome, state_count: states.len(), max_final_height })
}

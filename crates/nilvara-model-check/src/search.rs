//! Breadth-first search over the states of all honest signers.

use nilvara_types::is_quorum;

use crate::{
    ConfigError, ModelConfig, Weakening,
    automaton::{AutomatonState, Event, build_automaton},
    model::{Model, Statements, WAIVER, list_statements},
    subsumption::{NetworkState, SignerState, StateSet},
};
use nilvara_consensus::signing::Term;

/// Rule R2's share of the weight after its timeout.
const REPORT_PERCENTAGE: u32 = 60;

#[derive(Debug, PartialEq)]
pub enum Outcome {
    Safe,
    /// A sequence of signatures, disk replacements and reports that leads to a conflict.
    Conflict(Vec<String>),
    /// A search reached `max_state_count`.
    Incomplete,
    /// A search never committed a block at its contested position, so it proves nothing.
    Vacuous,
}

/// The counts are sums over the searches.
#[derive(Debug)]
pub struct Report {
    pub outcome: Outcome,
    /// The states of one signer with the node's signing rules.
    pub signer_state_count: usize,
    pub automaton_state_count: usize,
    pub network_state_count: usize,
}

#[derive(Clone, Copy)]
enum Action {
    Sign(Statements),
    ReplaceDisk,
    ReceiveReport { reporter_index: usize },
}

/// How a state was first reached.
#[derive(Clone, Copy)]
struct Step {
    state_index: usize,
    signer_index: usize,
    action: Action,
}

struct Search<'a> {
    model: &'a Model<'a>,
    automaton: Vec<AutomatonState>,
    honest_count: usize,
    /// How many honest signers must report, if all faulty ones do.
    required_report_count: u32,
    required_waiver_count: u32,
}

/// Runs one search for each position that can be contested, until one does not end as safe.
pub fn check_model(config: &ModelConfig) -> Result<Report, ConfigError> {
    config.check_ranges()?;
    let mut report =
        Report { outcome: Outcome::Safe, signer_state_count: 0, automaton_state_count: 0, network_state_count: 0 };
    let report_count = (u32::from(config.honest_count + config.faulty_count) * REPORT_PERCENTAGE).div_ceil(100);
    for model in &Model::list_models(config) {
        let (automaton, signer_state_count) = build_automaton(model);
        report.signer_state_count += signer_state_count;
        report.automaton_state_count += automaton.len();
        let required_waiver_count = report_count - u32::from(config.faulty_count);
        let required_report_count = required_waiver_count - u32::from(model.is_weakened(Weakening::FewerReports));
        let search = Search {
            model,
            automaton,
            honest_count: config.honest_count.into(),
            required_report_count,
            required_waiver_count,
        };
        let (outcome, state_count) = search.explore_states();
        (report.outcome, report.network_state_count) = (outcome, report.network_state_count + state_count);
        if report.outcome != Outcome::Safe {
            break;
        }
    }
    Ok(report)
}

impl Search<'_> {
    fn explore_states(&self) -> (Outcome, usize) {
        let (mut states, mut steps) = (StateSet::new(&self.automaton, self.honest_count), vec![None]);
        let mut outcome = Outcome::Vacuous;
        while let Some((state_index, state)) = states.take_unexplored() {
            if self.model.has_conflict(state.certificates) {
                let path = std::iter::successors(steps[state_index], |step: &Step| steps[step.state_index]);
                let trace = Vec::from_iter(path).into_iter().rev().map(|step| self.describe_step(step));
                return (Outcome::Conflict(trace.collect()), steps.len());
            }
            if steps.len() > self.model.config.max_state_count as usize {
                return (Outcome::Incomplete, steps.len());
            }
            if self.model.has_committed_rival(state.certificates) {
                outcome = Outcome::Safe;
            }
            self.visit_successors(&state, |signer_index, action, next| {
                if states.insert_state(next) {
                    steps.push(Some(Step { state_index, signer_index, action }));
                }
            });
        }
        (outcome, steps.len())
    }

    fn get_automaton_state(&self, signer: &SignerState) -> &AutomatonState {
        &self.automaton[signer.automaton_index as usize]
    }

    fn visit_successors(&self, state: &NetworkState, mut visit: impl FnMut(usize, Action, NetworkState)) {
        let signers = &state.signers[..self.honest_count];
        for (signer_index, signer) in signers.iter().enumerate() {
            let mut apply_change = |action, changed: SignerState| {
                if changed != *signer {
                    let mut next = *state;
                    next.signers[signer_index] = changed;
                    self.form_certificates(&mut next, changed.signatures & !signer.signatures);
                    visit(signer_index, action, next);
                }
            };
            let automaton_state = self.get_automaton_state(signer);
            for &(event, automaton_index) in &automaton_state.transitions {
                let (action, signatures) = match event {
                    Event::Sign(new) => (Action::Sign(new), signer.signatures | (new & !state.certificates)),
                    Event::ReplaceDisk => (Action::ReplaceDisk, signer.signatures),
                    Event::Reports(_) | Event::Certificate(_) => continue,
                };
                apply_change(action, SignerState { automaton_index, signatures, ..SignerState::default() });
            }
            for (reporter_index, reporter) in signers.iter().enumerate().filter(|_| automaton_state.needs_reports) {
                if let Some(changed) = self.receive_report(signer, reporter_index, reporter) {
                    apply_change(Action::ReceiveReport { reporter_index }, changed);
                }
            }
        }
    }

    fn receive_report(
        &self,
        signer: &SignerState,
        reporter_index: usize,
        reporter: &SignerState,
    ) -> Option<SignerState> {
        let reporters = signer.reporters | 1 << reporter_index;
        let (Term(epoch), height) =
            self.get_automaton_state(reporter).report.filter(|_| reporters != signer.reporters)?;
        let highest_report = signer.highest_report.max((epoch as u8, height as u8));
        if reporters.count_ones() < self.required_report_count {
            return Some(SignerState { highest_report, reporters, ..*signer });
        }
        let event = Event::Reports((Term(highest_report.0.into()), highest_report.1.into()));
        let automaton_index = self.get_automaton_state(signer).follow_event(event);
        Some(SignerState { automaton_index, signatures: signer.signatures, ..SignerState::default() })
    }

    fn form_certificates(&self, state: &mut NetworkState, new_signatures: Statements) {
        let (signers, faulty_count) =
            (&mut state.signers[..self.honest_count], u128::from(self.model.config.faulty_count));
        for statement in list_statements(new_signatures) {
            let signature_count = signers.iter().filter(|signer| signer.signatures & statement != 0).count();
            let missing_waiver_count = u32::from(self.model.is_weakened(Weakening::FewerWaivers));
            // With these numbers of signers, the threshold of rule G5 equals the quorum.
            let is_complete = match statement {
                WAIVER => signature_count as u32 + missing_waiver_count >= self.required_waiver_count,
                _ => is_quorum(signature_count as u128 + faulty_count, signers.len() as u128 + faulty_count),
            };
            if is_complete {
                state.certificates |= statement;
                for signer in signers.iter_mut() {
                    signer.signatures &= !statement;
                    signer.automaton_index =
                        self.get_automaton_state(signer).follow_event(Event::Certificate(statement));
                }
            }
        }
    }

    fn describe_step(&self, Step { signer_index, action, .. }: Step) -> String {
        match action {
            Action::Sign(statements) => format!("signer {signer_index} {}", self.model.describe_statements(statements)),
            Action::ReplaceDisk => format!("signer {signer_index} restarts with an old or empty disk"),
            Action::ReceiveReport { reporter_index } => format!("signer {reporter_index} reports to {signer_index}"),
        }
    }
}

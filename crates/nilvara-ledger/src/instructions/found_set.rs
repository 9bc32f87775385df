//! The solver's set, with an index from which a leader selects its block's part without reading an instruction from the state.

use std::sync::Arc;

use nilvara_netting::Graph;
use nilvara_types::{Amount, Asset, InstructionNumber, PublicKey};

use super::{OpenInstruction, candidates::PositionKey, set::convert_instructions};

pub struct FoundSet {
    /// In the order of [`nilvara_netting::arrange_set`]. The number is beside the pointer, so that skipping a resolved instruction costs no cache miss.
    pub(super) instructions: Vec<(InstructionNumber, Arc<OpenInstruction>)>,
    graph: Graph,
    /// By position of `graph`, those that pay.
    payers: Vec<Option<PositionKey>>,
}

impl FoundSet {
    pub(super) fn new(instructions: &[&Arc<OpenInstruction>]) -> Self {
        let converted = convert_instructions(instructions.iter().map(|open| open.as_ref()));
        let (graph, payers) = Graph::new(&converted);
        Self {
            instructions: instructions.iter().map(|&open| (open.number, open.clone())).collect(),
            graph,
            payers: payers.into_iter().map(|payer| payer.map(|(&&account, &asset)| (account, asset.clone()))).collect(),
        }
    }

    /// Returns a [part](Graph::find_part) of the instructions that pass `is_due`, which can settle with `get_balance`.
    pub fn select_part<'a>(
        &'a self,
        mut is_due: impl FnMut(InstructionNumber, &OpenInstruction) -> bool,
        get_balance: impl Fn(&'a PublicKey, &'a Asset) -> Amount,
        max_count: usize,
    ) -> Vec<InstructionNumber> {
        let balances = self.payers.iter().map(|payer| payer.as_ref().map_or(0, |key| get_balance(&key.0, &key.1)));
        let candidates = self.instructions.iter().zip(0..).filter(|((number, open), _)| is_due(*number, open));
        let part = self.graph.find_part(candidates.map(|(_, index)| index), &Vec::from_iter(balances), max_count);
        let mut numbers = Vec::from_iter(part.into_iter().map(|index| self.instructions[index as usize].0));
        numbers.sort_unstable();
        numbers
    }
}

//! The solver's set, with an index from which a leader selects its block's part without reading an instruction from the state.

use std::sync::Arc;

use nilvara_netting::{Graph, sort_by_descending_size};
use nilvara_types::{Amount, Asset, InstructionNumber, PublicKey};

use super::{OpenInstruction, candidates::PositionKey, set::convert_instructions};

pub struct FoundSet {
    /// Largest first. The number is beside the pointer, so that skipping a resolved instruction costs no cache miss.
    pub(super) instructions: Vec<(InstructionNumber, Arc<OpenInstruction>)>,
    graph: Graph,
    /// By position of `graph`, those that pay.
    payers: Vec<Option<PositionKey>>,
}

impl FoundSet {
    pub(super) fn new(instructions: &[Arc<OpenInstruction>]) -> Self {
        let (converted, mut indexes) = (
            convert_instructions(instructions.iter().map(Arc::as_ref)),
            Vec::from_iter((0..).take(instructions.len())),
        );
        sort_by_descending_size(&converted, &mut indexes);
        let sorted = Vec::from_iter(indexes.iter().map(|&index| converted[index as usize]));
        let (graph, payers) = Graph::new(&sorted);
        let instructions = indexes.iter().map(|&index| &instructions[index as usize]);
        Self {
            instructions: instructions.map(|open| (open.number, open.clone())).collect(),
            graph,
            payers: payers.into_iter().map(|payer| payer.map(|(&&account, &asset)| (account, asset.clone()))).collect(),
        }
    }

    pub(super) fn count_payers(&self) -> usize {
        self.payers.iter().flatten().count()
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

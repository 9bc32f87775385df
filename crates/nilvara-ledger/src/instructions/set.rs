//! The net effect of a set of instructions.

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use nilvara_netting::{Graph, Leg};
use nilvara_types::{Amount, Asset, InstructionLeg, InstructionNumber, InstructionResult, PublicKey};

use super::{InstructionReader, OpenInstruction};
use crate::{
    delta_writer::DeltaWriter,
    pricing::{PriceSchedule, RowKind},
    records::StateReader,
};

/// Why a set is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SetError {
    #[error("the set has {length} instructions, expected 1 to {limit}")]
    Length { length: usize, limit: usize },
    #[error("instruction {0} is not open")]
    NotOpen(InstructionNumber),
    #[error("instruction {0} occurs twice")]
    Repeated(InstructionNumber),
    #[error("instruction {0} is before its not_before_ms, or is a hold that has not been posted")]
    NotDue(InstructionNumber),
    #[error("instruction {0} is already posted, void or past its deadline, or a party has changed its keys")]
    Ended(InstructionNumber),
    #[error("the net debit of {account} exceeds its available balance by {shortfall} minor units")]
    Overdraft { account: PublicKey, asset: Asset, shortfall: u128 },
    #[error("the resolution that starts with instruction {0} differs from the state")]
    Mismatch(InstructionNumber),
}

#[derive(Default)]
struct Position<'a> {
    /// Credits less debits.
    net_amount: i128,
    released_amount: Amount,
    /// Of the first instruction that credits the position. It pays for a new balance.
    depositor: Option<&'a PublicKey>,
}

/// By account and asset. The order is that of the first use, and determines the order in which cells are created.
#[derive(Default)]
pub struct NetPositions<'a>(IndexMap<(&'a PublicKey, &'a Asset), Position<'a>, RandomState>);

impl<'a> NetPositions<'a> {
    pub fn add_result(&mut self, open: &'a OpenInstruction, result: InstructionResult) {
        if let Some(leg) = open.find_held_leg() {
            self.0.entry((leg.payer, leg.asset)).or_default().released_amount += leg.amount;
        }
        for leg in open.list_legs().filter_map(|leg| result.settle_leg(leg)) {
            self.0.entry((leg.payer, leg.asset)).or_default().net_amount -= i128::from(leg.amount);
            let position = self.0.entry((leg.payee, leg.asset)).or_default();
            position.net_amount += i128::from(leg.amount);
            position.depositor.get_or_insert(&open.depositor);
        }
    }

    /// Returns what `account` has available once the results are applied to `state`.
    fn compute_remainder(&self, state: &impl StateReader, account: &'a PublicKey, asset: &'a Asset) -> i128 {
        let position = self.0.get(&(account, asset));
        i128::from(state.get_available_amount(account, asset))
            + position.map_or(0, |position| position.net_amount + i128::from(position.released_amount))
    }

    /// Returns [`Self::compute_remainder`], which must not be negative.
    pub fn compute_available_amount(
        &self,
        state: &impl StateReader,
        account: &'a PublicKey,
        asset: &'a Asset,
    ) -> Amount {
        Amount::try_from(self.compute_remainder(state, account, asset)).unwrap_or(Amount::MAX)
    }

    pub fn check_funds(&self, state: &impl StateReader) -> Result<(), SetError> {
        for (&(account, asset), _) in self.0.iter().filter(|entry| entry.1.net_amount < 0) {
            let remainder = self.compute_remainder(state, account, asset);
            if remainder < 0 {
                let (account, asset, shortfall) = (*account, asset.clone(), remainder.unsigned_abs());
                return Err(SetError::Overdraft { account, asset, shortfall });
            }
        }
        Ok(())
    }

    /// Releases the holds and moves the net amounts, which must have passed [`Self::check_funds`].
    pub fn apply_amounts(&self, writer: &mut DeltaWriter, prices: PriceSchedule) {
        let to_amount = |amount: i128| Amount::try_from(amount).expect("a covered net amount is at most the supply");
        let list_debits = || self.0.iter().filter(|entry| entry.1.net_amount < 0);
        for (&(address, asset), position) in self.0.iter().filter(|entry| entry.1.released_amount > 0) {
            writer.set_held_amount(address, asset, writer.get_held_amount(address, asset) - position.released_amount);
        }
        for (&(address, asset), position) in list_debits() {
            let account = writer.load_account(address);
            writer
                .apply_debit(address, account, asset, to_amount(-position.net_amount))
                .expect("the balance exceeds what is available");
        }
        for (&(address, asset), position) in self.0.iter().filter(|entry| entry.1.net_amount > 0) {
            let (depositor, growth) = (position.depositor.expect("an instruction credits it"), writer.growth);
            writer.depositor = Some((*depositor, prices.compute_row_price(RowKind::Balance)));
            writer.credit_recipient(address, asset, to_amount(position.net_amount));
            let depositor = writer.load_account(depositor);
            writer.increase_reserve(depositor, prices.compute_reserve(writer.growth.count_rows_since(&growth)));
        }
        for (&(address, asset), _) in list_debits() {
            let account = writer.load_account(address);
            writer.remove_emptied_balance(address, account, asset);
        }
    }
}

pub(super) fn convert_instructions<'a>(
    instructions: impl Iterator<Item = &'a OpenInstruction>,
) -> Vec<nilvara_netting::Instruction<&'a PublicKey, &'a Asset>> {
    let convert_leg = |InstructionLeg { payer, payee, asset, amount }| Leg { payer, payee, asset, amount };
    Vec::from_iter(instructions.map(|open| {
        let (first_leg, second_leg) = open.instruction.get_legs(&open.sender);
        nilvara_netting::Instruction { first_leg: convert_leg(first_leg), second_leg: second_leg.map(convert_leg) }
    }))
}

/// Returns the ascending indexes of a [part](Graph::find_part) of `candidates` that can settle with the balances of `get_balance`.
pub fn find_part<'a>(
    candidates: impl Iterator<Item = &'a OpenInstruction>,
    get_balance: impl Fn(&'a PublicKey, &'a Asset) -> Amount,
    max_count: usize,
) -> Vec<u32> {
    let instructions = convert_instructions(candidates);
    let (graph, payers) = Graph::new(&instructions);
    let balances =
        Vec::from_iter(payers.iter().map(|payer| payer.map_or(0, |(account, asset)| get_balance(account, asset))));
    let mut indexes = graph.find_part((0..).take(instructions.len()), &balances, max_count);
    indexes.sort_unstable();
    indexes
}

//! Executes an announced payload before its block exists. See `journal/payload-notices.md`.
//!
//! A validator's verdict must not depend on whether it has got the notice. So the early result counts only if the rewards and
//! the ledger time cannot have affected it, and only if it matches the header. In any other case the block is executed as usual.

use std::{sync::Arc, time::Duration};

use nilvara_types::{Block, Payload, PayloadCommitment, PublicKey, split_payload};

use super::{BuiltPayload, Ledger};
use crate::{BlockContext, ExecutedPayload, PayloadError, execution::Executor};

/// The result of [`Ledger::execute_early`]. It may be dropped.
pub struct EarlyExecution {
    built: BuiltPayload,
}

impl EarlyExecution {
    /// Returns whether this is an execution of `block` with its rewards left out, apart from a state root.
    fn matches_block(&self, block: &Block, miners: &[PublicKey]) -> bool {
        self.built.fits_context(BlockContext::from_block(block))
            && self.built.commitment == PayloadCommitment { state_root: None, ..block.header().payload }
            && !miners.iter().any(|miner| self.built.addresses.may_contain(miner))
    }
}

impl Ledger {
    /// Executes exactly `transactions`, as a validator does, for a block that has no hash yet.
    pub fn rebuild_payload(
        &mut self,
        context: BlockContext,
        rewarded_miners: &[PublicKey],
        transactions: Payload,
    ) -> Result<BuiltPayload, PayloadError> {
        let execution = self.execute_unbound(context, rewarded_miners, transactions, |_, _| {})?;
        Ok(self.add_summary(execution.built))
    }

    /// Calls `inspect_result` before the update of the tip.
    fn execute_unbound(
        &mut self,
        context: BlockContext,
        rewarded_miners: &[PublicKey],
        transactions: Payload,
        inspect_result: impl FnOnce(&EarlyExecution, &Executor),
    ) -> Result<EarlyExecution, PayloadError> {
        let parent_version = self.tree.check_context(context)?;
        self.tree.activate_branch(&mut self.state, &context.parent)?;
        self.tree.mark_superseded_rivals(&self.state);
        let mut executor = Executor::new(&self.genesis, &mut self.state, parent_version, context, rewarded_miners);
        let (result, results) = (executor.execute_payload(transactions), executor.take_results());
        let (byte_count, limit) = (results.payload_bytes, self.genesis.parameters.max_payload_bytes);
        let result = if byte_count > limit { Err(PayloadError::TooLarge { byte_count, limit }) } else { result };
        let execution = result.map(|transactions| EarlyExecution {
            built: BuiltPayload {
                commitment: PayloadCommitment {
                    transaction_count: transactions.len() as u32,
                    transactions_root: results.transactions_root,
                    rejections_hash: results.rejections.compute_hash(),
                    state_root: None,
                    base_fee: results.base_fee,
                },
                rewarded_miners: rewarded_miners.to_vec(),
                equivalent_times: results.equivalent_times,
                context,
                use_unit_count: results.use_unit_count,
                payload: ExecutedPayload { transactions, rejections: Arc::new(results.rejections) },
                summary: None,
                addresses: executor.build_address_filter(),
                delta: Arc::default(),
            },
        });
        let execution = execution.inspect(|execution| inspect_result(execution, &executor));
        let delta = executor.into_delta();
        let execution = execution.inspect_err(|_| self.state.revert_delta(&delta))?;
        self.tree.unbound_delta = Some(execution.built.delta.get_or_init(|| delta.into()).clone());
        Ok(execution)
    }

    /// Executes `transactions` without rewards, at the estimated ledger time of `context`. Returns `None` if the parent is not
    /// executed, if they are invalid at that time, or if they have a resolution, which reads the balances of other accounts.
    ///
    /// `find_block` returns a block that has arrived during the execution. If [`Self::complete_early_execution`] will accept it,
    /// `report_validity` is called at once, so that its prepare does not wait for the update of the tip.
    pub fn execute_early(
        &mut self,
        context: BlockContext,
        transactions: Payload,
        find_block: impl FnOnce() -> Option<Arc<Block>>,
        report_validity: impl FnOnce(&Arc<Block>, &ExecutedPayload),
    ) -> Option<EarlyExecution> {
        if !split_payload(&transactions).1.is_empty() {
            return None;
        }
        let is_snapshot_height = self.genesis.parameters.is_snapshot_height(context.height);
        let inspect_result = |execution: &EarlyExecution, executor: &Executor| {
            let lacks_state_root =
                |block: &Arc<Block>| !is_snapshot_height && block.header().payload.state_root.is_none();
            let Some(block) = find_block().filter(lacks_state_root) else { return };
            let miners = block.body().list_rewarded_miners();
            if execution.matches_block(&block, &miners) && executor.can_append_rewards(&miners) {
                report_validity(&block, execution.built.payload());
            }
        };
        self.execute_unbound(context, &[], transactions, inspect_result).ok()
    }

    /// Like [`Self::check_and_report_payload`], if `early` shows that `block` is valid. Otherwise returns `false`, and that method
    /// must decide.
    pub fn complete_early_execution(
        &mut self,
        early: EarlyExecution,
        block: &Block,
        now: Duration,
        report_validity: impl FnOnce(&ExecutedPayload),
    ) -> bool {
        let (context, miners) = (BlockContext::from_block(block), block.body().list_rewarded_miners());
        if self.tree.check_context(context).is_err() || !early.matches_block(block, &miners) {
            return false;
        }
        let built = self.add_rewards(early.built, context, &miners);
        let Some(built) = built.filter(|built| built.commitment == block.header().payload) else { return false };
        report_validity(built.payload());
        self.bind_payload(built, block, now).expect("the context, the rewards and the commitment are the block's");
        true
    }
}

//! Executes an announced payload before its block exists. See `journal/payload-notices.md`.
//!
//! A validator's verdict must not depend on whether it has got the notice. So the early result counts only if the rewards and
//! the ledger time cannot have affected it, and only if it matches the header. In any other case the block is executed as usual.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use nilvara_types::{Block, Payload, PayloadCommitment, PublicKey, split_payload};

use super::{BuiltPayload, Ledger};
use crate::{
    BlockContext, ExecutedPayload, PayloadError,
    execution::{ExecutionResults, Executor},
    loaded_accounts::AddressFilter,
};

/// The result of [`Ledger::execute_early`]. It may be dropped.
pub struct EarlyExecution {
    built: BuiltPayload,
    /// Includes the accounts that the transactions name. A reward to another account commutes with them.
    addresses: AddressFilter,
}

impl Ledger {
    /// Executes exactly `transactions`, as a validator does, for a block that has no hash yet.
    pub fn rebuild_payload(
        &mut self,
        context: BlockContext,
        rewarded_miners: &[PublicKey],
        transactions: Payload,
    ) -> Result<BuiltPayload, PayloadError> {
        let (built, _) = self.execute_unbound(context, rewarded_miners, transactions)?;
        Ok(self.add_summary(built))
    }

    fn execute_unbound(
        &mut self,
        context: BlockContext,
        rewarded_miners: &[PublicKey],
        transactions: Payload,
    ) -> Result<(BuiltPayload, AddressFilter), PayloadError> {
        let parent_version = self.tree.check_context(context)?;
        self.tree.activate_branch(&mut self.state, &context.parent)?;
        self.tree.mark_superseded_rivals(&self.state);
        let mut executor = Executor::new(&self.genesis, &mut self.state, parent_version, context, rewarded_miners);
        let result = executor.execute_payload(transactions);
        let ExecutionResults {
            transactions_root,
            payload_bytes: byte_count,
            rejections,
            equivalent_times,
            base_fee,
            use_unit_count,
        } = executor.take_results();
        let addresses = executor.build_address_filter();
        let (delta, limit) = (Arc::new(executor.into_delta()), self.genesis.parameters.max_payload_bytes);
        let transactions =
            (if byte_count > limit { Err(PayloadError::TooLarge { byte_count, limit }) } else { result })
                .inspect_err(|_| self.state.revert_delta(&delta))?;
        self.tree.unbound_delta = Some(delta.clone());
        let built = BuiltPayload {
            commitment: PayloadCommitment {
                transaction_count: transactions.len() as u32,
                transactions_root,
                rejections_hash: rejections.compute_hash(),
                state_root: None,
                base_fee,
            },
            rewarded_miners: rewarded_miners.to_vec(),
            equivalent_times,
            context,
            use_unit_count,
            payload: ExecutedPayload { transactions, rejections: Arc::new(rejections) },
            summary: None,
            delta: Arc::new(OnceLock::from(delta)),
        };
        Ok((built, addresses))
    }

    /// Executes `transactions` without rewards, at the estimated ledger time of `context`. Returns `None` if the parent is not
    /// executed, if they are invalid at that time, or if they have a resolution, which reads the balances of other accounts.
    pub fn execute_early(&mut self, context: BlockContext, transactions: Payload) -> Option<EarlyExecution> {
        if !split_payload(&transactions).1.is_empty() {
            return None;
        }
        let (built, addresses) = self.execute_unbound(context, &[], transactions).ok()?;
        Some(EarlyExecution { built, addresses })
    }

    /// Like [`Self::check_and_report_payload`], if `early` shows that `block` is valid. Otherwise returns `false`, and that method
    /// must decide.
    pub fn complete_early_execution(
        &mut self,
        EarlyExecution { built, addresses }: EarlyExecution,
        block: &Block,
        now: Duration,
        report_validity: impl FnOnce(&ExecutedPayload),
    ) -> bool {
        let (context, miners) = (BlockContext::from_block(block), block.body().list_rewarded_miners());
        if self.tree.check_context(context).is_err() || miners.iter().any(|miner| addresses.may_contain(miner)) {
            return false;
        }
        let built = self.add_rewards(built, context, &miners);
        let Some(built) = built.filter(|built| built.commitment == block.header().payload) else { return false };
        report_validity(built.payload());
        self.bind_payload(built, block, now).expect("the context, the rewards and the commitment are the block's");
        true
    }
}

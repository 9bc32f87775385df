//! Posts and voids. A decision names only a sender and an id, which that sender can queue again with other terms. So it is
//! signed at the height at which its instruction was read, and the ledger applies it to no later one.

use nilvara_api::{ActionKind, InstructionQuery, InstructionView, PaymentState, PaymentStatus, Reason};
use nilvara_types::{
    Action, Amount, Asset, Decision, Domain, Genesis, Hash, Payment, PaymentId, PublicKey, TransactionFormatError,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    CancellationError, Client, Error, HeightAnswer, PaymentError, PaymentFailure, PaymentOptions, PaymentOutcome,
    RequestError, WaitOptions, Wallet, client::SYNC_POLL_INTERVAL,
};

/// This call has not posted or voided anything.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecisionError {
    #[error("the hold's currency is {actual}, not {expected}")]
    OtherCurrency { actual: String, expected: String },
    #[error(
        "the sender has used id {0} for several instructions, so an earlier result says nothing about the latest one; \
         the account's statement shows what each has paid"
    )]
    ReusedId(PaymentId),
    #[error("nothing was prepared, because the account is no party of an open instruction with id {0} and that sender")]
    NotOpen(PaymentId),
}

/// The open instruction, if any, to which a decision with `checked_height` applies.
#[derive(Clone, Debug)]
pub struct DecisionTarget {
    pub instruction: Option<InstructionView>,
    pub checked_height: u64,
    withheld_reason: Option<Reason>,
}

impl HeightAnswer for DecisionTarget {
    fn get_height(&self) -> u64 {
        self.checked_height
    }

    fn get_withheld_reason(&self) -> Option<Reason> {
        self.withheld_reason
    }

    /// If the instruction has ended since, the ledger rejects the decision.
    fn can_be_outdated(&self) -> bool {
        self.instruction.is_none()
    }
}

impl DecisionTarget {
    /// Fails if the instruction is open in another currency than `asset`.
    pub fn check_currency(&self, genesis: &Genesis, asset: &Asset) -> Result<(), Error> {
        match self.instruction.as_ref().and_then(|instruction| instruction.legs.first()) {
            Some(leg) => check_asset(genesis, &leg.asset, asset),
            None => Ok(()),
        }
    }
}

fn check_asset(genesis: &Genesis, code: &str, expected: &Asset) -> Result<(), Error> {
    if genesis.parse_asset(code)? == *expected {
        return Ok(());
    }
    let expected = genesis.get_currency(expected).into_owned().code;
    Err(DecisionError::OtherCurrency { actual: code.into(), expected }.into())
}

impl Client {
    /// Reads the instruction of `decision` from one node, which may lag. `party` is the deciding account.
    pub async fn read_decision_target(
        &self,
        party: &PublicKey,
        decision: &Decision,
    ) -> Result<DecisionTarget, RequestError> {
        let (sender, payment_id) = (Some(decision.sender), Some(decision.payment_id));
        let query = InstructionQuery { sender, payment_id, page_only: Some(true), ..Default::default() };
        let mut page = self.list_instructions(party, &query).await?;
        Ok(DecisionTarget {
            instruction: page.instructions.pop(),
            checked_height: page.height,
            withheld_reason: page.freshness.withheld_reason,
        })
    }

    /// Like [`Self::read_decision_target`], but reports an absence only from a new final block, because another node may
    /// have reported the instruction already.
    pub async fn find_decision_target(
        &self,
        party: &PublicKey,
        decision: &Decision,
    ) -> Result<DecisionTarget, RequestError> {
        self.confirm_answer(|| self.read_decision_target(party, decision)).await
    }

    /// Fails if the id of `decision`, which became final at `height`, has named another instruction since.
    pub async fn check_earlier_decision(&self, decision: &Decision, height: u64) -> Result<(), Error> {
        let status = self.clone().with_from_height(height).look_up_target(decision, height).await?;
        let queued_height = status.position.filter(|_| status.status == PaymentState::Queued).map(|found| found.height);
        if status.reuse_height.max(queued_height) >= Some(height) {
            return Err(DecisionError::ReusedId(decision.payment_id).into());
        }
        Ok(Self::check_reuse_known(&status)?)
    }

    /// Fails if `status` is permanent, and its node cannot tell whether the id has named a later instruction.
    fn check_reuse_known(status: &PaymentStatus) -> Result<(), RequestError> {
        if matches!(status.status, PaymentState::Final | PaymentState::Cancelled) && !status.is_reuse_checked {
            return Err(RequestError::UncheckedReuse(status.payment_id));
        }
        Ok(())
    }

    /// Returns the state of the instruction after a void that became final at `height`. That is only a consent for a trade, which
    /// stays `queued` until the other party consents too, and can be `final`.
    pub async fn get_voided_state(&self, decision: &Decision, height: u64) -> Result<PaymentState, RequestError> {
        let status = self.clone().with_from_height(height).look_up_target(decision, height).await?;
        // The result of an earlier instruction with the id says nothing. Only a trade can outlast a void.
        let is_earlier =
            status.position.is_some_and(|position| position.height < height) && status.reuse_height.is_some();
        Ok(if is_earlier || status.action != Some(ActionKind::Trade) { PaymentState::Cancelled } else { status.status })
    }

    /// Returns the status of the instruction's id at the nodes' highest final height, which is at least `min_height`.
    async fn look_up_target(&self, decision: &Decision, min_height: u64) -> Result<PaymentStatus, RequestError> {
        let height = min_height.max(self.get_account(&decision.sender).await?.height);
        Ok(self.look_up_at_height(&decision.sender, &[decision.payment_id], height).await?.remove(0))
    }
}

impl Wallet {
    /// Pays `funds` of a hold to its recipient, and releases the rest. The recipient can post any part, and the sender only the
    /// whole. Returns the outcome of the decision, or that of the hold if another decision has posted the same funds.
    pub async fn post_hold(
        &self,
        sender: PublicKey,
        payment_id: PaymentId,
        (asset, posted_amount): (Asset, Amount),
        options: WaitOptions,
    ) -> Result<PaymentOutcome, Error> {
        if posted_amount == 0 {
            return Err(TransactionFormatError::ZeroAmount.into());
        }
        let (client, decision, start_time) =
            (&self.client, Decision { sender, payment_id, posted_amount }, Instant::now());
        let id = Hash::compute(Domain::PaymentContent, &Action::Decide(decision)).into();
        let (outcome, target) = self.send_decision(decision, Some(&asset), |_| Some(id), options).await?;
        let Some(position) = outcome.position else { return Ok(outcome) };
        let is_final = outcome.status == PaymentState::Final;
        if is_final && !outcome.is_repeated {
            return Ok(outcome);
        }
        if is_final {
            match (client.check_earlier_decision(&decision, position.height).await, target.instruction) {
                (Err(Error::Decision(_)), Some(_)) => {
                    return self.post_later_hold(decision, &asset, options.subtract_elapsed(start_time)).await;
                }
                (result, Some(_)) => return result.map(|()| outcome),
                // Only the settled leg shows the currency.
                (result, None) => result?,
            }
        }
        let status = client.look_up_target(&decision, position.height.max(target.checked_height)).await?;
        let is_posted = (status.status, status.action) == (PaymentState::Final, Some(ActionKind::Hold));
        if let Some(id) = &status.transaction_id.filter(|_| is_posted && status.reuse_height.is_none()) {
            let content =
                client.call_with_retries(|node| async move { node.get_transaction_content(id).await }).await?;
            let same_leg = content.transfers.iter().find(|leg| {
                (leg.payment_id, leg.amount) == (Some(payment_id), posted_amount)
                    && [leg.sender, leg.recipient].contains(&self.address())
            });
            if let Some(leg) = same_leg {
                check_asset(client.genesis(), &leg.asset, &asset)?;
                Client::check_reuse_known(&status)?;
                return Ok(if is_final { outcome } else { PaymentOutcome::new(status, *id, true) });
            }
        }
        if is_final || status.reuse_height.is_some() {
            Err(DecisionError::ReusedId(payment_id).into())
        } else {
            Ok(outcome)
        }
    }

    /// Posts a hold whose id has named an equally posted one before, so the decision's id includes the instruction's number.
    async fn post_later_hold(
        &self,
        decision: Decision,
        asset: &Asset,
        options: WaitOptions,
    ) -> Result<PaymentOutcome, Error> {
        let derive_id = |target: &DecisionTarget| {
            let number = target.instruction.as_ref()?.number?;
            Some(Hash::compute(Domain::PaymentContent, &(Action::Decide(decision), number)).into())
        };
        let (outcome, _) = self.send_decision(decision, Some(asset), derive_id, options).await?;
        if let Some(position) =
            outcome.position.filter(|_| outcome.status == PaymentState::Final && outcome.is_repeated)
        {
            self.client.check_earlier_decision(&decision, position.height).await?;
        }
        Ok(outcome)
    }

    /// Voids a hold as its recipient or a queued transfer as its sender, or consents to voiding a trade. Returns the outcome of
    /// the instruction, which is `queued` until the other party of a trade consents too.
    pub async fn void_instruction(
        &self,
        sender: PublicKey,
        payment_id: PaymentId,
        options: WaitOptions,
    ) -> Result<PaymentOutcome, Error> {
        let decision = Decision { sender, payment_id, posted_amount: 0 };
        let (outcome, target) = self.send_decision(decision, None, |_| None, options).await?;
        let status = self.client.look_up_target(&decision, outcome.position.map_or(0, |found| found.height)).await?;
        if status.reuse_height.is_some() {
            // The look-up has the result of an earlier instruction, and a trade may need another consent.
            let is_void = outcome.status == PaymentState::Final
                && target.instruction.is_some_and(|instruction| instruction.action != ActionKind::Trade);
            let outcome = PaymentOutcome { payment_id: Some(payment_id), status: PaymentState::Cancelled, ..outcome };
            return if is_void { Ok(outcome) } else { Err(DecisionError::ReusedId(payment_id).into()) };
        }
        if status.position.is_some_and(|position| position.height <= target.checked_height) {
            Client::check_reuse_known(&status)?;
        }
        let is_open = status.status == PaymentState::Queued;
        match status.position.and(status.transaction_id) {
            Some(id) if !is_open || outcome.status == PaymentState::Final => Ok(PaymentOutcome::new(status, id, false)),
            _ => Err(CancellationError::Rejected(outcome.describe_state()).into()),
        }
    }

    /// `asset` is that of a post. Unless `derive_id` returns the decision's id, that is random, and has no history.
    async fn send_decision(
        &self,
        decision: Decision,
        asset: Option<&Asset>,
        derive_id: impl Fn(&DecisionTarget) -> Option<PaymentId>,
        options: WaitOptions,
    ) -> Result<(PaymentOutcome, DecisionTarget), Error> {
        let (start_time, address) = (Instant::now(), self.address());
        loop {
            let search = self.client.find_decision_target(&address, &decision);
            let target =
                timeout(options.subtract_elapsed(start_time).timeout, search).await.map_err(|_| Error::Timeout)??;
            asset.map_or(Ok(()), |asset| target.check_currency(self.client.genesis(), asset))?;
            let id = derive_id(&target);
            let (id, from_height) =
                (id.unwrap_or(PaymentId(rand::random())), id.is_none().then_some(target.checked_height + 1));
            let max_checked_height = Some(target.checked_height);
            let options =
                PaymentOptions { from_height, max_checked_height, ..options.subtract_elapsed(start_time).into() };
            match self.send_payment(Payment::new(id, None, Action::Decide(decision)), options).await {
                Err(PaymentError { cause: PaymentFailure::OutdatedCheck(_), .. }) => sleep(SYNC_POLL_INTERVAL).await,
                result => return Ok((result?, target)),
            }
        }
    }
}

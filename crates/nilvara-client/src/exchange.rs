//! Atomic exchange: the maker signs a batch with one exchange, and the taker's signature completes it.

use std::time::Duration;

use nilvara_api::Encoded;
use nilvara_types::{
    Action, Amount, ApprovalList, Asset, Batch, Genesis, Instruction, NetworkId, Payment, PaymentId, PublicKey, Role,
    SignedBatch, Terms, Trade, Transaction,
};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::{AccountKey, Client, Draft, DraftKind, Error, VersionedFile, WaitOptions, Wallet};

/// What a maker proposes. Amounts are in minor units.
#[derive(Clone, Debug)]
pub struct OfferRequest {
    pub taker: PublicKey,
    pub maker_pays: (Asset, Amount),
    pub taker_pays: (Asset, Amount),
    pub reference: String,
    /// How long the taker can accept an exchange, or how long a trade can settle.
    pub validity: Duration,
}

/// Makes an offer a trade.
#[derive(Clone, Copy, Debug)]
pub struct TradeSchedule {
    /// The earliest time of the settlement, or 0. [`OfferRequest::validity`] counts from it if it is later than now.
    pub not_before_ms: u64,
    /// How long the taker can accept the offer, at most until its deadline.
    pub acceptance_period: Duration,
}

impl Default for TradeSchedule {
    fn default() -> Self {
        Self { not_before_ms: 0, acceptance_period: Duration::from_secs(600) }
    }
}

/// Exchange terms that the maker has signed.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub version: u32,
    pub network_id: NetworkId,
    pub maker: OfferLeg,
    pub taker: OfferLeg,
    pub reference: String,
    /// An id of the maker.
    pub payment_id: PaymentId,
    /// In ledger time.
    #[serde_as(as = "DisplayFromStr")]
    pub deadline_ms: u64,
    /// Set for a trade, whose acceptance binds both parties. It settles between this time and `deadline_ms`, once it is funded.
    #[serde_as(as = "Option<DisplayFromStr>")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_before_ms: Option<u64>,
    /// Replaces `deadline_ms` until the trade is accepted.
    #[serde_as(as = "Option<DisplayFromStr>")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub acceptance_deadline_ms: Option<u64>,
    #[serde_as(as = "DisplayFromStr")]
    pub checked_height: u64,
    #[serde_as(as = "DisplayFromStr")]
    pub nonce: u64,
    /// The maximum. The taker pays only the base fee of the block that settles the offer.
    #[serde_as(as = "DisplayFromStr")]
    pub fee: Amount,
    pub maker_approvals: Encoded<ApprovalList>,
}

/// One party, and what it pays to the other.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferLeg {
    pub address: PublicKey,
    /// The currency code.
    pub pays_asset: String,
    /// In minor units.
    #[serde_as(as = "DisplayFromStr")]
    pub pays_amount: Amount,
}

impl VersionedFile for Offer {
    const NAME: &str = "offer";
    const VERSION: u32 = 2;
    /// Version 3 is a trade.
    const LAST_VERSION: u32 = 3;
    const MAX_BYTES: usize = 64 << 10;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OfferError {
    #[error("the offer is for network {actual}, expected {expected}")]
    WrongNetwork { actual: NetworkId, expected: NetworkId },
    #[error("the maker's signature does not match the offer's terms")]
    InvalidSignature,
    #[error("only the taker {0} can accept the offer")]
    WrongTaker(PublicKey),
}

impl Offer {
    /// Checks the terms and the maker's signatures, and returns the batch that settles the offer. Both parties thus know its id
    /// in advance.
    pub fn verify(&self, genesis: &Genesis) -> Result<Batch, Error> {
        check_network(self.network_id, genesis)?;
        let Self { maker, taker, .. } = self;
        [maker, taker].iter().try_for_each(|leg| leg.address.check_validity())?;
        let trade = Trade {
            maker_asset: genesis.parse_asset(&maker.pays_asset)?,
            maker_amount: maker.pays_amount,
            taker: taker.address,
            taker_asset: genesis.parse_asset(&taker.pays_asset)?,
            taker_amount: taker.pays_amount,
            reference: self.reference.clone(),
        };
        let payment = Payment {
            id: self.payment_id,
            secondary_id: None,
            deadline_ms: Some(self.deadline_ms),
            acceptance_deadline_ms: self.acceptance_deadline_ms,
            action: create_action(trade, self.not_before_ms),
        };
        let batch = Batch {
            sender: maker.address,
            fee_payer: Some(taker.address),
            checked_height: self.checked_height,
            fee: self.fee,
            nonce: self.nonce,
            is_atomic: false,
            is_long_lived: true,
            payments: vec![payment],
        };
        batch.check_format()?;
        self.maker_approvals.0.check_format()?;
        let message = Role::Sender.compute_signing_hash(&self.network_id, &batch.compute_id());
        if self.version != select_version(self.not_before_ms)
            || !self.maker_approvals.0.list_claims(message).all(|claim| claim.is_valid())
        {
            return Err(OfferError::InvalidSignature.into());
        }
        Ok(batch)
    }

    /// Returns the keys that have signed. The offer settles only if they satisfy the maker's signing policy.
    pub fn list_signers(&self) -> Vec<PublicKey> {
        self.maker_approvals.0.list_keys()
    }

    /// Returns `None` unless `batch` has the form of an offer.
    pub(crate) fn from_batch(genesis: &Genesis, batch: &Batch, maker_approvals: ApprovalList) -> Option<Self> {
        let create_leg = |address, asset: &Asset, pays_amount| {
            Some(OfferLeg { address, pays_asset: genesis.find_currency(asset)?.into_owned().code, pays_amount })
        };
        let trade = batch.find_trade().filter(|_| batch.is_long_lived)?;
        let not_before_ms = batch.payments[0].action.find_instruction().map(|instruction| instruction.not_before_ms);
        Some(Self {
            version: select_version(not_before_ms),
            not_before_ms,
            network_id: genesis.compute_network_id(),
            maker: create_leg(batch.sender, &trade.maker_asset, trade.maker_amount)?,
            taker: create_leg(trade.taker, &trade.taker_asset, trade.taker_amount)?,
            reference: trade.reference.clone(),
            payment_id: batch.payments[0].id,
            deadline_ms: batch.payments[0].deadline_ms?,
            acceptance_deadline_ms: batch.payments[0].acceptance_deadline_ms,
            checked_height: batch.checked_height,
            nonce: batch.nonce,
            fee: batch.fee,
            maker_approvals: Encoded(maker_approvals),
        })
    }
}

impl OfferRequest {
    pub fn to_action(&self) -> Action {
        self.build_action(None)
    }

    /// Returns the argument of [`Wallet::retain_draft`].
    pub fn get_acceptance_period(&self, schedule: Option<TradeSchedule>) -> Duration {
        schedule.map_or(self.validity, |schedule| schedule.acceptance_period)
    }

    /// With `not_before_ms`, returns a trade instead of an exchange.
    pub fn build_action(&self, not_before_ms: Option<u64>) -> Action {
        let Self { taker, maker_pays, taker_pays, reference, .. } = self.clone();
        let ((maker_asset, maker_amount), (taker_asset, taker_amount)) = (maker_pays, taker_pays);
        create_action(Trade { maker_asset, maker_amount, taker, taker_asset, taker_amount, reference }, not_before_ms)
    }
}

fn create_action(trade: Trade, not_before_ms: Option<u64>) -> Action {
    match not_before_ms {
        Some(not_before_ms) => Action::Queue(Instruction { not_before_ms, terms: Terms::Trade(trade) }.into()),
        None => Action::Exchange(trade.into()),
    }
}

fn select_version(not_before_ms: Option<u64>) -> u32 {
    if not_before_ms.is_some() { Offer::LAST_VERSION } else { Offer::VERSION }
}

pub(crate) fn check_network(actual: NetworkId, genesis: &Genesis) -> Result<(), OfferError> {
    let expected = genesis.compute_network_id();
    if actual == expected { Ok(()) } else { Err(OfferError::WrongNetwork { actual, expected }) }
}

impl Wallet {
    /// Signs an offer as the maker, and reserves no funds. Offers with one `id` settle at most once in total; without one, it is
    /// random. Sends nothing, except what [`Self::retain_draft`] needs.
    pub async fn sign_offer(
        &self,
        id: Option<PaymentId>,
        request: OfferRequest,
        options: WaitOptions,
    ) -> Result<Offer, Error> {
        self.sign_terms(id, request, None, options).await
    }

    /// Like [`Self::sign_offer`]. With `schedule`, offers a trade.
    pub async fn sign_terms(
        &self,
        id: Option<PaymentId>,
        request: OfferRequest,
        schedule: Option<TradeSchedule>,
        options: WaitOptions,
    ) -> Result<Offer, Error> {
        let mut draft = self.client.prepare_terms(self.address(), id, &request, schedule).await?;
        draft.collect_signature(&self.signer.key).await?;
        let offer = draft.to_offer()?;
        self.retain_draft(&draft, request.get_acceptance_period(schedule), options).await?;
        Ok(offer)
    }
}

impl Client {
    /// See [`Wallet::sign_offer`].
    pub async fn sign_offer(&self, maker_key: impl Into<AccountKey>, request: OfferRequest) -> Result<Offer, Error> {
        Wallet::new(self.clone(), maker_key).sign_offer(None, request, WaitOptions::default()).await
    }

    /// Like [`Self::sign_offer`], for keys on other machines. See [`Self::prepare_payment`].
    pub async fn prepare_offer(&self, maker: PublicKey, request: OfferRequest) -> Result<Draft, Error> {
        self.prepare_terms(maker, None, &request, None).await
    }

    /// Like [`Wallet::sign_terms`], for keys on other machines.
    pub async fn prepare_terms(
        &self,
        maker: PublicKey,
        id: Option<PaymentId>,
        request: &OfferRequest,
        schedule: Option<TradeSchedule>,
    ) -> Result<Draft, Error> {
        let action = request.build_action(schedule.map(|schedule| schedule.not_before_ms));
        let acceptance_period = schedule.map(|schedule| schedule.acceptance_period);
        self.prepare_action(maker, id, action, Some(request.validity), acceptance_period, None).await
    }

    /// Like [`Self::sign_acceptance`], for keys on other machines.
    pub async fn prepare_acceptance(&self, offer: &Offer) -> Result<Draft, Error> {
        let batch = offer.verify(self.genesis())?;
        self.check_batch(&batch).await?;
        self.create_batch_draft(DraftKind::Acceptance, batch, offer.maker_approvals.0.clone()).await
    }

    /// Like [`Self::withdraw_offer`], for keys on other machines. The draft is valid as long as the offer.
    pub async fn prepare_withdrawal(&self, offer: &Offer) -> Result<Draft, Error> {
        let mut batch = Batch { fee_payer: None, ..offer.verify(self.genesis())? };
        batch.payments[0] = Payment::new(offer.payment_id, Some(offer.deadline_ms), Action::Cancel);
        self.create_batch_draft(DraftKind::Transaction, batch, ApprovalList::default()).await
    }

    /// Signs the transaction that accepts `offer`, for [`Self::settle_transaction`]. Sends nothing. Accepting an offer again gives
    /// the same transaction. Check [`Offer::not_before_ms`] first, because a trade binds the taker.
    pub async fn sign_acceptance(&self, taker_key: impl Into<AccountKey>, offer: &Offer) -> Result<Transaction, Error> {
        let (taker_key, batch) = (taker_key.into(), offer.verify(self.genesis())?);
        if offer.taker.address != taker_key.address() {
            return Err(OfferError::WrongTaker(offer.taker.address).into());
        }
        self.check_batch(&batch).await?;
        let mut signed = SignedBatch { sender_approvals: offer.maker_approvals.0.clone(), ..batch.into() };
        taker_key.sign_batch(self.network_id(), Role::Taker, &mut signed).await?;
        Ok(Transaction::from_batch(signed)?)
    }
}

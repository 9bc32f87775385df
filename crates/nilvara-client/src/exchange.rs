//! Atomic exchange: the maker signs an offer, and the taker settles both legs in one transaction.

use std::time::Duration;

use nilvara_api::Encoded;
use nilvara_types::{
    Amount, ApprovalList, Approvals, Asset, Exchange, ExchangeTerms, Genesis, NetworkId, Operation, PublicKey,
    SecretKey, Signature, SignatureClaim, Transaction, TransactionBody,
};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::{Client, Draft, DraftKind, Error, VersionedFile};

/// The maker chooses the taker's lane. Confining that choice to the upper half of the lanes keeps an offer from
/// competing with the taker's own payments.
pub const FIRST_EXCHANGE_LANE: u16 = 1 << 15;

/// What a maker proposes. Amounts are in minor units.
#[derive(Clone, Debug)]
pub struct OfferRequest {
    pub taker: PublicKey,
    pub maker_pays: (Asset, Amount),
    pub taker_pays: (Asset, Amount),
    pub reference: String,
    /// How long the taker can accept the offer.
    pub validity: Duration,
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
    #[serde_as(as = "DisplayFromStr")]
    pub expiry_height: u64,
    pub taker_lane: u16,
    pub taker_sequence: u64,
    pub maker_signature: Encoded<Signature>,
    /// Replaces `maker_signature`, which is then zero, if the keys of a signing policy have signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub maker_approvals: Option<Encoded<ApprovalList>>,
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
    const VERSION: u32 = 1;
    const MAX_BYTES: usize = 64 << 10;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OfferError {
    #[error("the offer is for network {actual}, expected {expected}")]
    WrongNetwork { actual: NetworkId, expected: NetworkId },
    #[error("asset {0:?} is not defined in this network")]
    UnknownAsset(Asset),
    #[error("the maker's signature does not match the offer's terms")]
    InvalidSignature,
    #[error("the offer's taker_lane is {0}, expected at least {FIRST_EXCHANGE_LANE}")]
    PaymentLane(u16),
    #[error("the offer's taker_sequence is {sequence}, but the lane's next sequence number is {next_sequence}")]
    FutureSequence { sequence: u64, next_sequence: u64 },
    #[error("only the taker {0} can accept the offer")]
    WrongTaker(PublicKey),
    #[error("the offer expired at height {expiry_height}; the chain is at height {tip_height}")]
    Expired { expiry_height: u64, tip_height: u64 },
    #[error("the offer expired at height {expiry_height}, which is not final yet; the final height is {final_height}")]
    ExpiryNotFinal { expiry_height: u64, final_height: u64 },
}

impl Offer {
    /// Checks the terms and the maker's signature, and returns the unsigned transaction that accepts the offer.
    ///
    /// The result depends on the offer alone, so both parties know its id in advance.
    pub fn verify(&self, genesis: &Genesis) -> Result<TransactionBody, Error> {
        let (actual, expected) = (self.network_id, genesis.compute_network_id());
        if actual != expected {
            return Err(OfferError::WrongNetwork { actual, expected }.into());
        }
        let exchange = Exchange { terms: self.build_terms(genesis)?, maker_signature: self.maker_signature.0 };
        if !exchange.list_maker_claims(&expected, &self.to_approvals().maker).iter().all(SignatureClaim::is_valid) {
            return Err(OfferError::InvalidSignature.into());
        }
        let terms = &exchange.terms;
        if terms.taker_lane < FIRST_EXCHANGE_LANE {
            return Err(OfferError::PaymentLane(terms.taker_lane).into());
        }
        let body = build_acceptance(genesis, exchange);
        body.check_format()?;
        Ok(body)
    }

    /// Returns the keys that have signed. The offer settles only if they satisfy the maker's signing policy.
    pub fn list_signers(&self) -> Vec<PublicKey> {
        let approvals = self.to_approvals().maker;
        if approvals.is_empty() { vec![self.maker.address] } else { approvals.list_keys() }
    }

    /// Returns an offer without signatures.
    pub(crate) fn from_terms(genesis: &Genesis, terms: &ExchangeTerms) -> Result<Self, OfferError> {
        let create_leg = |address, asset: &Asset, pays_amount| {
            let currency = genesis.find_currency(asset).ok_or_else(|| OfferError::UnknownAsset(asset.clone()))?;
            Ok(OfferLeg { address, pays_asset: currency.into_owned().code, pays_amount })
        };
        Ok(Self {
            version: Self::VERSION,
            network_id: genesis.compute_network_id(),
            maker: create_leg(terms.maker, &terms.maker_asset, terms.maker_amount)?,
            taker: create_leg(terms.taker, &terms.taker_asset, terms.taker_amount)?,
            reference: terms.reference.clone(),
            expiry_height: terms.expiry_height,
            taker_lane: terms.taker_lane,
            taker_sequence: terms.taker_sequence,
            maker_signature: Encoded(Signature::ZERO),
            maker_approvals: None,
        })
    }

    fn to_approvals(&self) -> Approvals {
        Approvals { maker: self.maker_approvals.clone().map(|list| list.0).unwrap_or_default(), ..Approvals::default() }
    }

    pub(crate) fn build_terms(&self, genesis: &Genesis) -> Result<ExchangeTerms, Error> {
        [&self.maker, &self.taker].iter().try_for_each(|leg| leg.address.check_validity())?;
        Ok(ExchangeTerms {
            maker: self.maker.address,
            maker_asset: genesis.parse_asset(&self.maker.pays_asset)?,
            maker_amount: self.maker.pays_amount,
            taker: self.taker.address,
            taker_asset: genesis.parse_asset(&self.taker.pays_asset)?,
            taker_amount: self.taker.pays_amount,
            taker_lane: self.taker_lane,
            taker_sequence: self.taker_sequence,
            expiry_height: self.expiry_height,
            reference: self.reference.clone(),
        })
    }
}

fn build_acceptance(genesis: &Genesis, exchange: Exchange) -> TransactionBody {
    TransactionBody {
        sender: exchange.terms.taker,
        lane: exchange.terms.taker_lane,
        sequence: exchange.terms.taker_sequence,
        expiry_height: exchange.terms.expiry_height,
        fee: genesis.operation_fee,
        operations: vec![Operation::Exchange(exchange.into())],
        nonce: None,
    }
}

impl Client {
    /// Signs an offer as the maker. Sends nothing and reserves no funds.
    pub async fn sign_offer(&self, maker_key: &SecretKey, request: OfferRequest) -> Result<Offer, Error> {
        let mut draft = self.prepare_offer(maker_key.address(), request).await?;
        draft.add_signature(maker_key)?;
        let mut offer = draft.to_offer()?;
        if maker_key.public_key() == maker_key.address() {
            let message = offer.build_terms(self.genesis())?.compute_signing_hash(self.network_id());
            (offer.maker_signature, offer.maker_approvals) = (Encoded(maker_key.sign(&message)), None);
        }
        Ok(offer)
    }

    /// Like [`Self::sign_offer`], for keys on other machines.
    pub async fn prepare_offer(&self, maker: PublicKey, request: OfferRequest) -> Result<Draft, Error> {
        let OfferRequest { taker, maker_pays, taker_pays, reference, validity } = request;
        let taker_lane = self.select_draft_lane(&taker).await?.unwrap_or(FIRST_EXCHANGE_LANE);
        let terms = ExchangeTerms {
            maker,
            maker_asset: maker_pays.0,
            maker_amount: maker_pays.1,
            taker,
            taker_asset: taker_pays.0,
            taker_amount: taker_pays.1,
            taker_lane,
            taker_sequence: self.get_lane_state(&taker, taker_lane).await?.next_free_sequence,
            expiry_height: self.compute_expiry_height(validity).await?,
            reference,
        };
        let body = build_acceptance(self.genesis(), Exchange { terms, maker_signature: Signature::ZERO });
        self.create_draft(DraftKind::Offer, body, Approvals::default()).await
    }

    /// Like [`Self::sign_acceptance`], for keys on other machines.
    pub async fn prepare_acceptance(&self, offer: &Offer) -> Result<Draft, Error> {
        let body = offer.verify(self.genesis())?;
        self.check_acceptance(&body).await?;
        self.create_draft(DraftKind::Transaction, body, offer.to_approvals()).await
    }

    /// Signs the transaction that accepts `offer`, for [`Self::settle_transactions`]. Sends nothing. Accepting an offer
    /// again gives the same transaction. Fails with [`Error::UnresolvedAcceptance`] if an earlier acceptance may settle.
    pub async fn sign_acceptance(&self, taker_key: &SecretKey, offer: &Offer) -> Result<Transaction, Error> {
        let body = offer.verify(self.genesis())?;
        if body.sender != taker_key.address() {
            return Err(OfferError::WrongTaker(body.sender).into());
        }
        match self.check_acceptance(&body).await {
            Ok(()) if offer.maker_approvals.is_some() => {
                Ok(body.complete_approvals(self.network_id(), offer.to_approvals(), taker_key)?)
            }
            Ok(()) => Ok(body.sign(self.network_id(), taker_key)?),
            Err(error @ Error::Offer(OfferError::Expired { .. })) => Err(error),
            Err(error) => Err(Error::UnresolvedAcceptance { id: body.compute_id(), cause: error.into() }),
        }
    }

    /// An offer that was already accepted passes, so that it gets its outcome even after its expiry height.
    async fn check_acceptance(&self, body: &TransactionBody) -> Result<(), Error> {
        let TransactionBody { sequence, expiry_height, .. } = *body;
        let tip_height = self.compute_expiry_height(Duration::ZERO).await?;
        let state = self.get_lane_state(&body.sender, body.lane).await?;
        let (next_sequence, final_height) = (state.next_free_sequence, state.final_height);
        let error = if sequence > next_sequence {
            OfferError::FutureSequence { sequence, next_sequence }
        } else if sequence == next_sequence && final_height >= expiry_height {
            OfferError::Expired { expiry_height, tip_height }
        } else if sequence == next_sequence && tip_height >= expiry_height {
            OfferError::ExpiryNotFinal { expiry_height, final_height }
        } else {
            return Ok(());
        };
        Err(error.into())
    }
}

//! Atomic exchange: the maker signs an offer, and the taker settles both legs in one transaction.

use std::time::Duration;

use nilvara_api::Encoded;
use nilvara_types::{
    Amount, AssetId, Exchange, ExchangeTerms, Genesis, NetworkId, Operation, PublicKey, SecretKey, Signature,
    SignatureClaim, Transaction, TransactionBody,
};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::{Client, Error, VersionedFile};

/// The maker chooses the taker's lane. Confining that choice to the upper half of the lanes keeps an offer from
/// competing with the taker's own payments.
pub const FIRST_EXCHANGE_LANE: u16 = 1 << 15;

/// What a maker proposes. Amounts are in minor units.
#[derive(Clone, Debug)]
pub struct OfferRequest {
    pub taker: PublicKey,
    pub maker_pays: (AssetId, Amount),
    pub taker_pays: (AssetId, Amount),
    pub reference: String,
    /// The maker cannot withdraw the offer during this time.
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
    #[error("asset {0} is not defined in this network")]
    UnknownAsset(AssetId),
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
        let (terms, Encoded(signature)) = (self.build_terms(genesis)?, self.maker_signature.clone());
        if !(SignatureClaim { key: terms.maker, message: terms.compute_signing_hash(&expected), signature }).is_valid()
        {
            return Err(OfferError::InvalidSignature.into());
        }
        if terms.taker_lane < FIRST_EXCHANGE_LANE {
            return Err(OfferError::PaymentLane(terms.taker_lane).into());
        }
        let body = TransactionBody {
            sender: terms.taker,
            lane: terms.taker_lane,
            sequence: terms.taker_sequence,
            expiry_height: terms.expiry_height,
            fee: genesis.operation_fee,
            operations: vec![Operation::Exchange(Box::new(Exchange { terms, maker_signature: signature }))],
            nonce: None,
        };
        body.check_format()?;
        Ok(body)
    }

    fn build_terms(&self, genesis: &Genesis) -> Result<ExchangeTerms, Error> {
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

impl Client {
    /// Signs an offer as the maker. Sends nothing and reserves no funds.
    pub async fn sign_offer(&self, maker_key: &SecretKey, request: OfferRequest) -> Result<Offer, Error> {
        let create_leg = |address, (asset, pays_amount): (AssetId, Amount)| {
            let currency = self.genesis().currencies.get(usize::from(asset)).ok_or(OfferError::UnknownAsset(asset))?;
            Ok::<_, OfferError>(OfferLeg { address, pays_asset: currency.code.clone(), pays_amount })
        };
        let taker_lane = rand::random_range(FIRST_EXCHANGE_LANE..=u16::MAX);
        let mut offer = Offer {
            version: Offer::VERSION,
            network_id: *self.network_id(),
            maker: create_leg(maker_key.public_key(), request.maker_pays)?,
            taker: create_leg(request.taker, request.taker_pays)?,
            reference: request.reference,
            expiry_height: self.compute_expiry_height(request.validity).await?,
            taker_lane,
            taker_sequence: self.get_lane_state(&request.taker, taker_lane).await?.next_free_sequence,
            maker_signature: Encoded(Signature([0; 64])),
        };
        let message = offer.build_terms(self.genesis())?.compute_signing_hash(self.network_id());
        offer.maker_signature = Encoded(maker_key.sign(&message));
        offer.verify(self.genesis())?;
        Ok(offer)
    }

    /// Signs the transaction that accepts `offer`, for [`Self::settle_transactions`]. Sends nothing. Accepting an offer
    /// again gives the same transaction. Fails with [`Error::UnresolvedAcceptance`] if an earlier acceptance may settle.
    pub async fn sign_acceptance(&self, taker_key: &SecretKey, offer: &Offer) -> Result<Transaction, Error> {
        let body = offer.verify(self.genesis())?;
        if body.sender != taker_key.public_key() {
            return Err(OfferError::WrongTaker(body.sender).into());
        }
        match self.check_acceptance(&body).await {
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

//! Offer files of version 1, which earlier releases have signed. Each settles as a plain transaction of its taker.

use nilvara_api::{Encoded, Reason};
use nilvara_types::{
    ApprovalList, Approvals, Exchange, ExchangeTerms, Genesis, NetworkId, Operation, PublicKey, Signature,
    SignatureClaim, Transaction, TransactionBody,
};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::{
    AccountKey, Cancellation, CancellationError, Client, Error, OfferError, OfferLeg, VersionedFile, WaitOptions,
    draft::{FIRST_DRAFT_LANE, IMMEDIATE_VALIDITY},
    exchange::check_network,
};

#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlainOffer {
    version: u32,
    network_id: NetworkId,
    pub maker: OfferLeg,
    pub taker: OfferLeg,
    pub reference: String,
    #[serde_as(as = "DisplayFromStr")]
    pub expiry_height: u64,
    taker_lane: u16,
    taker_sequence: u64,
    maker_signature: Encoded<Signature>,
    /// Replaces `maker_signature`, which is then zero, if the keys of a signing policy have signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    maker_approvals: Option<Encoded<ApprovalList>>,
}

impl VersionedFile for PlainOffer {
    const NAME: &str = "offer";
    const VERSION: u32 = 1;
    const MAX_BYTES: usize = 64 << 10;
}

impl PlainOffer {
    /// Checks the terms and the maker's signature, and returns the unsigned transaction that accepts the offer.
    pub fn verify(&self, genesis: &Genesis) -> Result<TransactionBody, Error> {
        check_network(self.network_id, genesis)?;
        let exchange = Exchange { terms: self.build_terms(genesis)?, maker_signature: self.maker_signature.0 };
        let claims = exchange.list_maker_claims(&self.network_id, &self.to_approvals().maker);
        // Any other lane would compete with the taker's own transactions, and no release signs one.
        if !claims.iter().all(SignatureClaim::is_valid)
            || !(FIRST_DRAFT_LANE..nilvara_types::POLICY_LANE).contains(&self.taker_lane)
        {
            return Err(OfferError::InvalidSignature.into());
        }
        let body = TransactionBody {
            sender: self.taker.address,
            lane: self.taker_lane,
            sequence: self.taker_sequence,
            expiry_height: self.expiry_height,
            fee: genesis.operation_fee,
            operations: vec![Operation::Exchange(exchange.into())],
            nonce: None,
        };
        body.check_format()?;
        Ok(body)
    }

    pub fn list_signers(&self) -> Vec<PublicKey> {
        self.maker_approvals.as_ref().map_or(vec![self.maker.address], |approvals| approvals.0.list_keys())
    }

    /// Signing again gives the same transaction.
    pub async fn sign_acceptance(&self, genesis: &Genesis, taker_key: &AccountKey) -> Result<Transaction, Error> {
        let body = self.verify(genesis)?;
        if body.sender != taker_key.address() {
            return Err(OfferError::WrongTaker(body.sender).into());
        }
        taker_key.sign_plain_body(&self.network_id, body, self.to_approvals().maker).await
    }

    fn to_approvals(&self) -> Approvals {
        Approvals { maker: self.maker_approvals.clone().map(|list| list.0).unwrap_or_default(), ..Approvals::default() }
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
    /// Like [`Self::withdraw_offer`].
    pub async fn withdraw_plain_offer(
        &self,
        maker_key: impl Into<AccountKey>,
        offer: &PlainOffer,
        options: WaitOptions,
    ) -> Result<Cancellation, Error> {
        let acceptance_id = offer.verify(self.genesis())?.compute_id();
        if !self.get_transaction(&acceptance_id).await?.status.is_outcome() {
            let operation = Operation::WithdrawOffer(offer.build_terms(self.genesis())?.into());
            let draft = self.prepare_draft(offer.maker.address, vec![operation], IMMEDIATE_VALIDITY).await?;
            let outcome = self.settle_transaction(&draft.sign_alone(&maker_key.into()).await?, options).await?;
            match outcome.reason {
                None => return Ok(Cancellation { is_cancelled: true, outcome }),
                Some(Reason::OfferConsumed) => {}
                Some(_) => return Err(CancellationError::Rejected(outcome.describe_state()).into()),
            }
        }
        Ok(Cancellation::from_outcome(self.wait_for_ids(&[acceptance_id], true, options).await?.remove(0).into()))
    }
}

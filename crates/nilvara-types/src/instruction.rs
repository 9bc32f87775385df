//! Payments that stay open in the ledger: queued transfers, trades and holds. `docs/netting.md` states the rules.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Amount, Asset, Payment, PaymentId, PublicKey, Trade, TransactionFormatError, Transfer, payment::check_leg,
};

/// The ledger numbers instructions from 0, in the order in which it queues them.
pub type InstructionNumber = u64;

/// What an [`Action::Queue`](crate::Action::Queue) leaves open until its [`Resolution`](crate::Resolution).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instruction {
    /// The earliest ledger time of a settlement.
    pub not_before_ms: u64,
    pub terms: Terms,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Terms {
    /// Waits for funds or for an offset.
    Transfer(Transfer),
    /// Signed like an [`Action::Exchange`](crate::Action::Exchange). Both legs settle, or neither does.
    Trade(Trade),
    /// Locks the amount until a [`Decision`] or the deadline.
    Hold(Transfer),
}

/// One movement of funds that an instruction requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InstructionLeg<'a> {
    pub payer: &'a PublicKey,
    pub payee: &'a PublicKey,
    pub asset: &'a Asset,
    pub amount: Amount,
}

/// Posts or voids an open instruction of any sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    /// The instruction's sender, which is the maker of a trade.
    pub sender: PublicKey,
    pub payment_id: PaymentId,
    /// The part of a hold that its recipient gets. 0 voids the instruction, or consents to voiding a trade.
    pub posted_amount: Amount,
}

impl Instruction {
    pub fn is_hold(&self) -> bool {
        matches!(self.terms, Terms::Hold(_))
    }

    pub fn find_trade(&self) -> Option<&Trade> {
        if let Terms::Trade(trade) = &self.terms { Some(trade) } else { None }
    }

    /// Returns the recipient or the taker.
    pub fn get_counterparty(&self) -> &PublicKey {
        match &self.terms {
            Terms::Transfer(transfer) | Terms::Hold(transfer) => &transfer.recipient,
            Terms::Trade(trade) => &trade.taker,
        }
    }

    pub fn get_reference(&self) -> &str {
        match &self.terms {
            Terms::Transfer(transfer) | Terms::Hold(transfer) => &transfer.reference,
            Terms::Trade(trade) => &trade.reference,
        }
    }

    /// Returns the leg of `sender`, and that of a trade's taker.
    pub fn get_legs<'a>(&'a self, sender: &'a PublicKey) -> (InstructionLeg<'a>, Option<InstructionLeg<'a>>) {
        let (asset, amount) = match &self.terms {
            Terms::Transfer(transfer) | Terms::Hold(transfer) => (&transfer.asset, transfer.amount),
            Terms::Trade(trade) => (&trade.maker_asset, trade.maker_amount),
        };
        let create_taker_leg = |trade: &'a Trade| InstructionLeg {
            payer: &trade.taker,
            payee: sender,
            asset: &trade.taker_asset,
            amount: trade.taker_amount,
        };
        let sender_leg = InstructionLeg { payer: sender, payee: self.get_counterparty(), asset, amount };
        (sender_leg, self.find_trade().map(create_taker_leg))
    }

    pub fn list_legs<'a>(&'a self, sender: &'a PublicKey) -> impl Iterator<Item = InstructionLeg<'a>> + Clone {
        let (sender_leg, taker_leg) = self.get_legs(sender);
        std::iter::once(sender_leg).chain(taker_leg)
    }

    /// `payment` has this instruction, and is in a batch of `sender`.
    pub fn check_format(&self, sender: &PublicKey, payment: &Payment) -> Result<(), TransactionFormatError> {
        self.list_legs(sender).try_for_each(|leg| check_leg(self.get_reference(), leg.amount))?;
        if payment.deadline_ms.is_none_or(|deadline_ms| deadline_ms < self.not_before_ms) {
            return Err(TransactionFormatError::InstructionDeadline(self.not_before_ms));
        }
        match &self.terms {
            // Fees are paid from the whole native balance, and an issuer has no balance.
            Terms::Hold(hold) if hold.asset == Asset::NATIVE || hold.asset.is_issued_by(sender) => {
                Err(TransactionFormatError::HoldAsset)
            }
            Terms::Hold(_) if self.not_before_ms > 0 => Err(TransactionFormatError::HoldStart(self.not_before_ms)),
            _ => Ok(()),
        }
    }
}

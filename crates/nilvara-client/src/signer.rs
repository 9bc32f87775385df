//! The keys that sign a wallet's batches.

use std::sync::Arc;

use nilvara_types::{Amount, Batch, Payment, PublicKey, Role, SignedBatch, Transaction};

use crate::{AccountKey, Client, SignerError, paid_rows::LegacyRows};

#[derive(Clone, Debug)]
pub(crate) struct Signer {
    pub key: AccountKey,
    pub fee_payer_key: Option<AccountKey>,
    pub legacy_rows: Arc<LegacyRows>,
}

impl Signer {
    /// `payments` must be well-formed together.
    pub async fn sign_batch(
        &self,
        client: &Client,
        checked_height: u64,
        operation_fee: Amount,
        payments: Vec<Payment>,
        is_last_attempt: bool,
    ) -> Result<Transaction, SignerError> {
        let sender = self.key.address();
        let fee_payer_key = self.fee_payer_key.as_ref().filter(|key| key.address() != sender);
        let fee_payer = fee_payer_key.map(AccountKey::address);
        let signature_count = 1 + usize::from(fee_payer.is_some());
        let mut batch = create_batch(sender, fee_payer, checked_height, payments);
        if is_last_attempt {
            batch.mark_last_attempt();
        }
        batch.fee = batch.compute_max_fee(operation_fee, client.max_fee_factor, signature_count);
        let mut signed = SignedBatch::from(batch);
        self.key.sign_batch(client.network_id(), Role::Sender, &mut signed).await?;
        if let Some(key) = fee_payer_key {
            key.sign_batch(client.network_id(), Role::FeePayer, &mut signed).await?;
        }
        Ok(Transaction::from_batch(signed).expect("the payments are checked"))
    }
}

/// Returns a batch with a random nonce, and a fee of 0.
pub(crate) fn create_batch(
    sender: PublicKey,
    fee_payer: Option<PublicKey>,
    checked_height: u64,
    payments: Vec<Payment>,
) -> Batch {
    let (nonce, is_atomic, is_long_lived) = (rand::random(), false, false);
    Batch { sender, fee_payer, checked_height, fee: 0, nonce, is_atomic, is_long_lived, payments }
}

//! The payments of one account.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use nilvara_types::{Action, Payment, PaymentId, PublicKey, Transfer};
use tokio::time::Instant;

use crate::{
    AccountKey, Client, Error, PaymentOptions, PaymentOutcome, WaitOptions, get_clock_ms, get_default_state_directory,
    lane::Lane, payment_queue::PaymentQueue, signer::Signer,
};

/// Any number of tasks may share one wallet, and any number of wallets one key.
#[derive(Debug)]
pub struct Wallet {
    pub(crate) client: Client,
    pub(crate) signer: Arc<Signer>,
    pub(crate) queue: Arc<PaymentQueue>,
    pub(crate) lane: Lane,
    pub(crate) validity: Option<Duration>,
    pub(crate) state_directory: PathBuf,
    /// The `from_height` of new random ids, and when it was read.
    pub(crate) cached_from_height: tokio::sync::Mutex<Option<(Instant, u64)>>,
}

impl Wallet {
    /// Sends no request. Plain transactions use lane 0.
    pub fn new(client: Client, key: impl Into<AccountKey>) -> Self {
        Self {
            client,
            signer: Signer { key: key.into(), fee_payer_key: None, legacy_rows: Arc::default() }.into(),
            queue: Arc::default(),
            lane: Lane::default(),
            validity: None,
            state_directory: get_default_state_directory(),
            cached_from_height: None.into(),
        }
    }

    /// Sets how long after its call a transfer can settle. By default a payment with an id has no deadline, and a plain
    /// transaction has 1 hour.
    pub fn with_validity(self, validity: Duration) -> Self {
        Self { validity: Some(validity), ..self }
    }

    /// Sets where payments without a key are stored until their outcome is reported.
    pub fn with_state_directory(self, state_directory: &Path) -> Self {
        Self { state_directory: state_directory.to_owned(), ..self }
    }

    /// See [`Client::with_from_height`].
    pub fn with_from_height(self, from_height: u64) -> Self {
        Self { client: self.client.with_from_height(from_height), ..self }
    }

    /// Makes the account of `key` pay the fees and reserves of payments with ids.
    pub fn with_fee_payer(mut self, key: impl Into<AccountKey>) -> Self {
        Arc::make_mut(&mut self.signer).fee_payer_key = Some(key.into());
        Self { queue: Arc::default(), ..self }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn key(&self) -> &AccountKey {
        &self.signer.key
    }

    /// Yields the account's key, and then any fee payer's.
    pub fn list_keys(&self) -> impl Iterator<Item = &AccountKey> {
        std::iter::once(&self.signer.key).chain(&self.signer.fee_payer_key)
    }

    pub fn address(&self) -> PublicKey {
        self.signer.key.address()
    }

    /// Pays `transfer` at most once for `idempotency_key`, whichever processes and nodes repeat the call. Sets
    /// [`PaymentOptions::refuses_paid_rows`].
    pub async fn send_transfer_once(
        &self,
        transfer: Transfer,
        idempotency_key: &str,
        options: WaitOptions,
    ) -> Result<PaymentOutcome, Error> {
        let id = PaymentId::from_idempotency_key(idempotency_key)?;
        let payment = Payment::new(id, self.compute_deadline_ms(), Action::Transfer(transfer));
        Ok(self
            .send_payment(
                payment,
                PaymentOptions { refuses_paid_rows: true, validity: self.validity, ..options.into() },
            )
            .await?)
    }

    pub(crate) fn compute_deadline_ms(&self) -> Option<u64> {
        self.validity.map(|validity| add_duration(get_clock_ms(), validity))
    }
}

/// Returns the time `duration` after `time_ms`.
pub fn add_duration(time_ms: u64, duration: Duration) -> u64 {
    time_ms.saturating_add(duration.as_millis().try_into().unwrap_or(u64::MAX))
}

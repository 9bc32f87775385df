//! A key that signs for an account, in this process's memory or in an external device.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use nilvara_types::{
    Approval, ApprovalList, Approvals, Hash, NetworkId, PublicKey, Role, SecretKey, Signature, SignatureClaim,
    SignedBatch, Transaction, TransactionBody,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Error;

/// Limits the wait for an external signer's thread when its last key is dropped.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// A device or service that holds an Ed25519 key. Its methods run on a dedicated thread, and may block.
pub trait ExternalSigner {
    fn public_key(&self) -> PublicKey;

    /// Returns the pure Ed25519 signature of the 32 bytes of `message`.
    fn sign_message(&mut self, message: &Hash) -> Result<Signature, SignerError>;
}

/// No valid signature was produced, so the call has sent nothing that needs it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignerError {
    #[error("{0}")]
    Failed(String),
    #[error("the external signer has not responded within {0:?}")]
    Timeout(Duration),
    #[error("the external signer has returned a signature that is invalid for public key {0}")]
    InvalidSignature(PublicKey),
    #[error("the external signer's thread has panicked")]
    Panicked,
}

/// Clones share one external signer.
#[derive(Clone, Debug)]
pub struct AccountKey {
    address: PublicKey,
    public_key: PublicKey,
    backend: Backend,
}

#[derive(Clone, Debug)]
enum Backend {
    Memory(Arc<SecretKey>),
    External(Arc<SignerThread>),
}

type Request = (Hash, oneshot::Sender<Result<Signature, SignerError>>);

#[derive(Debug)]
struct SignerThread {
    /// `None` only during the drop.
    requests: Option<mpsc::Sender<Request>>,
    /// Yields the result of opening the signer, and disconnects once the thread has dropped it.
    lifecycle: Mutex<mpsc::Receiver<Result<PublicKey, SignerError>>>,
    timeout: Duration,
}

impl Drop for SignerThread {
    /// A native library can crash if its exit handlers run while the thread still closes the signer.
    fn drop(&mut self) {
        self.requests = None;
        let _ = self.lifecycle.get_mut().recv_timeout(CLOSE_TIMEOUT);
    }
}

impl From<SecretKey> for AccountKey {
    fn from(key: SecretKey) -> Self {
        Self { address: key.address(), public_key: key.public_key(), backend: Backend::Memory(key.into()) }
    }
}

impl From<&SecretKey> for AccountKey {
    fn from(key: &SecretKey) -> Self {
        key.clone().into()
    }
}

impl From<&AccountKey> for AccountKey {
    fn from(key: &AccountKey) -> Self {
        key.clone()
    }
}

impl AccountKey {
    /// Runs `open_signer` on a new thread, and blocks until it returns. `timeout` limits that wait, and the wait for each signature.
    pub fn open_external<S: ExternalSigner>(
        open_signer: impl FnOnce() -> Result<S, SignerError> + Send + 'static,
        timeout: Duration,
    ) -> Result<Self, SignerError> {
        let ((request_sender, requests), (lifecycle_sender, lifecycle)) = (mpsc::channel::<Request>(), mpsc::channel());
        let serve_requests = move || {
            let signer = open_signer();
            let _ = lifecycle_sender.send(signer.as_ref().map(S::public_key).map_err(Clone::clone));
            let Ok(mut signer) = signer else { return };
            for (message, response) in requests.iter().filter(|(_, response)| !response.is_closed()) {
                let _ = response.send(signer.sign_message(&message));
            }
        };
        let spawn_result = thread::Builder::new().name("external-signer".into()).spawn(serve_requests);
        spawn_result.map_err(|error| SignerError::Failed(format!("cannot start the signer's thread: {error}")))?;
        let public_key = lifecycle.recv_timeout(timeout).map_err(|error| match error {
            mpsc::RecvTimeoutError::Timeout => SignerError::Timeout(timeout),
            mpsc::RecvTimeoutError::Disconnected => SignerError::Panicked,
        })??;
        let thread = SignerThread { requests: Some(request_sender), lifecycle: lifecycle.into(), timeout };
        Ok(Self { address: public_key, public_key, backend: Backend::External(thread.into()) })
    }

    /// Makes this key sign for the account at `address`, whose signing policy must list it.
    pub fn with_address(self, address: PublicKey) -> Self {
        Self { address, ..self }
    }

    /// The account that this key signs for. Default: its public key.
    pub fn address(&self) -> PublicKey {
        self.address
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Signs `message`. An external signature is verified first.
    pub async fn create_approval(&self, message: Hash) -> Result<Approval, SignerError> {
        let key = self.public_key;
        let thread = match &self.backend {
            Backend::Memory(secret_key) => return Ok(Approval { key, signature: secret_key.sign(&message) }),
            Backend::External(thread) => thread,
        };
        let (response_sender, response) = oneshot::channel();
        // If the thread has ended, the request is dropped, which `response` reports.
        let _ = thread.requests.as_ref().map(|requests| requests.send((message, response_sender)).is_ok());
        let response = tokio::time::timeout(thread.timeout, response).await;
        let signature =
            response.map_err(|_| SignerError::Timeout(thread.timeout))?.map_err(|_| SignerError::Panicked)??;
        let is_valid = SignatureClaim { key, message, signature }.is_valid();
        if is_valid { Ok(Approval { key, signature }) } else { Err(SignerError::InvalidSignature(key)) }
    }

    /// Makes this key the only signer of `signed` in `role`.
    pub(crate) async fn sign_batch(
        &self,
        network_id: &NetworkId,
        role: Role,
        signed: &mut SignedBatch,
    ) -> Result<(), SignerError> {
        let approval = self.create_approval(role.compute_signing_hash(network_id, &signed.batch.compute_id())).await?;
        let approvals =
            if role == Role::Sender { &mut signed.sender_approvals } else { &mut signed.fee_payer_approvals };
        *approvals = ApprovalList(vec![approval]);
        Ok(())
    }

    /// Makes this key the sender's only signer of `body`. `maker` is empty except in an exchange.
    pub(crate) async fn sign_plain_body(
        &self,
        network_id: &NetworkId,
        body: TransactionBody,
        maker: ApprovalList,
    ) -> Result<Transaction, Error> {
        if let Backend::Memory(key) = &self.backend
            && maker.is_empty()
        {
            // Selects the shortest encoding. Every encoding has the same id.
            return Ok(body.sign(network_id, key)?);
        }
        let mut approvals = Approvals { maker, ..Approvals::default() };
        let message = approvals.compute_signing_hash(network_id, &body.compute_id());
        approvals.sender.0.push(self.create_approval(message).await?);
        Ok(Transaction::new(body, approvals)?)
    }
}

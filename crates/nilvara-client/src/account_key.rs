//! A key that signs for an account, in this process's memory or in an external device.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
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
/// Limits the threads that replace blocked ones, because a blocked thread cannot be ended.
const MAX_REPLACEMENT_COUNT: usize = 16;

/// A device or service that holds an Ed25519 key. Its methods run on a dedicated thread, and may block.
pub trait ExternalSigner {
    fn public_key(&self) -> PublicKey;

    /// Returns the pure Ed25519 signature of the 32 bytes of `message`.
    fn sign_message(&mut self, message: &Hash) -> Result<Signature, SignerError>;

    /// With a factory, a signer whose call times out is replaced. Otherwise later calls wait for it.
    fn create_factory(&self) -> Option<SignerFactory> {
        None
    }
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

/// Creates a signer for the same key, which shares nothing on which a blocked one can wait.
pub type SignerFactory = Arc<dyn Fn() -> Box<dyn ExternalSigner> + Send + Sync>;

struct SignerThread {
    /// `None` only during the drop.
    requests: Mutex<Option<Arc<mpsc::Sender<Request>>>>,
    /// Disconnects once every thread has dropped its signer.
    exits: Mutex<mpsc::Receiver<()>>,
    /// With a sender of `exits`. Each replacement thread holds a clone.
    factory: Option<Arc<(SignerFactory, mpsc::Sender<()>)>>,
    has_failed: AtomicBool,
    timeout: Duration,
}

impl SignerThread {
    /// Sends later requests to a new thread, unless another caller has already replaced the one behind `blocked`.
    fn replace_thread(&self, blocked: &Arc<mpsc::Sender<Request>>) {
        let mut requests = self.requests.lock();
        let factory = self.factory.as_ref().filter(|factory| Arc::strong_count(factory) <= MAX_REPLACEMENT_COUNT);
        if let Some(factory) = factory.cloned()
            && requests.as_ref().is_some_and(|current| Arc::ptr_eq(current, blocked))
        {
            let (sender, receiver) = mpsc::channel();
            if spawn_signer_thread(move || serve_requests(&mut *factory.0(), &receiver)).is_ok() {
                *requests = Some(sender.into());
            }
        }
    }
}

fn spawn_signer_thread(run: impl FnOnce() + Send + 'static) -> Result<(), SignerError> {
    let result = thread::Builder::new().name("external-signer".into()).spawn(run);
    result.map(drop).map_err(|error| SignerError::Failed(format!("cannot start the signer's thread: {error}")))
}

fn serve_requests(signer: &mut dyn ExternalSigner, requests: &mpsc::Receiver<Request>) {
    for (message, response) in requests.iter().filter(|(_, response)| !response.is_closed()) {
        let _ = response.send(signer.sign_message(&message));
    }
}

impl fmt::Debug for SignerThread {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SignerThread").field("timeout", &self.timeout).finish_non_exhaustive()
    }
}

impl Drop for SignerThread {
    /// A native library can crash if its exit handlers run while a thread still closes its signer.
    fn drop(&mut self) {
        (*self.requests.get_mut(), self.factory) = (None, None);
        let _ = self.exits.get_mut().recv_timeout(CLOSE_TIMEOUT);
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
        let ((request_sender, requests), (result_sender, results)) = (mpsc::channel::<Request>(), mpsc::channel());
        let (exit_sender, exits) = mpsc::channel();
        spawn_signer_thread(move || {
            let signer = open_signer();
            let describe_signer = |signer: &S| {
                (signer.public_key(), signer.create_factory().map(|factory| Arc::new((factory, exit_sender.clone()))))
            };
            let _ = result_sender.send(signer.as_ref().map(describe_signer).map_err(Clone::clone));
            if let Ok(mut signer) = signer {
                serve_requests(&mut signer, &requests);
            }
        })?;
        let (public_key, factory) = results.recv_timeout(timeout).map_err(|error| match error {
            mpsc::RecvTimeoutError::Timeout => SignerError::Timeout(timeout),
            mpsc::RecvTimeoutError::Disconnected => SignerError::Panicked,
        })??;
        let requests = Some(request_sender.into()).into();
        let thread = SignerThread { requests, exits: exits.into(), factory, has_failed: false.into(), timeout };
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
        let requests = thread.requests.lock().clone().expect("the key is not dropped");
        // If the thread has ended, the request is dropped, which `response` reports.
        let _ = requests.send((message, response_sender));
        let result = match tokio::time::timeout(thread.timeout, response).await {
            Ok(Ok(Ok(signature))) if (SignatureClaim { key, message, signature }).is_valid() => {
                Ok(Approval { key, signature })
            }
            Ok(Ok(result)) => result.and(Err(SignerError::InvalidSignature(key))),
            Ok(Err(_)) => Err(SignerError::Panicked),
            Err(_) => {
                thread.replace_thread(&requests);
                Err(SignerError::Timeout(thread.timeout))
            }
        };
        thread.has_failed.store(result.is_err(), Ordering::Relaxed);
        result
    }

    /// Returns whether the last signature of an external signer has failed or timed out.
    pub fn has_failed(&self) -> bool {
        matches!(&self.backend, Backend::External(thread) if thread.has_failed.load(Ordering::Relaxed))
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

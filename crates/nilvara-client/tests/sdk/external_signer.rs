//! Payments whose external signer fails, stalls or returns a wrong signature.

use std::{sync::mpsc, time::Duration};

use nilvara_client::{
    AccountKey, ExternalSigner, PaymentFailure, SignerError, Wallet,
    api::PaymentState,
    types::{Hash, PAYMENT_WINDOW_HEIGHTS, PublicKey, Signature},
};
use nilvara_http::test_node::{TestNode, create_transfer, derive_account_key, derive_address};

use crate::{WAIT, create_client, create_payment, record_submissions, start_node};

type SignResult = Result<Signature, SignerError>;

struct ClosureSigner(Box<dyn FnMut(&Hash) -> SignResult + Send>);

impl ExternalSigner for ClosureSigner {
    fn public_key(&self) -> PublicKey {
        derive_address(0)
    }

    fn sign_message(&mut self, message: &Hash) -> SignResult {
        self.0(message)
    }
}

fn open_wallet(
    node: &TestNode,
    timeout: Duration,
    sign_message: impl FnMut(&Hash) -> SignResult + Send + 'static,
) -> Wallet {
    let key = AccountKey::open_external(|| Ok(ClosureSigner(Box::new(sign_message))), timeout);
    Wallet::new(create_client(&[node]), key.unwrap())
}

fn create_removal_error() -> SignerError {
    SignerError::Failed("removed".into())
}

#[tokio::test]
async fn failed_or_invalid_signature_sends_nothing_and_a_repetition_pays() {
    let node = start_node();
    let mut submissions = record_submissions(&node, true);
    let mut results = [Err(create_removal_error()), Ok(Signature([1; 64]))].into_iter();
    let wallet = open_wallet(&node, WAIT.timeout, move |message| {
        results.next().unwrap_or(Ok(derive_account_key(0).sign(message)))
    });
    for expected in [create_removal_error(), SignerError::InvalidSignature(derive_address(0))] {
        let error = wallet.send_payment(create_payment("a", 5), WAIT.into()).await.unwrap_err();
        assert!(!error.is_unresolved() && error.to_string().contains("has sent nothing"), "{error}");
        assert_eq!(error.cause, PaymentFailure::Signer(expected));
    }
    assert!(submissions.try_recv().is_err());
    let outcome = node.finalize_until(wallet.send_payment(create_payment("a", 5), WAIT.into())).await.unwrap();
    assert_eq!((outcome.status, outcome.is_repeated), (PaymentState::Final, false));
}

/// The test's runtime has one thread, so its timer fires only if the signer does not block that.
#[tokio::test]
async fn stalled_signer_times_out_and_uses_no_sequence_number() {
    let (node, timeout, (release, released)) = (start_node(), Duration::from_secs(2), mpsc::channel::<()>());
    let wallet = open_wallet(&node, timeout, move |message| {
        let _ = released.recv();
        Ok(derive_account_key(0).sign(message))
    });
    let transfers = [create_transfer(1, 5)];
    let (payment, plain) =
        tokio::join!(wallet.send_payment(create_payment("a", 5), WAIT.into()), wallet.sign_transfers(&transfers, 1));
    assert_eq!(payment.unwrap_err().cause, PaymentFailure::Signer(SignerError::Timeout(timeout)));
    assert!(plain.unwrap_err().is_signer_failure());
    drop(release);
    let transactions = loop {
        match wallet.sign_transfers(&transfers, 1).await {
            Err(error) if error.is_signer_failure() => {}
            result => break result.unwrap(),
        }
    };
    assert_eq!(transactions[0].id().sequence, 0);
}

#[tokio::test]
async fn signer_failure_after_a_sent_attempt_does_not_end_the_call() {
    let node = start_node();
    let (mut submissions, mut call_count) = (record_submissions(&node, false), 0);
    let wallet = open_wallet(&node, WAIT.timeout, move |message| {
        call_count += 1;
        if call_count == 2 { Err(create_removal_error()) } else { Ok(derive_account_key(0).sign(message)) }
    });
    let outdate_first_attempt = async {
        let attempt = submissions.recv().await.unwrap();
        (0..=PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(node.finalize_mempool()));
        while let Some(next_attempt) = submissions.recv().await {
            if next_attempt.id() != attempt.id() {
                node.finalize_transactions(&[next_attempt]);
                break;
            }
        }
        std::future::pending().await
    };
    let outcome = tokio::select! {
        outcome = wallet.send_payment(create_payment("a", 5), WAIT.into()) => outcome,
        never = outdate_first_attempt => never,
    };
    assert_eq!(outcome.unwrap().status, PaymentState::Final);
}

use std::sync::atomic::{AtomicBool, Ordering};

use nilvara_client::{AccountKey, ExternalSigner, SignerError, SignerFactory};
use nilvara_types::{Hash, PublicKey, Signature};

use crate::*;

/// The first signer blocks for ever. Its replacements fail until `is_connected` is set.
struct BlockingSigner {
    is_replacement: bool,
    is_connected: Arc<AtomicBool>,
}

impl ExternalSigner for BlockingSigner {
    fn public_key(&self) -> PublicKey {
        derive_address(0)
    }

    fn sign_message(&mut self, message: &Hash) -> Result<Signature, SignerError> {
        if !self.is_replacement {
            loop {
                std::thread::park();
            }
        }
        let is_connected = self.is_connected.load(Ordering::Relaxed);
        is_connected.then(|| derive_account_key(0).sign(message)).ok_or(SignerError::Failed("removed".into()))
    }

    fn create_factory(&self) -> Option<SignerFactory> {
        let is_connected = self.is_connected.clone();
        Some(Arc::new(move || Box::new(Self { is_replacement: true, is_connected: is_connected.clone() })))
    }
}

#[tokio::test]
async fn a_gateway_whose_signer_blocks_is_not_ready_until_a_replacement_signs() {
    let (node, is_connected) = (start_node(), Arc::new(AtomicBool::new(false)));
    let signer = BlockingSigner { is_replacement: false, is_connected: is_connected.clone() };
    let key = AccountKey::open_external(|| Ok(signer), Duration::from_secs(3)).unwrap();
    let wallet = Wallet::new(create_wallet(&node, 0).client().clone(), key);
    let gateway = TestGateway::from_gateway(bind_gateway(wallet, TOKEN, &[]).await.unwrap());
    wait_until(async || gateway.get_json("/ready").await.0 == 200).await;
    assert_eq!(describe_response(gateway.settle_payment(&node, "a", &create_body(5)).await), "202 unknown");
    assert_eq!(gateway.get_json("/ready").await.0, 503);
    is_connected.store(true, Ordering::Relaxed);
    wait_until(async || gateway.get_json("/ready").await.0 == 200).await;
    assert_eq!(describe_response(gateway.settle_payment(&node, "a", &create_body(5)).await), "200 final");
}

//! A signature scheme without cryptography, for simulations and tests.

use nilvara_types::{Domain, Hash, PublicKey, Signature, SignatureClaim};

use crate::Keyring;

/// A signature is the key followed by the message, so anyone can forge one.
#[derive(Clone, Copy, Debug)]
pub struct InsecureKeyring(pub PublicKey);

impl InsecureKeyring {
    pub fn from_index(index: usize) -> Self {
        Self(PublicKey(Hash::compute(Domain::KeyDerivation, &(index as u64)).0))
    }
}

impl Keyring for InsecureKeyring {
    fn public_key(&self) -> PublicKey {
        self.0
    }

    fn sign(&self, message: &Hash) -> Signature {
        Signature([self.0.0, message.0].as_flattened().try_into().expect("a key and a hash have 64 bytes"))
    }

    fn verify_claims(&self, claims: &[SignatureClaim]) -> bool {
        claims.iter().all(|claim| Self(claim.key).sign(&claim.message) == claim.signature)
    }
}

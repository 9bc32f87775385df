//! A signature scheme without cryptography, for simulations and tests.

use nilvara_types::{Domain, Hash, PublicKey, Signature, SignatureClaim};

use crate::Keyring;

const ENTROPY_BYTES: usize = 8;

/// A signature is eight bytes of entropy, the rest of the key and the message, so anyone can forge one.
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
        self.sign_randomized(message, &Hash::ZERO)
    }

    fn sign_randomized(&self, message: &Hash, entropy: &Hash) -> Signature {
        let mut bytes = [self.0.0, message.0];
        (0..ENTROPY_BYTES).for_each(|index| bytes[0][index] ^= message.0[index] ^ entropy.0[index]);
        Signature(bytes.as_flattened().try_into().expect("a key and a hash have 64 bytes"))
    }

    fn verify_claims(&self, claims: &[SignatureClaim]) -> bool {
        claims.iter().all(|SignatureClaim { key, message, signature }| {
            signature.0[ENTROPY_BYTES..32] == key.0[ENTROPY_BYTES..] && signature.0[32..] == message.0
        })
    }
}

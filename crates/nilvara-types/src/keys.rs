//! Ed25519 keys and signatures under the ZIP 215 rules, and bech32m addresses.

use std::{fmt, str::FromStr};

use bech32::{
    Bech32m, Hrp,
    primitives::decode::{CheckedHrpstring, CheckedHrpstringError},
};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{Domain, ParseError, hash::Hash};

const ADDRESS_PREFIX: Hrp = Hrp::parse_unchecked("nv");

/// An Ed25519 public key, which names an account or a miner. Its text form is a bech32m address.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    SerializeDisplay,
    DeserializeFromStr,
)]
pub struct PublicKey(pub [u8; 32]);

/// An Ed25519 signature. The signed message is always a domain-separated [`Hash`](struct@Hash).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

impl Signature {
    pub const ZERO: Self = Self([0; 64]);
}

/// An Ed25519 signing key, and the account that it signs for. `Debug` prints only the public key.
#[derive(Clone)]
pub struct SecretKey {
    signing_key: SigningKey,
    account: Option<PublicKey>,
}

impl SecretKey {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { signing_key: SigningKey::from(seed), account: None }
    }

    /// Makes this key sign for the account at `address`, whose signing policy must list it.
    pub fn with_address(self, address: PublicKey) -> Self {
        Self { account: Some(address), ..self }
    }

    /// The account that this key signs for. Default: its public key.
    pub fn address(&self) -> PublicKey {
        self.account.unwrap_or_else(|| self.public_key())
    }

    /// Derives a key that anyone can recompute from `label` and `index`. For devnets and tests only.
    pub fn derive_insecure(label: &str, index: u64) -> Self {
        Self::from_seed(Self::derive_insecure_seed(label, index))
    }

    /// Returns the seed of [`Self::derive_insecure`].
    pub fn derive_insecure_seed(label: &str, index: u64) -> [u8; 32] {
        Hash::compute(Domain::KeyDerivation, &(label, index)).0
    }

    pub fn to_seed(&self) -> [u8; 32] {
        self.signing_key.to_bytes()
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.signing_key).into())
    }

    pub fn sign(&self, message: &Hash) -> Signature {
        Signature(self.signing_key.sign(&message.0).to_bytes())
    }

    /// Returns a valid signature that nobody can predict without `entropy`, not even with this key. Repeated or known
    /// `entropy` does not leak the key, because the signature's nonce also depends on the key and on `message`.
    pub fn sign_randomized(&self, message: &Hash, entropy: &Hash) -> Signature {
        let mut expanded = ExpandedSecretKey::from(&self.to_seed());
        expanded.hash_prefix = Hash::compute(Domain::Nonce, &(expanded.hash_prefix, entropy)).0;
        Signature(raw_sign::<sha2::Sha512>(&expanded, &message.0, &(&expanded).into()).to_bytes())
    }
}

/// The claim that `signature` is the signature of `key` over `message`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SignatureClaim {
    pub key: PublicKey,
    pub message: Hash,
    pub signature: Signature,
}

impl SignatureClaim {
    pub fn is_valid(&self) -> bool {
        VerificationKey::try_from(self.key.0)
            .is_ok_and(|key| key.verify(&self.signature.0.into(), &self.message.0).is_ok())
    }
}

/// Returns whether every claim is valid. Agrees with [`SignatureClaim::is_valid`] on every input.
///
/// Only the portable verifier rejects a batch, so a defect in the vector verifier cannot make a node refuse a valid
/// block.
pub fn verify_batch(claims: &[SignatureClaim]) -> bool {
    #[cfg(target_arch = "x86_64")]
    if let Some(verifier) = nilvara_batch_verify::VectorVerifier::list_supported().next()
        && claims.len() >= verifier.get_min_batch_size()
        && verifier.verify_claims(claims.iter().map(|claim| (&claim.key.0, &claim.signature.0, &claim.message.0)))
    {
        return true;
    }
    verify_batch_portably(claims)
}

/// [`verify_batch`] as it runs on a processor without AVX2.
pub fn verify_batch_portably(claims: &[SignatureClaim]) -> bool {
    if claims.len() < 2 {
        return claims.iter().all(SignatureClaim::is_valid);
    }
    let mut verifier = batch::Verifier::new();
    for claim in claims {
        verifier.queue((VerificationKeyBytes::from(claim.key.0), claim.signature.0.into(), &claim.message.0));
    }
    verifier.verify(rand::rng()).is_ok()
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_to_fmt::<Bech32m, _>(formatter, ADDRESS_PREFIX, &self.0).map_err(|_| fmt::Error)
    }
}

impl FromStr for PublicKey {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|error| {
            let cause = match error {
                CheckedHrpstringError::Checksum(_) => "invalid checksum, so a character is wrong or missing".into(),
                _ if text.contains(char::is_whitespace) => "it contains whitespace".into(),
                _ => format!("{} characters that are not bech32m", text.chars().count()),
            };
            ParseError::new("address", format!("{cause}, expected nv1 followed by 58 bech32m characters"))
        })?;
        if checked.hrp() != ADDRESS_PREFIX {
            return Err(ParseError::new("address", format!("prefix is {}, expected {ADDRESS_PREFIX}", checked.hrp())));
        }
        checked.validate_segwit_padding().map_err(|error| ParseError::new("address", error))?;
        let bytes: Vec<u8> = checked.byte_iter().collect();
        let byte_count = bytes.len();
        bytes.try_into().map(Self).map_err(|_| ParseError::new("address", format!("{byte_count} bytes, expected 32")))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "key:{}", hex::encode(&self.0[..4]))
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "signature:{}", hex::encode(&self.0[..4]))
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey({:?})", self.public_key())
    }
}

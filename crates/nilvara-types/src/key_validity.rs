//! Detects public keys that no secret key generates.

use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::PublicKey;

/// The y coordinate of an encoded point, as its high 127 and low 128 bits.
type Coordinate = (u128, u128);

/// 2^255 - 19.
const FIELD_MODULUS: Coordinate = (u128::MAX >> 1, u128::MAX - 18);

/// The five coordinates of the eight points whose order divides 8, and the unreduced encodings of 0 and 1.
const SMALL_ORDER_COORDINATES: [Coordinate; 7] = [
    (0, 0),
    (0, 1),
    (0x05fc536d880238b13933c6d305acdfd5, 0xf098eff289f4c345b027b2c28f95e826),
    (0x7a03ac9277fdc74ec6cc392cfa53202a, 0x0f67100d760b3cba4fd84d3d706a17c7),
    (FIELD_MODULUS.0, FIELD_MODULUS.1 - 1),
    FIELD_MODULUS,
    (FIELD_MODULUS.0, FIELD_MODULUS.1 + 1),
];

/// Why funds that are sent to a key would be lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidKey {
    #[error("address {0} is a point of small order, so anyone can spend from it")]
    SmallOrder(PublicKey),
    #[error("address {0} is not a point on the Ed25519 curve, so no key can spend from it")]
    OffCurve(PublicKey),
    #[error("address {0} is not the canonical encoding of a point, so no key generator produces it")]
    Noncanonical(PublicKey),
}

impl PublicKey {
    /// Checks that this is the canonical encoding of a curve point of large order. Costs one point decompression.
    pub fn check_validity(&self) -> Result<(), InvalidKey> {
        self.check_order()?;
        if self.get_coordinate() >= FIELD_MODULUS {
            return Err(InvalidKey::Noncanonical(*self));
        }
        CompressedEdwardsY(self.0).decompress().map(drop).ok_or(InvalidKey::OffCurve(*self))
    }

    /// Refuses a key for which anyone can sign under the ZIP 215 rules. Needs no decompression.
    #[inline]
    pub fn check_order(&self) -> Result<(), InvalidKey> {
        // One byte rules out 97% of all keys.
        if matches!(self.0[31] & 0x7f, 0 | 0x05 | 0x7a | 0x7f)
            && SMALL_ORDER_COORDINATES.contains(&self.get_coordinate())
        {
            Err(InvalidKey::SmallOrder(*self))
        } else {
            Ok(())
        }
    }

    #[inline]
    fn get_coordinate(&self) -> Coordinate {
        let halves = self.0.as_chunks().0;
        (u128::from_le_bytes(halves[1]) & (u128::MAX >> 1), u128::from_le_bytes(halves[0]))
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::{Hash, SecretKey, Signature, SignatureClaim};

    fn encode_coordinate((high, low): Coordinate) -> PublicKey {
        PublicKey([low.to_le_bytes(), high.to_le_bytes()].as_flattened().try_into().unwrap())
    }

    #[test]
    fn a_key_has_small_order_exactly_if_a_zero_signature_verifies_under_it() {
        let torsion_keys = EIGHT_TORSION.map(|point| PublicKey(point.compress().0));
        let boundary_keys = (0..40).flat_map(|offset| [(0, offset), (FIELD_MODULUS.0, u128::MAX - offset)]);
        let mut forgeable_keys = std::collections::BTreeSet::new();
        for mut key in boundary_keys.map(encode_coordinate).chain(torsion_keys) {
            for _ in 0..2 {
                key.0[31] ^= 0x80;
                let is_forgeable =
                    SignatureClaim { key, message: Hash::ZERO, signature: Signature([0; 64]) }.is_valid();
                assert_eq!(key.check_validity() == Err(InvalidKey::SmallOrder(key)), is_forgeable);
                forgeable_keys.extend(is_forgeable.then_some(key));
            }
        }
        assert_eq!(forgeable_keys.len(), 14);
    }

    #[test]
    fn generated_keys_are_valid_and_other_encodings_name_their_defect() {
        assert!((0..200).all(|index| SecretKey::derive_insecure("key", index).public_key().check_validity().is_ok()));
        let [off_curve, on_curve, unreduced] =
            [(0, 2), (0, 3), (FIELD_MODULUS.0, FIELD_MODULUS.1 + 3)].map(encode_coordinate);
        assert_eq!(off_curve.check_validity(), Err(InvalidKey::OffCurve(off_curve)));
        assert_eq!(on_curve.check_validity(), Ok(()));
        assert_eq!(unreduced.check_validity(), Err(InvalidKey::Noncanonical(unreduced)));
    }
}

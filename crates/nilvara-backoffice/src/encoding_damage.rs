//! Recognizes two references as one text, of which a wrong encoding has damaged one copy.

use std::hash::BuildHasher;

use encoding_rs::Encoding;
use foldhash::{HashMap, quality::RandomState};
use nilvara_client::normalize_reference;
use nilvara_types::Transfer;
use unicode_normalization::UnicodeNormalization;

/// The encodings in which spreadsheets save and open CSV files.
static ENCODINGS: [&Encoding; 16] = {
    use encoding_rs::*;
    [
        UTF_8,
        MACINTOSH,
        WINDOWS_874,
        WINDOWS_1250,
        WINDOWS_1251,
        WINDOWS_1252,
        WINDOWS_1253,
        WINDOWS_1254,
        WINDOWS_1255,
        WINDOWS_1256,
        WINDOWS_1257,
        WINDOWS_1258,
        SHIFT_JIS,
        GBK,
        BIG5,
        EUC_KR,
    ]
};

#[derive(Hash)]
enum Fingerprint {
    /// The bytes in one of `ENCODINGS`. Decoding them with another gives the damaged copy.
    Bytes(Vec<u8>),
    /// The ASCII characters of a Latin text, or of a text in which the others may have been replaced or dropped.
    /// Also a text with its letters outside Windows-1252 replaced by their base letters.
    Ascii { text: String, is_intact: bool },
}

/// Finds the payment with the recipient, asset and amount of a transfer, and another encoding of its reference.
#[derive(Default)]
pub(crate) struct DamageIndex {
    hasher: RandomState,
    indexes: HashMap<u64, Vec<usize>>,
}

impl DamageIndex {
    pub fn insert_payment(&mut self, transfer: &Transfer, index: usize) {
        for hash in self.list_hashes(transfer, false) {
            self.indexes.entry(hash).or_default().push(index);
        }
    }

    /// The result can repeat an index, and can include a payment with an equal reference.
    pub fn find_payments(&self, transfer: &Transfer) -> Vec<usize> {
        self.list_hashes(transfer, true).iter().filter_map(|hash| self.indexes.get(hash)).flatten().copied().collect()
    }

    /// An intact text matches a damaged one, so a query inverts `is_intact`.
    fn list_hashes(&self, transfer: &Transfer, is_query: bool) -> Vec<u64> {
        let Transfer { recipient, asset, amount, reference } = transfer;
        let composed: String = reference.nfc().collect();
        let is_intact = !composed.is_ascii() && composed.chars().all(is_latin);
        let text =
            normalize_reference(&composed.replace(|character: char| !character.is_ascii() || character == '?', ""));
        // Without this condition, all references in a non-Latin script would share one fingerprint.
        let mut fingerprints =
            Vec::from_iter((!text.is_empty()).then_some(Fingerprint::Ascii { text, is_intact: is_intact != is_query }));
        if !reference.is_ascii() {
            let folded: String = composed.chars().map(fold_letter).collect();
            let is_intact = folded != composed;
            fingerprints
                .push(Fingerprint::Ascii { text: normalize_reference(&folded), is_intact: is_intact != is_query });
            let encodings = ENCODINGS.iter().map(|encoding| encoding.encode(&composed));
            let encodings = encodings.filter(|(_, _, is_unmappable)| !is_unmappable).map(|(bytes, _, _)| bytes);
            let decomposed = String::from_iter(reference.nfd()).into_bytes().into();
            fingerprints
                .extend(encodings.chain([decomposed]).map(|bytes| Fingerprint::Bytes(bytes.to_ascii_lowercase())));
        }
        let mut hashes: Vec<_> = fingerprints
            .iter()
            .map(|fingerprint| self.hasher.hash_one((recipient, asset, amount, fingerprint)))
            .collect();
        hashes.sort_unstable();
        hashes.dedup();
        hashes
    }
}

/// Replaces a Latin letter that Windows-1252 lacks with its base letter.
fn fold_letter(character: char) -> char {
    let (_, _, is_unmappable) = encoding_rs::WINDOWS_1252.encode(character.encode_utf8(&mut [0; 4]));
    let stroked = "ŁłĐđĦħı".chars().zip("LlDdHhi".chars()).find(|&(letter, _)| letter == character);
    let base = stroked.map(|(_, base)| base).or(std::iter::once(character).nfd().next());
    base.filter(|base| is_unmappable && base.is_ascii_alphabetic()).unwrap_or(character)
}

/// Matches Latin letters, general punctuation and currency symbols.
fn is_latin(character: char) -> bool {
    matches!(u32::from(character), 0..=0x24f | 0x1e00..=0x1eff | 0x2000..=0x20cf)
}

/// Matches replaced characters, and UTF-8 that was decoded as Windows-1252 or Mac OS Roman.
pub(crate) fn is_encoding_damaged(text: &str) -> bool {
    let decode_as_utf8 = |encoding: &'static Encoding| {
        let (bytes, _, is_unmappable) = encoding.encode(text);
        // A final `à` becomes `Ã` and a no-break space, which the table reader trims.
        let decoded = str::from_utf8(bytes.strip_suffix(b"\xc3").unwrap_or(&bytes));
        decoded.ok().filter(|_| !text.is_ascii() && !is_unmappable).map(str::to_owned)
    };
    text.contains(['?', char::REPLACEMENT_CHARACTER])
        || decode_as_utf8(encoding_rs::WINDOWS_1252).is_some()
        // The Mac OS Roman bytes of `l’école` are also UTF-8, but not of Latin text.
        || decode_as_utf8(encoding_rs::MACINTOSH).is_some_and(|original| original.nfc().all(is_latin))
}

#[cfg(test)]
mod tests {
    use nilvara_types::PublicKey;

    use super::*;

    fn is_match(indexed: &str, query: &str) -> bool {
        let create_transfer = |reference: &str| Transfer {
            recipient: PublicKey::default(),
            asset: 1.into(),
            amount: 1,
            reference: reference.into(),
        };
        let mut index = DamageIndex::default();
        index.insert_payment(&create_transfer(indexed), 0);
        !index.find_payments(&create_transfer(query)).is_empty()
    }

    #[test]
    fn damaged_copies_match_their_original_in_both_directions() {
        let cases = [
            ("März", &["M√§rz", "MÃ¤rz", "M‰rz", "MŠrz", "MĂ¤rz", "M├ñrz", "MaÃàrz", "M?rz", "M\u{fffd}rz", "Mrz"][..]),
            ("счёт 7", &["СЃС‡С‘С‚ 7", "ñ÷¸ò 7"]),
            ("červen", &["èerven"]),
            ("请求", &["ÇëÇó", "璇锋眰"]),
        ];
        for (original, copies) in cases {
            for copy in copies {
                assert!(is_match(original, copy) && is_match(copy, original), "{copy}");
            }
        }
    }

    #[test]
    fn different_texts_do_not_match() {
        for (left, right) in
            [("Müller", "Möller"), ("счёт 7", "аванс 7"), ("счёт 7", "7"), ("一月", "二月"), ("a", "b")]
        {
            assert!(!is_match(left, right) && !is_match(right, left), "{left}");
        }
    }
}

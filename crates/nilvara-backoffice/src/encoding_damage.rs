//! Recognizes two references as one text, of which a wrong encoding has damaged one copy, or a spreadsheet has
//! reformatted its date.

use std::hash::BuildHasher;

use encoding_rs::Encoding;
use foldhash::{HashMap, quality::RandomState};
use nilvara_client::normalize_reference;
use nilvara_types::Transfer;
use unicode_normalization::UnicodeNormalization;

use crate::reference::{LocalizedDate, parse_localized_dates};

/// The encodings in which spreadsheets save and open CSV files.
static ENCODINGS: [&Encoding; 19] = {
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
        ISO_8859_2,
        ISO_8859_7,
        ISO_8859_15,
        SHIFT_JIS,
        GBK,
        BIG5,
        EUC_KR,
    ]
};

/// The characters of the bytes from 0x80 in the DOS code pages that `encoding_rs` lacks. A space stands for an invisible
/// or undefined one.
const DOS_CODE_PAGES: [&str; 6] = [
    // 437
    "ÇüéâäàåçêëèïîìÄÅÉæÆôöòûùÿÖÜ¢£¥₧ƒáíóúñÑªº¿⌐¬½¼¡«»░▒▓│┤╡╢╖╕╣║╗╝╜╛┐\
     └┴┬├─┼╞╟╚╔╩╦╠═╬╧╨╤╥╙╘╒╓╫╪┘┌█▄▌▐▀αßΓπΣσµτΦΘΩδ∞φε∩≡±≥≤⌠⌡÷≈°∙·√ⁿ²■ ",
    // 737
    "ΑΒΓΔΕΖΗΘΙΚΛΜΝΞΟΠΡΣΤΥΦΧΨΩαβγδεζηθικλμνξοπρσςτυφχψ░▒▓│┤╡╢╖╕╣║╗╝╜╛┐\
     └┴┬├─┼╞╟╚╔╩╦╠═╬╧╨╤╥╙╘╒╓╫╪┘┌█▄▌▐▀ωάέήϊίόύϋώΆΈΉΊΌΎΏ±≥≤ΪΫ÷≈°∙·√ⁿ²■ ",
    // 775
    "ĆüéāäģåćłēŖŗīŹÄÅÉæÆōöĢ¢ŚśÖÜø£Ø×¤ĀĪóŻżź”¦©®¬½¼Ł«»░▒▓│┤ĄČĘĖ╣║╗╝ĮŠ┐\
     └┴┬├─┼ŲŪ╚╔╩╦╠═╬Žąčęėįšųūž┘┌█▄▌▐▀ÓßŌŃõÕµńĶķĻļņĒŅ’ ±“¾¶§÷„°∙·¹³²■ ",
    // 850
    "ÇüéâäàåçêëèïîìÄÅÉæÆôöòûùÿÖÜø£Ø×ƒáíóúñÑªº¿®¬½¼¡«»░▒▓│┤ÁÂÀ©╣║╗╝¢¥┐\
     └┴┬├─┼ãÃ╚╔╩╦╠═╬¤ðÐÊËÈıÍÎÏ┘┌█▄¦Ì▀ÓßÔÒõÕµþÞÚÛÙýÝ¯´ ±‗¾¶§÷¸°¨·¹³²■ ",
    // 852
    "ÇüéâäůćçłëŐőîŹÄĆÉĹĺôöĽľŚśÖÜŤťŁ×čáíóúĄąŽžĘę¬źČş«»░▒▓│┤ÁÂĚŞ╣║╗╝Żż┐\
     └┴┬├─┼Ăă╚╔╩╦╠═╬¤đĐĎËďŇÍÎě┘┌█▄ŢŮ▀ÓßÔŃńňŠšŔÚŕŰýÝţ´ ˝˛ˇ˘§÷¸°¨˙űŘř■ ",
    // 857
    "ÇüéâäàåçêëèïîıÄÅÉæÆôöòûùİÖÜø£ØŞşáíóúñÑĞğ¿®¬½¼¡«»░▒▓│┤ÁÂÀ©╣║╗╝¢¥┐\
     └┴┬├─┼ãÃ╚╔╩╦╠═╬¤ºªÊËÈ ÍÎÏ┘┌█▄¦Ì▀ÓßÔÒõÕµ ×ÚÛÙìÿ¯´ ± ¾¶§÷¸°¨·¹³²■ ",
];

#[derive(Hash)]
enum Fingerprint {
    /// The bytes in one of `ENCODINGS`. Decoding them with another gives the damaged copy.
    Bytes(Vec<u8>),
    /// The ASCII characters of a Latin text, or of a text in which the others may have been replaced or dropped.
    /// Also a text with its letters outside Windows-1252 replaced by their base letters.
    Ascii {
        text: String,
        is_intact: bool,
    },
    /// The bytes in a DOS code page if `is_dos`, and otherwise in an encoding that [`may_be_confused_with_dos`].
    DosBytes {
        bytes: Vec<u8>,
        is_dos: bool,
    },
    Date(LocalizedDate),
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
        fingerprints.extend(parse_localized_dates(&composed).into_iter().map(Fingerprint::Date));
        if !reference.is_ascii() {
            let folded: String = composed.chars().map(fold_letter).collect();
            let is_intact = folded != composed;
            fingerprints
                .push(Fingerprint::Ascii { text: normalize_reference(&folded), is_intact: is_intact != is_query });
            let decomposed = String::from_iter(reference.nfd());
            fingerprints.push(Fingerprint::Bytes(decomposed.as_bytes().to_ascii_lowercase()));
            fingerprints.push(Fingerprint::Bytes(trim_bytes(composed.as_bytes()).to_ascii_lowercase()));
            for encoding in ENCODINGS {
                let Some(bytes) = encode_text(&composed, encoding) else { continue };
                if may_be_confused_with_dos(encoding, &bytes) {
                    fingerprints.push(Fingerprint::DosBytes { bytes: bytes.clone(), is_dos: is_query });
                }
                fingerprints.push(Fingerprint::Bytes(bytes));
            }
            let dos_encodings = DOS_CODE_PAGES.iter().filter_map(|page| encode_dos(&composed, page));
            for bytes in dos_encodings.chain(encode_text(&composed, encoding_rs::IBM866)) {
                fingerprints.push(Fingerprint::DosBytes { bytes: trim_bytes(&bytes).into(), is_dos: !is_query });
                fingerprints.push(Fingerprint::DosBytes { bytes, is_dos: !is_query });
            }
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

/// Most letters of the DOS code pages are below 0xC0, where the Windows ones have symbols. Above it, both have letters, so
/// equal bytes indicate a copy only in Windows-1252, which the table reader suggests for any file that is not UTF-8.
fn may_be_confused_with_dos(encoding: &'static Encoding, bytes: &[u8]) -> bool {
    encoding == encoding_rs::WINDOWS_1252
        || (encoding != encoding_rs::MACINTOSH && bytes.iter().any(|byte| (0x80..0xc0).contains(byte)))
}

fn encode_text(text: &str, encoding: &'static Encoding) -> Option<Vec<u8>> {
    let (bytes, _, is_unmappable) = encoding.encode(text);
    (!is_unmappable).then(|| bytes.to_ascii_lowercase())
}

fn encode_dos(text: &str, code_page: &str) -> Option<Vec<u8>> {
    let encode_character = |character: char| match character.is_ascii() {
        true => Some(character.to_ascii_lowercase() as u8),
        false => code_page.chars().position(|other| other == character).map(|index| 0x80 + index as u8),
    };
    text.chars().map(encode_character).collect()
}

/// The byte 0xA0 is a letter in DOS code pages, and a no-break space, which the table reader trims, in Windows ones.
fn trim_bytes(bytes: &[u8]) -> &[u8] {
    let is_visible = |byte: &u8| !matches!(byte, b' ' | 0xa0);
    match (bytes.iter().position(is_visible), bytes.iter().rposition(is_visible)) {
        (Some(first_index), Some(last_index)) => &bytes[first_index..=last_index],
        _ => bytes,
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
            ("červen", &["èerven", "Ÿerven"]),
            ("Miete März", &["Miete M„rz"]),
            ("Straße 7", &["Straáe 7"]),
            ("Счет 15 ВР", &["РЎС‡РµС‚ 15 Р’Р"]),
            ("Café 7", &["Caf‚ 7"]),
            ("año Bogotá", &["a¤o Bogot"]),
            ("Opłata, część 2", &["Op³ata, czê¶æ 2"]),
            ("аванс 7", &["ў\u{a0}\u{ad}б 7"]),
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

    #[test]
    fn texts_that_differ_in_one_letter_or_in_their_language_do_not_match() {
        let letters = [
            ("счет 15", "счет 15а"),
            ("Иванов", "Иванова"),
            ("б-1052", "с-1052"),
            ("5δ", "5λ"),
            ("5Δ", "5Β"),
            ("Café 7", "Café 7,"),
        ];
        let codes = [("OUT-01", "OTT-01"), ("GEN-01", "ENE-01"), ("AGO-01", "AGT-01"), ("OUT-01", "DE-OUT-01")];
        for (left, right) in letters.into_iter().chain(codes) {
            assert!(!is_match(left, right) && !is_match(right, left), "{left}");
        }
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn names_with_equal_bytes_in_two_encodings_do_not_match() {
        assert!(!is_match("Mägi", "Mõgi"), "known issue");
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn dos_text_matches_its_copy_in_another_dos_code_page() {
        assert!(is_match("Køb 7", "K¢b 7"), "known issue");
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn dos_text_matches_its_copy_of_letters_in_a_windows_code_page() {
        assert!(is_match("тур 7", "вга 7"), "known issue");
    }

    #[test]
    fn dates_match_their_short_form_in_both_directions() {
        for (long, short) in [
            ("ENERO DE 2027", "ene-27"),
            ("KASIM 2027", "Kas.27"),
            ("Kasım 2027", "Kas.27"),
            ("EKİM 2027", "Eki.27"),
            ("1 października 2027 r.", "01.paź.27"),
            ("1 октября 2027 г.", "01.окт.27"),
            ("1 мая 2027", "01.май.27"),
            ("Oktober2027", "Okt 27"),
            ("setiembre 2027", "set-27"),
        ] {
            assert!(is_match(long, short) && is_match(short, long), "{long}");
        }
    }
}

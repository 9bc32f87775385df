//! The comparison of payment references. Payments' identities derive from it, so it is a stored format.

use unicode_normalization::UnicodeNormalization;

/// Removes the differences that editors and spreadsheets introduce: Unicode normalization form, invisible characters,
/// typographic dashes and quotation marks, letter case, repeated whitespace, leading apostrophes and leading zeros.
pub fn normalize_reference(reference: &str) -> String {
    let visible = reference.chars().filter(|&character| !is_invisible(character));
    let text: String = if reference.is_ascii() {
        visible.collect()
    } else {
        visible.nfkc().map(replace_typographic_character).collect()
    };
    let words: Vec<_> = text.split_whitespace().collect();
    let text = words.join(" ").trim_start_matches(['\'', ' ']).to_lowercase();
    if is_number(&text) {
        text.trim_start_matches('0').into()
    } else if text.is_ascii() {
        text
    } else {
        // Some letters have a composed form in lower case only.
        text.nfkc().collect()
    }
}

/// Normalizes the text that a spreadsheet shows for `reference`, which differs for a text formula such as `="00123"`, and
/// for quotation marks that a CSV parser has kept. Searches compare this form. Lanes and locks do not.
pub fn unquote_reference(reference: &str) -> String {
    let text = normalize_reference(reference);
    let quoted = text.strip_prefix('=').unwrap_or(&text).trim_start();
    match quoted.strip_prefix('"').and_then(|inner| inner.strip_suffix('"')) {
        // Each level doubles the quotation marks, so the depth is logarithmic in the length.
        Some(inner) if !inner.replace("\"\"", "").contains('"') => unquote_reference(&inner.replace("\"\"", "\"")),
        // The number 0 is a reference, unlike the empty text.
        _ if text.is_empty() && reference.contains(char::is_numeric) => "0".into(),
        _ => text,
    }
}

/// Returns `reference` without the characters that ASCII lacks, if it has any and a reference remains. A conversion to ASCII
/// drops them, or writes question marks in their place.
pub fn strip_non_ascii(reference: &str) -> Option<String> {
    let strip_characters = || reference.nfc().filter(|&character| character.is_ascii() && character != '?').collect();
    (!reference.is_ascii()).then(strip_characters).filter(|text: &String| !unquote_reference(text).is_empty())
}

/// Returns `reference` without the placeholders of characters that a conversion has lost, if it has any.
pub fn strip_placeholders(reference: &str) -> Option<String> {
    reference
        .contains(['?', char::REPLACEMENT_CHARACTER])
        .then(|| reference.chars().filter(|&character| character.is_ascii() && character != '?').collect())
}

/// Matches Unicode's default ignorable code points, and the control characters that are not whitespace.
fn is_invisible(character: char) -> bool {
    matches!(
        u32::from(character),
        0xad | 0x34f | 0x61c | 0x115f..=0x1160 | 0x17b4..=0x17b5 | 0x180b..=0x180f | 0x200b..=0x200f | 0x202a..=0x202e
            | 0x2060..=0x206f | 0x3164 | 0xfe00..=0xfe0f | 0xfeff | 0xffa0 | 0xfff0..=0xfff8 | 0x1bca0..=0x1bca3
            | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff
    ) || (character.is_control() && !character.is_whitespace())
}

fn replace_typographic_character(character: char) -> char {
    match character {
        '\u{2010}'..='\u{2015}' | '\u{2212}' => '-',
        '\u{2018}'..='\u{201b}' => '\'',
        '\u{201c}'..='\u{201f}' => '"',
        '\u{2800}' => ' ',
        _ => character,
    }
}

/// Returns whether `text` has only ASCII digits.
pub fn is_number(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

//! The comparison of payment references. Payments' identities derive from it, so it is a stored format.

use unicode_normalization::UnicodeNormalization;

/// Removes the differences that editors and spreadsheets introduce: Unicode normalization form, invisible characters,
/// typographic dashes and quotation marks, letter case, repeated whitespace, leading apostrophes and leading zeros.
pub fn normalize_reference(reference: &str) -> String {
    trim_reference(&normalize_words(reference)).into()
}

/// Returns the words of `reference` with single spaces between them. This changes no part of its own result that ends at
/// ASCII characters. A sender chooses the text, which NFKC can expand 18 times, so nothing here is done twice.
fn normalize_words(reference: &str) -> String {
    let is_plain_word = |word: &[u8]| !word.is_empty() && word.iter().all(u8::is_ascii_graphic);
    if reference.as_bytes().split(|&byte| byte == b' ').all(is_plain_word) {
        return reference.to_ascii_lowercase();
    }
    let visible = reference.chars().filter(|&character| !is_invisible(character));
    let text: String = if reference.is_ascii() {
        visible.collect()
    } else {
        visible.nfkc().map(replace_typographic_character).collect()
    };
    let mut words = String::with_capacity(text.len());
    for word in text.split_whitespace() {
        if !words.is_empty() {
            words.push(' ');
        }
        let start = words.len();
        if word.is_ascii() {
            words.push_str(word);
            words[start..].make_ascii_lowercase();
            continue;
        }
        match word.to_lowercase() {
            lowercase if lowercase == word => words.push_str(word),
            // Some letters have a composed form in lower case only.
            lowercase => words.extend(lowercase.nfkc()),
        }
    }
    words
}

/// `words` is a part of a result of [`normalize_words`].
fn trim_reference(words: &str) -> &str {
    let text = words.trim_start_matches(['\'', ' ']).trim_end_matches(' ');
    if is_number(text) { text.trim_start_matches('0') } else { text }
}

/// Normalizes the text that a spreadsheet shows for `reference`, which differs for a text formula such as `="00123"`, and
/// for quotation marks that a CSV parser has kept. Searches compare this form. Lanes and locks do not.
pub fn unquote_reference(reference: &str) -> String {
    unquote_words(&normalize_words(reference), reference)
}

/// `words` is the result of [`normalize_words`] for `reference`.
fn unquote_words(words: &str, reference: &str) -> String {
    let text = trim_reference(words);
    let quoted = text.strip_prefix('=').unwrap_or(text).trim_start();
    match quoted.strip_prefix('"').and_then(|inner| inner.strip_suffix('"')) {
        // Each level doubles the quotation marks, so the depth is logarithmic in the length.
        Some(inner) if !inner.replace("\"\"", "").contains('"') => {
            let inner = inner.replace("\"\"", "\"");
            unquote_words(&inner, &inner)
        }
        // The number 0 is a reference, unlike the empty text.
        _ if text.is_empty() && reference.contains(char::is_numeric) => "0".into(),
        _ => text.into(),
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

pub const MAX_REFERENCE_HASH_COUNT: usize = 256;
pub const REFERENCE_HASH_LENGTH: usize = 8;

/// Returns the first hexadecimal digits of a hash that all spellings of `reference` have.
pub fn hash_reference(reference: &str) -> String {
    let hash = nilvara_types::Hash::compute(nilvara_types::Domain::PaymentRow, &unquote_reference(reference));
    format!("{:08x}", hash.get_prefix() >> 32)
}

/// Yields what a file that ends inside `reference` may keep of it.
pub fn list_truncations(reference: &str) -> impl Iterator<Item = &str> {
    let lengths = reference.char_indices().skip(1).map(|(length, _)| length);
    lengths.take_while(|&length| length <= nilvara_types::MAX_REFERENCE_BYTES).map(|length| &reference[..length])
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

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    /// The stored format, as release 1e56fed8 defines it.
    fn normalize_directly(reference: &str) -> String {
        let visible = reference.chars().filter(|&character| !is_invisible(character));
        let text: String = visible.nfkc().map(replace_typographic_character).collect();
        let text = Vec::from_iter(text.split_whitespace()).join(" ").trim_start_matches(['\'', ' ']).to_lowercase();
        if is_number(&text) { text.trim_start_matches('0').into() } else { text.nfkc().collect() }
    }

    fn unquote_directly(reference: &str) -> String {
        let text = normalize_directly(reference);
        let quoted = text.strip_prefix('=').unwrap_or(&text).trim_start();
        match quoted.strip_prefix('"').and_then(|inner| inner.strip_suffix('"')) {
            Some(inner) if !inner.replace("\"\"", "").contains('"') => unquote_directly(&inner.replace("\"\"", "\"")),
            _ if text.is_empty() && reference.contains(char::is_numeric) => "0".into(),
            _ => text,
        }
    }

    fn quote_text(text: &str) -> String {
        format!("\"{}\"", text.replace('"', "\"\""))
    }

    fn check_reference(reference: &str) {
        let expected = (normalize_directly(reference), unquote_directly(reference));
        assert_eq!((normalize_reference(reference), unquote_reference(reference)), expected, "{reference:?}");
    }

    #[test]
    fn every_character_and_random_texts_normalize_as_in_the_stored_format() {
        let mut changing_characters = Vec::new();
        for character in char::MIN..=char::MAX {
            let text = character.to_string();
            check_reference(&text);
            check_reference(&quote_text(&text));
            if normalize_directly(&text) != text || text.nfd().count() > 1 {
                changing_characters.push(character);
            }
        }
        changing_characters.retain(|character| !('\u{ac20}'..='\u{d7a3}').contains(character));
        let marks = Vec::from_iter(('\u{300}'..='\u{36f}').chain(['\u{1161}', '\u{11a8}', '\u{3099}']));
        let special = Vec::from_iter("  \t\u{a0}''\"\"“’==0001IJHΣΑΩİſ.·-–\u{2800}\u{200b}".chars());
        let mut random = StdRng::seed_from_u64(0);
        for _ in 0..300_000 {
            let mut text = String::new();
            for _ in 0..random.random_range(1..8) {
                let alphabet = [&changing_characters, &marks, &special, &special][random.random_range(0..4)];
                text.extend(alphabet.choose(&mut random));
                if random.random_bool(0.2) {
                    text = format!("{}{}", ["", "=", "'= "].choose(&mut random).unwrap(), quote_text(&text));
                }
            }
            check_reference(&text);
        }
    }

    #[test]
    fn levels_of_quotation_marks_do_not_multiply_the_cost() {
        let plain = "\u{fdfa}".repeat(36);
        let quoted = (0..4).fold(plain.clone(), |text, _| quote_text(&text));
        let mut min_durations = [Duration::MAX; 2];
        // The shortest of many runs is independent of the machine's load.
        for index in (0..2_000).map(|run| run % 2) {
            let start_time = Instant::now();
            std::hint::black_box(unquote_reference([&plain, &quoted][index]));
            min_durations[index] = min_durations[index].min(start_time.elapsed());
        }
        assert!(min_durations[1] < 2 * min_durations[0], "{min_durations:?}");
    }
}

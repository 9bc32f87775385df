//! Decides whether every spreadsheet saves a cell as it has read it. See `journal/row-identity.md`.
//!
//! A spreadsheet rewrites a cell only if the whole cell parses as a value, and values contain few words. So a cell is stable
//! if it is a short integer, or ASCII text with a word that no value contains.

mod calendar_names;
mod date_readings;

use std::{borrow::Cow, collections::BTreeSet, sync::LazyLock};

use iso_currency::{Currency, IntoEnumIterator};

use crate::calendar_names::{is_day_period_name, is_month_name, is_weekday_name};
pub use crate::{
    calendar_names::list_words,
    date_readings::{DateReadings, parse_date_readings},
};

/// Excel's default format saves a longer integer in scientific notation.
const MAX_INTEGER_LENGTH: usize = 11;
/// The longest connecting word of a date or a time, such as `de`, `PM` and the `T` of ISO 8601.
const MAX_CONNECTOR_LENGTH: usize = 2;
/// LibreOffice reads years up to 32767.
const MAX_YEAR_LENGTH: usize = 5;
const MAX_CURRENCY_SYMBOL_LENGTH: usize = 3;
/// No value has as many hyphens as a UUID.
const UUID_HYPHEN_COUNT: usize = 4;
/// Czech, Hungarian and Polish spreadsheets write months so.
const ROMAN_MONTHS: [&str; 12] = ["i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix", "x", "xi", "xii"];
/// The ASCII literals of spreadsheets, which CLDR does not list.
const BOOLEANS: &str = "true false wahr falsch vrai faux verdadero verdadeiro vero falso waar onwaar sant sann sand falsk \
                        falskt usann tosi prawda pravda nepravda igaz hamis cert fals benar salah";

/// The ISO codes and the letters of the symbols of all currencies, in lower case.
static CURRENCY_WORDS: LazyLock<BTreeSet<String>> = LazyLock::new(|| {
    let names = Currency::iter().flat_map(|currency| [currency.code().into(), currency.symbol().symbol]);
    names
        .filter(|name| name.is_ascii())
        .filter_map(|name| <[_; 1]>::try_from(list_words(&name)).ok())
        .flatten()
        .collect()
});

/// Returns whether a spreadsheet or another text encoding may have turned `original`, which is unstable, into `cell`.
///
/// A value can become any other value, and a formula also an error code. Text keeps its ASCII letters and digits in their order,
/// except that a multibyte encoding can consume some.
pub fn may_rewrite(original: &str, cell: &str) -> bool {
    let is_value =
        |text: &str| find_value_kind(text.trim_start_matches(|first: char| !first.is_alphanumeric())).is_some();
    let list_ascii = |text: &str| Vec::from_iter(text.to_ascii_lowercase().bytes().filter(u8::is_ascii_alphanumeric));
    let keeps_ascii = |text: &str, other: &str| {
        let mut remainder = list_ascii(other).into_iter();
        list_ascii(text).into_iter().all(|byte| remainder.any(|other_byte| other_byte == byte))
    };
    let is_output = is_digits(cell) || check_stability(cell).is_err();
    (is_value(original) && is_value(cell))
        || (original.starts_with(['=', '+', '-', '@']) && is_output)
        || (keeps_ascii(original, cell) && (is_output || cell.len() <= original.len()))
        || (!original.is_ascii() && is_output && keeps_ascii(cell, original))
}

/// Returns whether `cell` is what a spreadsheet saves for a cell such as `r-1`, if that letter is its currency symbol.
/// [`check_stability`] accepts a lower-case letter, because keys such as `k-1` are common.
pub fn is_formatted_letter_amount(cell: &str) -> bool {
    let is_symbol = |word: &String| word.len() == 1 && CURRENCY_WORDS.contains(word);
    [".00", ",00"].iter().any(|decimals| cell.contains(decimals))
        && matches!(&list_words(cell)[..], [word] if is_symbol(word))
}

/// Returns the cause for which a spreadsheet may save `cell` differently.
pub fn check_stability(cell: &str) -> Result<(), &'static str> {
    if !cell.bytes().all(|byte| (b' '..=b'~').contains(&byte)) {
        return Err("is not ASCII, so another text encoding changes it");
    }
    if cell.contains(['?', '"']) {
        return Err("has a question mark or a quotation mark, which a wrong encoding or quoting leaves behind");
    }
    if is_digits(cell) {
        let is_kept = cell.len() <= MAX_INTEGER_LENGTH && (cell == "0" || !cell.starts_with('0'));
        return if is_kept {
            Ok(())
        } else {
            Err("is a number whose leading zeros or last digits a spreadsheet drops")
        };
    }
    // A spreadsheet that splits rows at another separator reads each part as a cell.
    cell.split([',', ';']).try_for_each(|part| check_text(part.trim()))
}

fn check_text(text: &str) -> Result<(), &'static str> {
    if text.is_empty() {
        return Err("has a surplus comma or semicolon, such as a spreadsheet appends");
    }
    if !text.starts_with(|first: char| first.is_ascii_alphanumeric()) {
        return Err("starts with a symbol, so a spreadsheet may read it as a formula or drop the symbol");
    }
    find_value_kind(text).map_or(Ok(()), Err)
}

/// Describes the value as which a spreadsheet of some locale may read `text`, which starts with a letter or a digit.
fn find_value_kind(text: &str) -> Option<&'static str> {
    let words = list_words(text);
    let numbers = list_numbers(text);
    if numbers.is_empty() {
        let is_boolean = BOOLEANS.split(' ').any(|literal| literal.eq_ignore_ascii_case(text));
        return is_boolean.then_some("may be read as a boolean by a spreadsheet");
    }
    if text.matches('-').count() >= UUID_HYPHEN_COUNT {
        None
    } else if may_be_number(text, &words, &numbers) {
        Some("may be read as a number or a date by a spreadsheet")
    } else {
        may_be_date(text, &words, &numbers).then_some("may be read as a date or a time by a spreadsheet")
    }
}

fn may_be_number(text: &str, words: &[String], numbers: &[&str]) -> bool {
    let [word] = words else { return words.is_empty() };
    let has_exponent = word == "e" && text.starts_with(numbers[0]);
    let has_cents = numbers.last().is_some_and(|last| last.len() == 2 && text.contains(&format!(".{last}")));
    let is_lower_case_letter = word.len() == 1 && text.contains(word.as_str());
    let is_amount =
        (numbers.len() == 1 || !text.contains('-')) && CURRENCY_WORDS.contains(word) && !is_lower_case_letter;
    has_exponent || is_amount || (word.len() <= MAX_CURRENCY_SYMBOL_LENGTH && has_cents && !text.contains('-'))
}

fn may_be_date(text: &str, words: &[String], numbers: &[&str]) -> bool {
    let is_month = |word: &String| is_month_name(word) || ROMAN_MONTHS.contains(&word.as_str());
    let is_name = |word: &String| is_month(word) || (word.len() > MAX_CONNECTOR_LENGTH && is_weekday_name(word));
    let starts_with_number = text.starts_with(numbers[0]);
    if starts_with_number
        && numbers.len() == 1
        && numbers[0].len() <= 2
        && words.iter().all(|word| is_day_period_name(word))
    {
        return true;
    }
    let has_only_date_words = (starts_with_number || is_name(&words[0]))
        && words.iter().all(|word| word.len() <= MAX_CONNECTOR_LENGTH || is_name(word) || is_day_period_name(word));
    let has_date_numbers =
        numbers.len() <= 3 && numbers.iter().all(|number| number.trim_start_matches('0').len() <= MAX_YEAR_LENGTH);
    let has_time = text.as_bytes().windows(2).any(|pair| pair[0].is_ascii_digit() && pair[1] == b':');
    // A weekday precedes a whole date.
    let has_date_part = words.iter().any(is_month) || (!starts_with_number && numbers.len() == 3);
    has_only_date_words && (has_time || (has_date_numbers && has_date_part))
}

fn list_numbers(text: &str) -> Vec<&str> {
    text.split(|character: char| !character.is_ascii_digit()).filter(|run| !run.is_empty()).collect()
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// How a CSV output file spells references.
#[derive(Clone, Copy, Debug)]
pub enum ReferenceFormat {
    /// Adds one apostrophe before any reference that a spreadsheet could read as a formula, number, date or boolean, and before
    /// each part that is a formula if the file is split at other separators than commas.
    Spreadsheet,
    Raw,
}

impl ReferenceFormat {
    pub fn format_reference(self, reference: &str) -> Cow<'_, str> {
        let is_text = || {
            reference.chars().next().is_none_or(char::is_alphabetic) && find_value_kind(reference.trim_end()).is_none()
        };
        if matches!(self, Self::Raw) || (is_text() && !reference.contains(is_other_separator)) {
            return reference.into();
        }
        let mut output = String::new();
        for (index, part) in reference.split_inclusive(is_other_separator).enumerate() {
            let needs_apostrophe = if index == 0 { !is_text() } else { may_be_formula(part) };
            output.extend([if needs_apostrophe { "'" } else { "" }, part]);
        }
        output.into()
    }
}

/// The quotation marks around a reference have no effect in a spreadsheet that does not split at commas.
fn is_other_separator(character: char) -> bool {
    character.is_control() || matches!(character, ';' | '\u{2028}' | '\u{2029}')
}

/// An import may drop the spaces, quotation marks and invisible characters before the symbol.
fn may_be_formula(cell: &str) -> bool {
    let is_symbol = |character: char| "=+-@＝＋－＠".contains(character);
    cell.chars().find(|&character| character.is_alphanumeric() || is_symbol(character)).is_some_and(is_symbol)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ordinary_references_and_keys_are_stable() {
        let prefixes = "INV Invoice rent order key row pay payment ref bill tax fee job salary payroll trade deal item PO TX \
                        ID k a t r test batch refund loan wire claim case txn payout transfer customer acct bonus";
        let cells = prefixes.split(' ').flat_map(|prefix| {
            ["", "7", "-1", " 7", "-001", "-1001", "-2027-01", ":12"].map(|suffix| format!("{prefix}{suffix}"))
        });
        let others = [
            "0",
            "1001",
            "12345678901",
            "May",
            "rent May 2027",
            "Miete Okt 27",
            "Smith, J.",
            "INV-2027-01-05T10:30",
            "OUT-123456",
            "12345678-1234-4e34-8234-123456789012",
            "12345678-1234-4234-8234-123456789012",
            "12ab34cd",
        ];
        let unstable =
            Vec::from_iter(cells.chain(others.map(Into::into)).filter(|cell| check_stability(cell).is_err()));
        assert_eq!(unstable, [""; 0]);
    }

    #[test]
    fn cells_that_a_spreadsheet_rewrites_or_produces_are_unstable() {
        for (cause, cells) in [
            ("not ASCII", "Zürich|ZÃ¼rich|Køb 7|K¢b 7|тур 7|Mägi|Mõgi|INV\u{200b}-7|INV–7|říjen 2027|M„rz 7,"),
            ("quotation mark", r#"???? 7|="00123"|"00123"|order "A""#),
            ("zeros", "007|00|123456789012|12345678901234500000"),
            ("surplus", "INV-1,|INV-1;;|,INV-1"),
            ("symbol", "=A1|+1|-1|@A1|'00123|#REF!|#WERT!|(5)|$5|.5|a;=1"),
            ("boolean", "TRUE|false|Wahr|VRAI"),
            (
                "number",
                "1.23457E+19|1,2E+11|12345e67|12.10|12345 678|1'234|5%|2027-01-05|1/5|10:30|a;007|USD 5.00|R100.00",
            ),
            ("date", "May-27|1-Dec|Oktober 2027|Okt 27|Mrz 27|janv.-27|enero de 2027|01. Okt|Agustus 2027|Ags-27|X.27"),
            (
                "date",
                "OUT-1|Sept 5|fevr 27|rijen 2027|Jan 5 2027 10:30 AM|2027-01-05T10:30:00.123456Z|9pm|5 em|5 p.m.|May 01234|Mon 1/5/2027",
            ),
        ] {
            for cell in cells.split('|') {
                assert!(check_stability(cell).is_err_and(|error| error.contains(cause)), "{cell}");
            }
        }
    }

    #[test]
    fn amount_with_a_local_currency_symbol_and_no_decimals_is_unstable() {
        assert!(
            ["Rp 5", "R-1", "CHF 5", "kr 5", "5 kr.", "KR5", "R$ 5"].iter().all(|cell| check_stability(cell).is_err())
        );
    }

    #[test]
    fn rewrites_of_an_unstable_cell_are_told_from_other_cells() {
        for (original, rewrites, others) in [
            ("Oktober 2027", "46661|Okt 27|01.10.2027|10/1/2027", "INV-7|Miete Oktober 2027"),
            ("12345 678", "12345678|1.23E+7", "INV-12345678"),
            ("kr 5", "5|kr 5,00|5,00 kr", "INV 5"),
            ("Gebühr 7", "GebÃ¼hr 7|Geb├╝hr 7|Geb?hr 7|Gebuhr 7|Gebuehr 7", "Gebühr 8|INV-7|1001"),
            ("Miete März", "Miete M„rz", "Miete April"),
            ("Аренда 5", "Àðåíäà 5|?????? 5|5", "Аренда 6|INV-6"),
            ("INV-1;", "INV-1|INV-1;;", "INV-2"),
            ("=1+1", "2|#NAME?", "INV-2"),
        ] {
            assert!(check_stability(original).is_err(), "{original}");
            assert_eq!(Vec::from_iter(rewrites.split('|').filter(|cell| !may_rewrite(original, cell))), [""; 0]);
            assert_eq!(Vec::from_iter(others.split('|').filter(|cell| may_rewrite(original, cell))), [""; 0]);
        }
    }

    #[test]
    fn no_part_of_an_output_reference_is_a_formula() {
        for (reference, expected) in [
            ("INV-1;=1+1;x", "INV-1;'=1+1;x"),
            ("INV-2\n=2+2\r\n@A1", "INV-2\n'=2+2\r\n'@A1"),
            ("\t=1", "'\t'=1"),
            ("a; \"+1\";\u{feff}-1", "a;' \"+1\";'\u{feff}-1"),
            ("INV-1; INV-2;", "INV-1; INV-2;"),
        ] {
            assert_eq!(ReferenceFormat::Spreadsheet.format_reference(reference), expected);
            assert_eq!(ReferenceFormat::Raw.format_reference(reference), reference);
        }
    }

    #[test]
    fn output_references_stay_text() {
        for reference in
            ["=1+1", "+1", "-1", "@A1", " =1", "007", "1E5", "May-27", "März 27", "окт.27", "TRUE", "'a", "＝1"]
        {
            assert_eq!(ReferenceFormat::Spreadsheet.format_reference(reference), format!("'{reference}"));
            assert_eq!(ReferenceFormat::Raw.format_reference(reference), reference);
        }
        for reference in ["invoice 7", "Zürich 7", ""] {
            assert_eq!(ReferenceFormat::Spreadsheet.format_reference(reference), reference);
        }
    }
}

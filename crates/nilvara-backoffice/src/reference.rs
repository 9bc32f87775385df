//! Payment references, and the ways in which a spreadsheet rewrites them.

use std::borrow::Cow;

use nilvara_client::unquote_reference;
use nilvara_types::MAX_REFERENCE_BYTES;

use crate::encoding_damage::is_encoding_damaged;

const MONTH_NAMES: &str = "january february march april may june july august september october november december";
/// The twelve months of each language. A slash separates the forms of one month that are no prefix of each other.
/// Turkish `ı` is written as `i`, because both have the capital `I`.
const LOCALIZED_MONTH_NAMES: [&str; 11] = [
    "januar/jänner februar märz/mrz april mai juni juli august september oktober november dezember",
    "januari februari maart/mrt april mei juni juli augustus september oktober november december",
    "januari februari mars/marts april maj juni juli augusti september oktober november desember",
    "janvier février mars avril mai juin juillet août septembre octobre novembre décembre",
    "enero febrero marzo abril mayo junio julio agosto septiembre/setiembre octubre noviembre diciembre",
    "janeiro fevereiro março abril maio junho julho agosto setembro outubro novembro dezembro",
    "gennaio febbraio marzo aprile maggio giugno luglio agosto settembre ottobre novembre dicembre",
    "styczeń/stycznia luty/lutego marzec/marca kwiecień/kwietnia maja czerwiec/czerwca lipiec/lipca sierpień/sierpnia \
     wrzesień/września października listopada grudzień/grudnia",
    "ocak şubat mart nisan mayis haziran temmuz ağustos eylül ekim kasim aralik",
    "januari februari maret april mei juni juli agustus/agt september oktober november desember",
    "январь/января февраль/февраля марта апрель/апреля май/мая июнь/июня июль/июля августа сентябрь/сентября \
     октябрь/октября ноябрь/ноября декабрь/декабря",
];
const FORMULA_ERRORS: [&str; 7] = ["#DIV/0!", "#N/A", "#NAME?", "#NULL!", "#NUM!", "#REF!", "#VALUE!"];

/// Refuses the forms that a spreadsheet produces from an idempotency key, since the row would get another key.
pub(crate) fn check_idempotency_key(key: &str, is_quoted: bool) -> Result<(), String> {
    let is_scientific = is_decimal(key) && key.contains("E+");
    let is_formatted_date =
        is_date(key) && key.contains(|character: char| character == '/' || character.is_alphabetic());
    // A spreadsheet quotes no date.
    if is_scientific || (is_formatted_date && !is_quoted) || is_formula(key) {
        return Err(format!(
            "idempotency_key {key:?} reads as a number, date or formula that a spreadsheet has rewritten; restore it, \
             or quote an intact date"
        ));
    }
    Ok(())
}

/// Matches a key cell that an exporter may have protected, as `="00123"` or `'00123`.
pub(crate) fn is_protected_key(key: &str) -> bool {
    key.starts_with('\'') || key.trim_start_matches(['=', ' ']).starts_with('"')
}

/// Matches a formula that computes with text, and the value of a formula that has failed.
fn is_formula(text: &str) -> bool {
    (text.starts_with('=') && text.contains('"') && unquote_reference(text).starts_with('='))
        || FORMULA_ERRORS.contains(&text)
}

/// Refuses a reference that cannot identify a payment once a spreadsheet has saved it.
pub(crate) fn check_reference(reference: &str) -> Result<(), String> {
    let cause = if unquote_reference(reference).is_empty() {
        "is empty; each payment needs a reference that is unique for its recipient".into()
    } else if reference.len() > MAX_REFERENCE_BYTES {
        format!("has {} bytes, the limit is {MAX_REFERENCE_BYTES}", reference.len())
    } else if reference.contains(char::is_control) {
        "contains a line break or another control character".into()
    } else if is_encoding_damaged(reference) {
        "has a question mark or other signs of a wrong text encoding; restore it and save the file as UTF-8".into()
    } else if is_formula(reference) {
        "is a formula, which a spreadsheet replaces with its value; write the value, or add a leading apostrophe".into()
    } else if reference.starts_with('"') && reference.matches('"').count() % 2 == 1 {
        "has an unclosed quotation mark; remove the space before a quoted cell".into()
    } else if is_decimal(reference) && reference.contains(['e', 'E']) {
        "is in scientific notation; restore the original digits and format the column as text".into()
    } else if !is_digits(reference) && (is_decimal(reference) || is_date(reference)) {
        "reads as a date or a decimal, which a spreadsheet rewrites; use a form such as INV-2027-01".into()
    } else {
        return Ok(());
    };
    Err(format!("reference {:?} {cause}", format!("{reference:.MAX_REFERENCE_BYTES$}")))
}

/// How a CSV output file spells references.
#[derive(Clone, Copy, Debug)]
pub enum ReferenceFormat {
    /// Adds one apostrophe before any reference that a spreadsheet could read as a formula, number, date or Boolean.
    Spreadsheet,
    Raw,
}

impl ReferenceFormat {
    pub(crate) fn format_reference(self, reference: &str) -> Cow<'_, str> {
        let is_text = reference.chars().next().is_none_or(char::is_alphabetic)
            && !is_date(reference)
            && parse_localized_dates(reference).is_empty()
            && !["true", "false"].iter().any(|word| reference.trim().eq_ignore_ascii_case(word));
        if is_text || matches!(self, Self::Raw) { reference.into() } else { format!("'{reference}").into() }
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_decimal(text: &str) -> bool {
    text.contains(|character: char| character.is_ascii_digit()) && text.replace(',', ".").parse::<f64>().is_ok()
}

/// Also matches times, fractions and percentages.
fn is_date(text: &str) -> bool {
    let is_month =
        |part: &str| part.len() >= 3 && MONTH_NAMES.split(' ').any(|name| starts_with_ignoring_case(name, part));
    let mut parts = text.split(|character: char| !character.is_alphanumeric()).filter(|part| !part.is_empty());
    let is_serial_number = text.split(['-', '/']).filter(|part| part.len() > 2 && is_digits(part)).count() > 1;
    !text.starts_with(['\'', '#', '=', '@'])
        && !is_serial_number
        && parts.clone().any(is_digits)
        && parts.all(|part| if is_digits(part) { part.len() <= 4 } else { is_month(part) })
}

/// Matches the times that [`is_date`] misses: `2027-01-05T10:30` and `1/5/2027 10:30 AM`.
pub(crate) fn is_timestamp(text: &str) -> bool {
    text.starts_with(|first: char| first.is_ascii_digit()) && text.contains(':') && {
        let text = text.to_ascii_uppercase();
        let without_suffix = text.strip_suffix("AM").or(text.strip_suffix("PM"));
        without_suffix.is_some_and(is_date) || (text.matches('-').count() == 2 && is_date(&text.replacen('T', " ", 1)))
    }
}

/// A date such as `Oktober 2027` or `01. Okt`.
#[derive(Hash)]
pub(crate) struct LocalizedDate {
    language_index: usize,
    month_index: usize,
    /// The last two digits of the day and the year.
    numbers: Vec<u16>,
}

/// Returns one date for each language in which `text` is one.
pub(crate) fn parse_localized_dates(text: &str) -> Vec<LocalizedDate> {
    let Some((word, numbers)) = split_date(text) else { return Vec::new() };
    let is_match = |forms: &str| forms.split('/').any(|form| form.starts_with(&word));
    let find_date = |(language_index, names): (usize, &&str)| {
        Some(LocalizedDate {
            language_index,
            month_index: names.split(' ').position(is_match)?,
            numbers: numbers.clone(),
        })
    };
    LOCALIZED_MONTH_NAMES.iter().enumerate().filter_map(find_date).collect()
}

/// Returns the lower-case word and the numbers of a `text` that has the form of a date.
fn split_date(text: &str) -> Option<(String, Vec<u16>)> {
    let text = text.replace(['İ', 'ı'], "i").to_lowercase().replace(" de ", " ");
    let text = ["г.", " г", " года", "r."]
        .iter()
        .find_map(|suffix| {
            text.strip_suffix(suffix).filter(|start| start.trim_end().ends_with(|last: char| last.is_ascii_digit()))
        })
        .unwrap_or(&text);
    let mut words = text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty());
    let word = words.next().filter(|word| word.chars().count() >= 3 && words.next().is_none())?;
    let parse_number = |digits: &str| match (digits.parse::<u16>(), digits.len()) {
        (Ok(number), 1 | 2) | (Ok(number @ 1900..2100), 4) => Some(number % 100),
        _ => None,
    };
    let parts = text.split(|character: char| !character.is_numeric()).filter(|digits| !digits.is_empty());
    let numbers: Vec<_> = parts.map(parse_number).collect::<Option<_>>()?;
    (1..=2).contains(&numbers.len()).then(|| (word.into(), numbers))
}

/// Returns `reference` without its trailing commas and semicolons, if it has any. A spreadsheet that splits a file at
/// another separator appends that one to the shorter rows.
pub(crate) fn trim_separators(reference: &str) -> Option<&str> {
    reference.ends_with([',', ';']).then(|| reference.trim_end_matches([',', ';', ' ']))
}

fn starts_with_ignoring_case(text: &str, prefix: &str) -> bool {
    text.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn references_that_a_spreadsheet_rewrites_are_refused() {
        for reference in
            ["", "\u{200b}", "1.23457E+19", "1,2E+11", "2027-01-05", "1/5", "May-27", "12345.10", "10:30", "a\nb"]
        {
            assert!(check_reference(reference).is_err(), "{reference}");
        }
        for (original, saved) in [
            ("Zürich", "ZÃ¼rich"),
            ("l’école", "l‚Äô√©cole"),
            ("März", "M√§rz"),
            ("città", "cittÃ"),
            ("счёт 7", "???? 7"),
            ("café", "caf\u{fffd}"),
        ] {
            assert!(check_reference(original).is_ok() && check_reference(saved).is_err(), "{original}");
        }
        for reference in ["007", "12345678901234567890", "INV-2027-01", "2027-0001", "May", "rent May 2027", "nan"] {
            assert_eq!(check_reference(reference), Ok(()));
        }
    }

    #[test]
    fn output_references_stay_text() {
        for reference in
            ["=1+1", "+1", "-1", "@A1", "\t=1", " =1", "007", "1E5", "May-27", "Okt 27", "TRUE", "'a", "＝1"]
        {
            assert_eq!(ReferenceFormat::Spreadsheet.format_reference(reference), format!("'{reference}"));
            assert_eq!(ReferenceFormat::Raw.format_reference(reference), reference);
        }
        assert_eq!(ReferenceFormat::Spreadsheet.format_reference("invoice 7"), "invoice 7");
    }
}

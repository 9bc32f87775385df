//! Amounts as people and spreadsheets write them.

use nilvara_types::{Amount, Asset, Currency, Genesis, ParseError};

const GROUP_SEPARATORS: [char; 7] = [',', '.', ' ', '\'', '’', '\u{a0}', '\u{202f}'];
/// Each symbol, with the currency codes for which it stands.
const SYMBOLS: [(&str, &str); 9] = [
    ("US$", "USD"),
    ("R$", "BRL"),
    ("$", "USD AUD CAD HKD MXN NZD SGD"),
    ("€", "EUR"),
    ("£", "GBP"),
    ("¥", "JPY CNY"),
    ("￥", "JPY CNY"),
    ("₹", "INR"),
    ("₩", "KRW"),
];

/// Converts a currency code and an amount in major units into an asset and minor units.
///
/// Accepts a decimal point or comma, and thousands separators: `1234.5`, `1,234.50`, `1.234,50` and `1 234,5` are
/// equal. The currency's own code or symbol may precede or follow. Refuses text with two readings, such as `1,000`
/// in a currency with decimals. Never rounds.
pub fn parse_written_amount(genesis: &Genesis, code: &str, text: &str) -> Result<(Asset, Amount), ParseError> {
    let asset = genesis.parse_asset(code)?;
    let amount = parse_major_units(&genesis.get_currency(&asset), text)?;
    Ok((asset, amount))
}

/// In a currency without decimals, the comma of `150,000` is a thousands separator.
fn parse_major_units(currency: &Currency, text: &str) -> Result<Amount, ParseError> {
    parse_table_amount(currency, text, || false)
}

/// Like [`parse_major_units`], but `150,000` is ambiguous in every currency if `may_have_decimal_commas`.
pub(crate) fn parse_table_amount(
    currency: &Currency,
    text: &str,
    may_have_decimal_commas: impl FnOnce() -> bool,
) -> Result<Amount, ParseError> {
    let text = strip_currency(currency.code.split_once(':').map_or(&currency.code, |(code, _issuer)| code), text)?;
    let plain = match (normalize_decimal(text, '.'), normalize_decimal(text, ',')) {
        (Some(point), Some(comma))
            if point != comma && (currency.decimals > 0 || point.contains('.') || may_have_decimal_commas()) =>
        {
            let (integer, decimal) = if point.contains('.') { (comma, point) } else { (point, comma) };
            let cause = format!("{text:?} is ambiguous; write {integer} or {decimal}0");
            return Err(ParseError::new("amount", cause));
        }
        (point, comma) => point.or(comma),
    };
    currency.parse_amount(plain.as_deref().unwrap_or(text))
}

/// Returns the decimal mark of the amount `text`, if it is well formed with only one.
pub(crate) fn find_decimal_mark(text: &str) -> Option<char> {
    let number = text.trim_matches(|character: char| !character.is_ascii_digit());
    match (normalize_decimal(number, '.'), normalize_decimal(number, ',')) {
        (Some(_), None) => Some('.'),
        (None, Some(_)) => Some(','),
        _ => None,
    }
}

fn strip_currency<'a>(code: &str, text: &'a str) -> Result<&'a str, ParseError> {
    let symbols = SYMBOLS.iter().filter(|(_, codes)| codes.split(' ').any(|listed_code| listed_code == code));
    let mut markers =
        symbols.map(|(symbol, _)| *symbol).chain(code.bytes().all(|byte| byte.is_ascii_alphabetic()).then_some(code));
    let number =
        markers.find_map(|marker| text.strip_prefix(marker).or(text.strip_suffix(marker))).map_or(text, str::trim);
    match SYMBOLS.iter().find(|(symbol, _)| number.contains(symbol)) {
        Some((symbol, _)) => {
            Err(ParseError::new("amount", format!("{text:?} has the symbol {symbol}, but the asset is {code}")))
        }
        None => Ok(number),
    }
}

/// Returns `text` as digits with an optional decimal point, if it is well formed with `decimal_mark`.
fn normalize_decimal(text: &str, decimal_mark: char) -> Option<String> {
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    let (whole, fraction) = text.split_once(decimal_mark).map_or((text, None), |(whole, rest)| (whole, Some(rest)));
    let separator = whole.chars().find(|character| GROUP_SEPARATORS.contains(character)).unwrap_or(decimal_mark);
    let groups: Vec<_> = whole.split(separator).collect();
    let is_grouped_by_thousands =
        groups[0].len() <= 3 && !whole.starts_with('0') && groups[1..].iter().all(|group| group.len() == 3);
    let is_valid =
        groups.iter().copied().chain(fraction).all(is_digits) && (groups.len() == 1 || is_grouped_by_thousands);
    is_valid.then(|| groups.concat() + &fraction.map(|digits| format!(".{digits}")).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_with_decimals(decimals: u8, text: &str) -> Result<Amount, String> {
        parse_major_units(&Currency { code: "XTS".into(), decimals }, text).map_err(|error| error.cause)
    }

    #[test]
    fn regional_spellings_give_the_same_amount() {
        for text in ["1234.5", "1234,50", "1,234.50", "1.234,50", "1 234,5", "1'234.50", "1\u{202f}234,500", "1234.500"]
        {
            assert_eq!(parse_with_decimals(2, text), Ok(123_450), "{text}");
        }
        assert_eq!(parse_with_decimals(0, "1,000,000"), Ok(1_000_000));
        assert_eq!(parse_with_decimals(3, "1.2500"), Ok(1_250));
        assert_eq!(parse_with_decimals(6, "0,125"), Ok(125_000));
        assert_eq!(parse_with_decimals(2, "90071992547409.93"), Ok((1 << 53) + 1));
    }

    #[test]
    fn currency_formats_must_match_the_asset() {
        let parse_amount =
            |code: &str, decimals, text| parse_major_units(&Currency { code: code.into(), decimals }, text);
        for (code, text) in [("USD", "$1,250.50"), ("USD", "USD 1250.5"), ("EUR", "1.250,50\u{a0}€")] {
            assert_eq!(parse_amount(code, 2, text), Ok(125_050), "{text}");
        }
        assert_eq!(parse_amount("JPY", 0, "150,000"), Ok(150_000));
        assert_eq!(parse_amount("JPY", 0, "¥150,000"), Ok(150_000));
        assert!(parse_amount("EUR", 2, "$5.00").unwrap_err().cause.ends_with("symbol $, but the asset is EUR"));
        assert!(parse_amount("EUR", 2, "5.00 USD").is_err() && parse_amount("USD", 2, "($5.00)").is_err());
    }

    #[test]
    fn ambiguous_and_malformed_amounts_are_refused() {
        for (decimals, text) in [(2, "1,000"), (2, "1.000"), (0, "12.000"), (3, "1,250"), (3, "1.250"), (6, "1.250")] {
            assert!(parse_with_decimals(decimals, text).unwrap_err().contains("ambiguous"), "{text}");
        }
        for text in ["1,234", "1.234"] {
            assert!(parse_with_decimals(3, text).unwrap_err().ends_with("write 1234 or 1.2340"), "{text}");
        }
        for text in ["", "-5", "1e3", "1,23.4", "1.2.3", "1,234 567.0", "$5", "5.", "0.001", "184467440737095516.16"] {
            assert!(parse_with_decimals(2, text).is_err(), "{text}");
        }
    }
}

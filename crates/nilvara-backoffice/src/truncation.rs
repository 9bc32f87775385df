//! Finds the last row of a file that may have been truncated. Only a line break proves that a row is complete.

use nilvara_config::TableRow;
use nilvara_types::{Asset, Genesis, Transfer};

use crate::csv_file::{KEY_COLUMN, VALUE_DATE_COLUMNS};

/// The most digits before and after a thousands separator.
const GROUP_LENGTH: usize = 3;

/// Returns the cause for which a continuation of the file could change the payment of `row`.
///
/// A stated total confirms the amount and the asset. It confirms the reference of a keyed row too, because the complete
/// row would still match this one by its key. It says nothing about a key, a keyless reference or a date.
pub(crate) fn find_truncation(
    row: &TableRow,
    transfer: &Transfer,
    genesis: &Genesis,
    has_total: bool,
) -> Option<String> {
    if row.has_line_break() {
        return None;
    }
    let is_open = |column: &&str| row.may_be_truncated(column);
    let is_keyless = row.get_text(KEY_COLUMN).is_empty();
    let mut unconfirmable_columns =
        is_keyless.then_some("reference").into_iter().chain([KEY_COLUMN]).chain(VALUE_DATE_COLUMNS);
    let decimals = genesis.get_currency(&transfer.asset).decimals;
    let confirmable_columns = [
        Some("amount").filter(|_| can_continue_amount(row.get_text("amount"), decimals.into())),
        // Any code can continue with `:ISSUER`. An address has a checksum.
        Some("asset").filter(|_| matches!(transfer.asset, Asset::Genesis(_))),
        Some("reference"),
    ];
    let (column, alternative) = match unconfirmable_columns.find(is_open) {
        Some(column) => (column, ""),
        None if has_total => return None,
        None => (confirmable_columns.into_iter().flatten().find(is_open)?, " or pass --total"),
    };
    Some(format!(
        "the file ends without a line break, so it may be truncated in the {column} {:?}; if it is complete, add a line \
         break{alternative}",
        row.get_text(column)
    ))
}

/// Returns whether further characters could turn the valid amount `text` into another one, as `1.25` into `1.250.000`.
fn can_continue_amount(text: &str, decimals: usize) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let number = text.trim_start_matches(|character| !is_digit(character));
    let Some(mark_index) = number.rfind(['.', ',']) else { return text.ends_with(is_digit) };
    let (whole, mark, fraction) = (&number[..mark_index], &number[mark_index..=mark_index], &number[mark_index + 1..]);
    let may_be_first_group = whole.len() <= GROUP_LENGTH && !whole.starts_with('0');
    let may_be_separator = fraction.len() <= GROUP_LENGTH && (may_be_first_group || whole.contains(mark));
    text.ends_with(is_digit) && (fraction.len() < decimals || may_be_separator)
}

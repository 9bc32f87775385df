//! CSV files with named columns, as people and spreadsheets save them.

use std::{fmt::Display, fs::File, io::Read, path::Path, str::FromStr};

use csv::StringRecord;

use crate::{FileError, access_file};

const MAX_FILE_BYTES: u64 = 1 << 30;
const SEPARATORS: [u8; 3] = *b",;\t";
/// The header must be among this many non-empty rows at the top of the file.
const HEADER_SEARCH_ROW_COUNT: usize = 20;
/// An error lists at most this many invalid rows, and counts the others.
pub const MAX_REPORTED_ERROR_COUNT: usize = 1_000;

/// One data row of a table.
pub struct TableRow<'a> {
    /// The line on which the row starts, counted from 1.
    pub number: usize,
    record: &'a StringRecord,
    columns: &'a [(&'a str, usize)],
}

impl TableRow<'_> {
    /// Returns the cell of `column` without surrounding whitespace. An absent cell or column is empty.
    pub fn get_text(&self, column: &str) -> &str {
        let index = self.columns.iter().find(|(name, _)| *name == column).map(|(_, index)| *index);
        index.and_then(|index| self.record.get(index)).unwrap_or_default().trim()
    }

    /// Parses the cell of `column`. The error names the column and the value.
    pub fn parse_cell<T: FromStr<Err: Display>>(&self, column: &str) -> Result<T, String> {
        let text = self.get_text(column);
        text.parse().map_err(|error| format!("{column} is {text:?}: {error}"))
    }
}

/// Reads the table at `path`, and converts each data row with `parse_row`.
///
/// The file is UTF-8, or UTF-16 with a byte order mark, separated by commas, semicolons or tabs. The header is the
/// first row that names all `required_columns`, ignoring order, case, spaces and punctuation. Rows above it, empty rows
/// and other columns are ignored. If any row is invalid, the error lists the invalid rows by number.
pub fn read_table<T>(
    path: &Path,
    required_columns: &[&str],
    optional_columns: &[&str],
    parse_row: impl FnMut(&TableRow) -> Result<T, String>,
) -> Result<Vec<T>, FileError> {
    access_file(path, || {
        let mut bytes = Vec::new();
        if File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_BYTES {
            return Err(format!("the file exceeds the limit of {MAX_FILE_BYTES} bytes").into());
        }
        let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
        if is_malformed {
            return Err(format!("the file is not valid {} text; save it as CSV in UTF-8", encoding.name()).into());
        }
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        Ok(parse_table(&text, required_columns, optional_columns, parse_row)?)
    })
}

fn parse_table<T>(
    text: &str,
    required_columns: &[&str],
    optional_columns: &[&str],
    mut parse_row: impl FnMut(&TableRow) -> Result<T, String>,
) -> Result<Vec<T>, String> {
    let (mut reader, header) = find_header(text, required_columns)?;
    let mut columns = Vec::new();
    for &column in required_columns.iter().chain(optional_columns) {
        let mut indexes = find_column_indexes(&header, column);
        columns.extend(indexes.next().map(|index| (column, index)));
        if indexes.next().is_some() {
            return Err(format!("the header names the column {column} more than once"));
        }
    }

    let (mut values, mut errors, mut error_count) = (Vec::new(), Vec::new(), 0);
    let (mut record, mut number, mut counted_offset) = (StringRecord::new(), 1, 0);
    let mut offset = reader.position().byte() as usize;
    while reader.read_record(&mut record).map_err(|error| error.to_string())? {
        // The reader's own line number points at the empty lines before a record.
        let end_offset = reader.position().byte() as usize;
        let row_text = text[offset..end_offset].trim_start_matches('\n');
        let start_offset = end_offset - row_text.len();
        number += text[counted_offset..start_offset].matches('\n').count();
        (counted_offset, offset) = (start_offset, end_offset);
        if count_cells(&record) == 0 {
            continue;
        }
        let row = TableRow { number, record: &record, columns: &columns };
        match check_row_shape(row_text, &record, &header).and_then(|()| parse_row(&row)) {
            Ok(value) => values.push(value),
            Err(cause) => {
                error_count += 1;
                if error_count <= MAX_REPORTED_ERROR_COUNT {
                    errors.push(format!("row {number}: {cause}"));
                }
            }
        }
    }
    if error_count > MAX_REPORTED_ERROR_COUNT {
        errors.push(format!("and {} more invalid rows", error_count - MAX_REPORTED_ERROR_COUNT));
    }
    if errors.is_empty() { Ok(values) } else { Err(errors.join("\n")) }
}

/// Returns the header, and a reader positioned after it.
fn find_header<'a>(text: &'a str, required_columns: &[&str]) -> Result<(csv::Reader<&'a [u8]>, StringRecord), String> {
    let mut fewest_missing = required_columns.to_vec();
    for separator in SEPARATORS {
        let mut reader = csv::ReaderBuilder::new()
            .delimiter(separator)
            .has_headers(false)
            .flexible(true)
            .from_reader(text.as_bytes());
        for _ in 0..HEADER_SEARCH_ROW_COUNT {
            let Some(Ok(record)) = reader.records().next() else { break };
            let mut missing = required_columns.to_vec();
            missing.retain(|column| find_column_indexes(&record, column).next().is_none());
            if missing.is_empty() {
                return Ok((reader, record));
            }
            if missing.len() < fewest_missing.len() {
                fewest_missing = missing;
            }
        }
    }
    Err(format!(
        "no header row has the column {}; expected {}, separated by commas, semicolons or tabs",
        fewest_missing.join(" or "),
        required_columns.join(", ")
    ))
}

fn find_column_indexes(header: &StringRecord, column: &str) -> impl Iterator<Item = usize> {
    fn normalize_name(name: &str) -> impl Iterator<Item = char> {
        name.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase)
    }
    (0..header.len()).filter(move |&index| normalize_name(&header[index]).eq(normalize_name(column)))
}

/// Counts the cells up to the last one that is not blank.
fn count_cells(record: &StringRecord) -> usize {
    record.len() - record.iter().rev().take_while(|cell| cell.trim().is_empty()).count()
}

/// Refuses the two shapes that would otherwise be misread silently.
fn check_row_shape(row_text: &str, record: &StringRecord, header: &StringRecord) -> Result<(), String> {
    if row_text.trim_end().contains('\n') && row_text.matches('"').count() % 2 == 1 {
        return Err("a quotation mark is not closed".into());
    }
    let (cell_count, column_count) = (count_cells(record), count_cells(header));
    if cell_count > column_count {
        return Err(format!(
            "{cell_count} cells, but the header has {column_count}; quote a value that contains the separator"
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_payments(content: impl AsRef<[u8]>) -> Result<Vec<(u32, u64, String)>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, content).unwrap();
        read_table(file.path(), &["account_index", "amount"], &["reference"], |row| {
            Ok((row.parse_cell("account_index")?, row.parse_cell("amount")?, row.get_text("reference").to_owned()))
        })
        .map_err(|error| error.cause)
    }

    #[test]
    fn saved_variants_read_like_the_clean_file() {
        let clean = "account_index,amount,reference\n1,20,\"é,b\"\n2,30,\n";
        let utf16: Vec<u8> = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        let variants = [
            clean.as_bytes(),
            &utf16,
            "\u{feff}Payments, May\r\n\r\nAmount; Account Index ;REFERENCE;Note\r\n20;1;é,b;x\r\n;;;\r\n 30 ;2"
                .as_bytes(),
            "account-index\tamount\treference\t\r1\t20\té,b\t\r\r2\t30\t\t\r".as_bytes(),
        ];
        for variant in variants {
            assert_eq!(read_payments(variant), Ok(vec![(1, 20, "é,b".into()), (2, 30, String::new())]));
        }
    }

    #[test]
    fn errors_name_every_invalid_row() {
        let error =
            read_payments("Title\r\naccount_index,amount\r\n\r\n1,x\r\n2,5\r\n\r\n\r\n3,1,000\r\n").unwrap_err();
        let lines: Vec<_> = error.lines().collect();
        assert_eq!(lines.len(), 2, "{error}");
        assert!(lines[0].starts_with("row 4: amount is \"x\""), "{error}");
        assert!(lines[1].starts_with("row 8: 3 cells"), "{error}");
    }

    #[test]
    fn ambiguous_files_are_refused() {
        let cases: [(&[u8], &str); 5] = [
            (b"", "no header row"),
            (b"account_index;value\n1;2\n", "has the column amount;"),
            (b"account_index,amount,Amount\n1,2,3\n", "more than once"),
            (b"account_index,amount,reference\n1,2,\"a\n3,4,b\n", "row 2: a quotation mark"),
            (b"account_index,amount,reference\n1,2,\xe9\n", "not valid UTF-8"),
        ];
        for (content, expected) in cases {
            let error = read_payments(content).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }
}

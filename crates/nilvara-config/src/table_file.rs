//! CSV files with named columns, as people and spreadsheets save them.

use std::{
    cell::{Cell, OnceCell},
    fmt::Display,
    fs::File,
    io::Read,
    path::Path,
    str::FromStr,
};

use csv::StringRecord;
use encoding_rs::Encoding;

use crate::{FileError, access_file, amount_text::find_decimal_mark, strip_byte_order_mark, table_syntax::RowReader};

const MAX_FILE_BYTES: u64 = 1 << 30;
const SEPARATORS: [u8; 3] = *b",;\t";
/// The header must be among this many non-empty rows at the top of the file.
const HEADER_SEARCH_ROW_COUNT: usize = 20;
/// An error lists at most this many invalid rows, and counts the others.
pub const MAX_REPORTED_ERROR_COUNT: usize = 1_000;
/// The columns in which an unquoted comma must not be taken for a separator.
const AMOUNT_COLUMNS: [&str; 2] = ["amount", "weight"];

/// The encoding of a file without a byte order mark. Default UTF-8.
#[derive(Clone, Copy, Debug)]
pub struct TextEncoding(&'static Encoding);

impl Default for TextEncoding {
    fn default() -> Self {
        Self(encoding_rs::UTF_8)
    }
}

impl FromStr for TextEncoding {
    type Err = &'static str;

    fn from_str(label: &str) -> Result<Self, Self::Err> {
        let encoding = Encoding::for_label_no_replacement(label.as_bytes());
        encoding.map(Self).ok_or("expected an encoding such as utf-8, windows-1252, macintosh or shift_jis")
    }
}

/// The columns and the encoding of a table.
#[derive(Clone, Copy, Default)]
pub struct TableFormat<'a> {
    pub required_columns: &'a [&'a str],
    pub optional_columns: &'a [&'a str],
    /// Pairs of a column and another name for it, which counts only if the header lacks the column's own name.
    pub aliases: &'a [(&'a str, &'a str)],
    pub encoding: TextEncoding,
}

/// One data row of a table.
pub struct TableRow<'a> {
    /// The line on which the row starts, counted from 1.
    pub number: usize,
    reader: &'a RowReader<'a>,
    header: &'a Header<'a>,
    /// The index of the amount, and its text joined with the next cell, if an unquoted comma separates them.
    joined_amount: Option<(usize, String)>,
    is_amount_split: Cell<bool>,
}

struct Header<'a> {
    separator: u8,
    number: usize,
    record: StringRecord,
    columns: Vec<(&'a str, usize)>,
    may_have_decimal_commas: OnceCell<bool>,
}

impl Header<'_> {
    fn find_amount_index(&self) -> Option<usize> {
        AMOUNT_COLUMNS.iter().find_map(|column| self.find_index(column))
    }

    fn find_index(&self, column: &str) -> Option<usize> {
        self.columns.iter().find(|(name, _)| *name == column).map(|(_, index)| *index)
    }

    fn is_ignored(&self, index: usize) -> bool {
        self.columns.iter().all(|(_, column_index)| *column_index != index)
    }
}

impl TableRow<'_> {
    pub fn has_column(&self, column: &str) -> bool {
        self.header.find_index(column).is_some()
    }

    /// Returns the cell of `column` without surrounding whitespace. An absent cell or column is empty.
    pub fn get_text(&self, column: &str) -> &str {
        self.header.find_index(column).and_then(|index| self.reader.record.get(index)).unwrap_or_default().trim()
    }

    /// Returns whether a column's name ends in another separator. A spreadsheet that splits at that one appends it to
    /// the shorter rows.
    pub fn has_padded_header(&self) -> bool {
        self.header.record.iter().any(|name| name.trim_end().ends_with([',', ';']))
    }

    /// Returns whether an amount of the table has a decimal comma. If none shows its decimal mark, the separator decides,
    /// because spreadsheets with a decimal comma use another one.
    pub(crate) fn may_have_decimal_commas(&self) -> bool {
        *self.header.may_have_decimal_commas.get_or_init(|| {
            let (mut reader, mut has_point) = (RowReader::new(self.reader.text, self.header.separator), false);
            while reader.read_row() == Ok(true) {
                let cell = self.header.find_amount_index().and_then(|index| reader.record.get(index));
                match cell.filter(|_| reader.number > self.header.number).and_then(find_decimal_mark) {
                    Some(',') => return true,
                    mark => has_point |= mark.is_some(),
                }
            }
            !has_point && self.header.separator != b','
        })
    }

    /// Parses the cell of `column`. The error names the column and the value.
    pub fn parse_cell<T: FromStr<Err: Display>>(&self, column: &str) -> Result<T, String> {
        let text = self.get_text(column);
        text.parse().map_err(|error| format!("{column} is {text:?}: {error}"))
    }

    pub fn has_line_break(&self) -> bool {
        self.reader.count_complete_cells() == usize::MAX
    }

    /// Returns whether the file ends without a line break before the cell of `column`, or in it without a closing quotation
    /// mark.
    pub fn may_be_truncated(&self, column: &str) -> bool {
        self.header.find_index(column).is_some_and(|index| index >= self.reader.count_complete_cells())
    }

    /// Like [`Self::get_text`], but reads the comma after the amount as a part of it, which shifts all later cells left.
    /// Every cell is empty if no unquoted comma follows the amount.
    pub fn get_joined_text(&self, column: &str) -> &str {
        match (&self.joined_amount, self.header.find_index(column)) {
            (Some((amount_index, amount)), Some(index)) if index == *amount_index => amount.trim(),
            (Some((amount_index, _)), Some(index)) => {
                self.reader.record.get(index + usize::from(index > *amount_index)).unwrap_or_default().trim()
            }
            _ => "",
        }
    }

    /// Returns whether the cell that [`Self::get_joined_text`] appends to the amount is in an ignored column.
    pub fn is_joined_cell_ignored(&self) -> bool {
        self.joined_amount.as_ref().is_some_and(|(amount_index, _)| self.header.is_ignored(amount_index + 1))
    }

    /// Reports that the cells of [`Self::get_joined_text`] also form a row. The table finds the forms that are amounts in
    /// every currency itself.
    pub fn report_split_amount(&self) {
        self.is_amount_split.set(true);
    }

    /// Yields the name and the cell of each column that the format does not list.
    pub fn list_ignored_cells(&self) -> impl Iterator<Item = (&str, &str)> {
        let cells = self.header.record.iter().zip(self.reader.record.iter().chain(std::iter::repeat(""))).enumerate();
        cells.filter(|(index, _)| self.header.is_ignored(*index)).map(|(_, (name, cell))| (name.trim(), cell.trim()))
    }
}

/// [`TableFormat::read_file`] without aliases, in the default encoding.
pub fn read_table<T>(
    path: &Path,
    required_columns: &[&str],
    optional_columns: &[&str],
    parse_row: impl FnMut(&TableRow) -> Result<T, String>,
) -> Result<Vec<T>, FileError> {
    TableFormat { required_columns, optional_columns, ..TableFormat::default() }.read_file(path, parse_row)
}

impl<'a> TableFormat<'a> {
    /// Reads the table at `path`, and converts each data row with `parse_row`.
    ///
    /// Cells are separated by commas, semicolons or tabs. The header is the first row that names all
    /// `required_columns`, ignoring order, case, spaces and punctuation. Title rows above it, empty rows and other
    /// columns are ignored. If any row is invalid, the error lists the invalid rows by number.
    pub fn read_file<T>(
        self,
        path: &Path,
        parse_row: impl FnMut(&TableRow) -> Result<T, String>,
    ) -> Result<Vec<T>, FileError> {
        access_file(path, || {
            let mut bytes = Vec::new();
            if File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_BYTES {
                return Err(format!("the file exceeds the limit of {MAX_FILE_BYTES} bytes").into());
            }
            let (text, encoding, is_malformed) = self.encoding.0.decode(&bytes);
            if is_malformed || text.contains('\0') {
                let advice = "save it as CSV in UTF-8, or name its encoding, as in --encoding windows-1252";
                return Err(format!("the file is not valid {} text; {advice}", encoding.name()).into());
            }
            let text = strip_byte_order_mark(&text).replace("\r\n", "\n").replace('\r', "\n");
            Ok(self.parse_rows(&text, &self.find_header(&text)?, parse_row)?)
        })
    }

    fn parse_rows<T>(
        self,
        text: &str,
        header: &Header,
        mut parse_row: impl FnMut(&TableRow) -> Result<T, String>,
    ) -> Result<Vec<T>, String> {
        // A row may omit its last optional cells. A stray quotation mark in a second cell implies a separator.
        let required_indexes = self.required_columns.iter().filter_map(|column| header.find_index(column));
        let min_cell_count = required_indexes.map(|index| index + 1).fold(header.columns.len().min(2), usize::max);
        let amount_index = header.find_amount_index();
        let (mut reader, mut values, mut errors) =
            (RowReader::new(text, header.separator), Vec::new(), RowErrors::default());
        while reader.read_row()? {
            let is_amount_split = Cell::new(false);
            let mut row =
                TableRow { number: reader.number, reader: &reader, header, joined_amount: None, is_amount_split };
            let mut read_row = || {
                let are_quoted = reader.check_quotes(min_cell_count)?;
                if row.number <= header.number {
                    let is_data = row.number < header.number && parse_row(&row).is_ok();
                    return if is_data {
                        Err(format!("data precedes the header in row {}", header.number))
                    } else {
                        Ok(())
                    };
                }
                reader.check_cell_count(&header.record)?;
                let Some(index) = amount_index else { return parse_row(&row).map(|value| values.push(value)) };
                let next_cell = reader.record.get(index + 1).unwrap_or_default();
                let cells = format!("{},{next_cell}", reader.record.get(index).unwrap_or_default().trim());
                // A split amount moves the cell of a required next column to the right, so a later cell has text.
                let may_be_shifted =
                    !self.required_columns.iter().any(|column| header.find_index(column) == Some(index + 1))
                        || reader.record.iter().skip(index + 2).any(|cell| !cell.trim().is_empty());
                row.joined_amount = reader.is_unquoted_comma(index, &are_quoted).then(|| (index, cells.clone()));
                let result = parse_row(&row);
                if row.is_amount_split.get() || (may_be_shifted && reader.is_split_number(index, &are_quoted)) {
                    // No other row can show which reading is meant, because any row may omit its last cells.
                    let other_cause = result.err().map(|error| format!("; {error}")).unwrap_or_default();
                    return Err(format!("{cells} may be one amount or two cells; quote the amount{other_cause}"));
                }
                result.map(|value| values.push(value))
            };
            read_row().unwrap_or_else(|cause| errors.add_error(reader.number, cause));
        }
        errors.into_result().map(|()| values)
    }

    fn find_header(self, text: &str) -> Result<Header<'a>, String> {
        let mut fewest_missing = self.required_columns.to_vec();
        for separator in SEPARATORS {
            let mut reader = RowReader::new(text, separator);
            for _ in 0..HEADER_SEARCH_ROW_COUNT {
                if !reader.read_row()? {
                    break;
                }
                let mut missing = self.required_columns.to_vec();
                missing.retain(|column| self.find_column_indexes(&reader.record, column).is_empty());
                if missing.is_empty() {
                    let columns = self.locate_columns(&reader.record)?;
                    let (number, record, may_have_decimal_commas) = (reader.number, reader.record, OnceCell::new());
                    return Ok(Header { separator, number, record, columns, may_have_decimal_commas });
                }
                if missing.len() < fewest_missing.len() {
                    fewest_missing = missing;
                }
            }
        }
        Err(format!(
            "no header row has the column {}; expected {}, separated by commas, semicolons or tabs",
            fewest_missing.join(" or "),
            self.required_columns.join(", ")
        ))
    }

    fn locate_columns(self, header: &StringRecord) -> Result<Vec<(&'a str, usize)>, String> {
        let mut columns = Vec::new();
        for &column in self.required_columns.iter().chain(self.optional_columns) {
            match self.find_column_indexes(header, column)[..] {
                [] => {}
                [index] => columns.push((column, index)),
                [first, second, ..] => {
                    let (first, second) = (&header[first], &header[second]);
                    return Err(format!(
                        "the header names the column {column} more than once: {first:?} and {second:?}"
                    ));
                }
            }
        }
        Ok(columns)
    }

    fn find_column_indexes(self, header: &StringRecord, column: &str) -> Vec<usize> {
        let find_name = |name| {
            (0..header.len())
                .filter(move |&index| normalize_column_name(&header[index]).eq(normalize_column_name(name)))
        };
        let indexes: Vec<_> = find_name(column).collect();
        let aliases = self.aliases.iter().filter(|(name, _)| *name == column);
        if indexes.is_empty() { aliases.flat_map(|(_, alias)| find_name(alias)).collect() } else { indexes }
    }
}

/// Yields the letters and digits of `name`, in lower case.
pub fn normalize_column_name(name: &str) -> impl Iterator<Item = char> {
    name.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase)
}

#[derive(Default)]
struct RowErrors {
    lines: Vec<String>,
    count: usize,
}

impl RowErrors {
    fn add_error(&mut self, row_number: usize, cause: String) {
        self.count += 1;
        if self.count <= MAX_REPORTED_ERROR_COUNT {
            self.lines.push(format!("row {row_number}: {cause}"));
        }
    }

    fn into_result(mut self) -> Result<(), String> {
        if self.count > MAX_REPORTED_ERROR_COUNT {
            self.lines.push(format!("and {} more invalid rows", self.count - MAX_REPORTED_ERROR_COUNT));
        }
        if self.lines.is_empty() { Ok(()) } else { Err(self.lines.join("\n")) }
    }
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
    fn numeric_columns_and_multiline_notes_are_ignored() {
        let content = "account_index,amount,branch,note\n1,\"20\",250,\"a \"\"b\"\"\nc\" \n2,3000,250,\n";
        assert_eq!(read_payments(content), Ok(vec![(1, 20, String::new()), (2, 3000, String::new())]));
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
        let cases: [(&[u8], &str); 18] = [
            (
                b"account_index,amount,note,reference\n1,2,\"\n3,4,\"\n",
                "row 2: a quotation mark is not closed on its line",
            ),
            (b"account_index,amount,branch\n1,3000,7\n2,20,250\n", "row 3: 20,250 may be one amount"),
            (b"account_index,amount,reference,note\n1,5,2027,a\n1,1,250,INV-2\n", "row 3: 1,250 may be one amount"),
            (b"account_index,amount,note\n1,1,250.00,\n", "row 2: 4 cells, but the header has 3"),
            (b"account_index,amount,note\n1,1,250.00\n", "row 2: 1,250.00 may be one amount"),
            (b"account_index,amount,note\n1,5,2027\n1,5,\n1,12,50\n", "row 4: 12,50 may be one amount"),
            (b"account_index,amount\n1,\"12", "row 2: a quotation mark is not closed"),
            (b"account_index,amount\n1,\"12\n", "row 2: a quotation mark is not closed"),
            (b"account_index,amount\n1,\"12\"50\n", "row 2: text follows a closing quotation mark"),
            (b"account_index,amount,note\n1,2,\"\n3,4,\n5,6,\"\n", "row 2: a quotation mark is not closed on its line"),
            (b"account_index,amount,note\n1,2,\"a\n3,4,\"b\n", "row 2: text follows"),
            (b"account_index,amount,\"note\n1,2,a\"\n3,4,\n", "row 1: a quotation mark"),
            (b"1,2\naccount_index,amount\n3,4\n", "row 1: data precedes the header in row 2"),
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

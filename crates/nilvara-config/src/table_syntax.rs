//! Splits CSV text into rows, and finds the malformed ones that a CSV parser accepts silently.

use csv::StringRecord;

/// Yields each record with its line number and its text.
pub(crate) struct RowReader<'a> {
    pub text: &'a str,
    separator: char,
    reader: csv::Reader<&'a [u8]>,
    start_offset: usize,
    pub record: StringRecord,
    /// The line on which `record` starts, counted from 1.
    pub number: usize,
    /// The text of `record`, with its line break.
    row_text: &'a str,
}

impl<'a> RowReader<'a> {
    /// Every line break of `text` must be a line feed.
    pub fn new(text: &'a str, separator: u8) -> Self {
        let reader = csv::ReaderBuilder::new()
            .delimiter(separator)
            .has_headers(false)
            .flexible(true)
            .from_reader(text.as_bytes());
        let (separator, record) = (separator.into(), StringRecord::new());
        Self { text, separator, reader, start_offset: 0, record, number: 1, row_text: "" }
    }

    /// Moves to the next row that is not blank, and returns whether there is one.
    pub fn read_row(&mut self) -> Result<bool, String> {
        loop {
            let offset = self.reader.position().byte() as usize;
            if !self.reader.read_record(&mut self.record).map_err(|error| error.to_string())? {
                return Ok(false);
            }
            // The reader's own line number points at the empty lines before a record.
            let end_offset = self.reader.position().byte() as usize;
            self.row_text = self.text[offset..end_offset].trim_start_matches('\n');
            let start_offset = end_offset - self.row_text.len();
            self.number += self.text[self.start_offset..start_offset].matches('\n').count();
            self.start_offset = start_offset;
            if count_cells(&self.record) > 0 {
                return Ok(true);
            }
        }
    }

    /// Returns the number of cells that no continuation of the text can change. After a line break, that includes absent ones.
    pub fn count_complete_cells(&self) -> usize {
        match self.row_text.chars().next_back() {
            Some('\n') => usize::MAX,
            Some('"') if !self.record.iter().next_back().is_some_and(|cell| cell.ends_with('"')) => self.record.len(),
            _ => self.record.len() - 1,
        }
    }

    /// Returns whether each cell is quoted. `min_cell_count` is the number of cells in the shortest valid row.
    pub fn check_quotes(&self, min_cell_count: usize) -> Result<Vec<bool>, String> {
        let mut remainder = self.row_text;
        let check_cell = |cell: &str| {
            let is_quoted = remainder.starts_with('"');
            let length = if is_quoted { measure_quoted_cell(remainder)? } else { cell.len() };
            remainder = remainder.get(length..).unwrap_or_default().trim_start_matches(' ');
            remainder = (remainder.strip_prefix([self.separator, '\n']).or(remainder.is_empty().then_some("")))
                .ok_or("text follows a closing quotation mark; double each quotation mark inside a quoted cell")?;
            if cell.contains('\n') && cell.matches(self.separator).count() + 1 >= min_cell_count {
                return Err("a quotation mark is not closed on its line, so one cell contains the next rows".into());
            }
            Ok(is_quoted)
        };
        self.record.iter().map(check_cell).collect()
    }

    /// A surplus cell is an error even if it is blank, because an unquoted separator shifts a blank last cell there.
    pub fn check_cell_count(&self, header: &StringRecord) -> Result<(), String> {
        let counts = [(self.record.len(), header.len()), (count_cells(&self.record), count_cells(header))];
        if let Some((cell_count, column_count)) = counts.into_iter().find(|(cells, columns)| cells > columns) {
            return Err(format!(
                "{cell_count} cells, but the header has {column_count}; quote a value that contains the separator, \
                 or remove a separator at the end of the row"
            ));
        }
        Ok(())
    }

    /// Returns whether a comma separates the cell at `index` from a next one, and neither is quoted.
    pub fn is_unquoted_comma(&self, index: usize, are_quoted: &[bool]) -> bool {
        self.separator == ',' && are_quoted.get(index..index + 2) == Some(&[false, false])
    }

    /// Returns whether the cells at `index` and after it also read as one number with a comma, such as `1,250.00`.
    pub fn is_split_number(&self, index: usize, are_quoted: &[bool]) -> bool {
        let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        let (Some(left), Some(right)) = (self.record.get(index), self.record.get(index + 1)) else { return false };
        let left = left.trim_start_matches(|character: char| !character.is_ascii_digit());
        let right = right.split([' ', '\u{a0}', '€']).next().unwrap_or_default();
        let (group, fraction) = right.split_once('.').unwrap_or((right, "0"));
        let has_thousands = is_digits(left) && left.len() <= 3 && group.len() == 3 && is_digits(fraction);
        let has_decimal_comma = right.len() <= 2 && left.split('.').skip(1).all(|group| group.len() == 3);
        self.is_unquoted_comma(index, are_quoted) && is_digits(group) && (has_thousands || has_decimal_comma)
    }
}

/// Returns the length of the quoted cell at the start of `text`, with both quotation marks.
fn measure_quoted_cell(text: &str) -> Result<usize, &'static str> {
    let mut length = 0;
    while text[length..].starts_with('"') {
        length +=
            2 + text[length + 1..].find('"').ok_or("a quotation mark is not closed; the file may be truncated")?;
    }
    Ok(length)
}

/// Counts the cells up to the last one that is not blank.
fn count_cells(record: &StringRecord) -> usize {
    record.len() - record.iter().rev().take_while(|cell| cell.trim().is_empty()).count()
}

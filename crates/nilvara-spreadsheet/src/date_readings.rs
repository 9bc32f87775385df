//! The dates that a cell of an unknown locale and format may mean.

use jiff::{ToSpan, civil::Date};

use crate::{
    ROMAN_MONTHS,
    calendar_names::{is_weekday_name, list_months, list_words},
    is_digits, list_numbers, may_be_date,
};

/// The day with the serial number 0 in spreadsheets.
const SERIAL_EPOCH: Date = Date::constant(1899, 12, 30);
/// A year of two digits is at most this far ahead, so `80` means 1980.
const MAX_YEARS_AHEAD: i16 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DateReadings {
    /// The cell starts with a whole date, which lies in this range under every usual order of its parts.
    Date {
        earliest: Date,
        latest: Date,
    },
    /// The cell has only digits. It is a number, or a date from the first to the second.
    Digits(Option<(Date, Date)>),
    /// The cell has a month's name and a day, but no year.
    DayOfMonth,
    Unknown,
}

pub fn parse_date_readings(cell: &str, current_year: i16) -> DateReadings {
    let reader = DateReader { max_short_year: current_year + MAX_YEARS_AHEAD };
    let find_range = |readings: Vec<Date>| readings.iter().copied().min().zip(readings.into_iter().max());
    if is_digits(cell) && matches!(cell.len(), 5 | 6 | 8) {
        return DateReadings::Digits(find_range(reader.list_compact_readings(cell)));
    }
    let (cell, numbers) = (cell.trim_start_matches('\''), list_numbers(cell));
    if numbers.is_empty() {
        return DateReadings::Unknown;
    }
    let (words, (mut readings, rare_reading)) = (list_words(cell), reader.list_numeric_readings(cell, &numbers));
    if !words.is_empty() && readings.is_empty() && may_be_date(cell, &words, &numbers) {
        let find_roman_month = |word: &str| ROMAN_MONTHS.iter().zip(1..).find(|(name, _)| **name == word);
        let months = words.iter().flat_map(|word| list_months(word).chain(find_roman_month(word).map(|pair| pair.1)));
        for month in months.map(|month| month.to_string()) {
            match numbers[..] {
                [day] if day.len() <= 2 => return DateReadings::DayOfMonth,
                [year, day, ..] if year.len() == 4 => readings.extend(reader.create_date(year, &month, day)),
                [day, year, ..] => readings.extend(reader.create_date(year, &month, day)),
                _ => {}
            }
        }
    }
    match find_range(readings).or(rare_reading.zip(rare_reading)) {
        Some((earliest, latest)) => DateReadings::Date { earliest, latest: latest.max(rare_reading.unwrap_or(latest)) },
        None => DateReadings::Unknown,
    }
}

struct DateReader {
    max_short_year: i16,
}

impl DateReader {
    /// Reads a cell that starts like `2027-01-31`, `31. 1. 27`, `Sun 1/31/2027` or `2027年1月31日`. The second result is the
    /// reading that starts with the year. Beside another it is rare, because that year has two digits.
    fn list_numeric_readings(&self, cell: &str, numbers: &[&str]) -> (Vec<Date>, Option<Date>) {
        let mut gaps = cell.split(|character: char| character.is_ascii_digit()).filter(|gap| !gap.is_empty());
        let prefix = if cell.starts_with(numbers[0]) { "" } else { gaps.next().unwrap_or_default() };
        let is_separator = |gap: &&str| {
            gap.trim().len() <= 3
                && !gap.contains(|character: char| character.is_ascii_alphabetic() || character == ':')
        };
        let separators = Vec::from_iter(gaps.take(3).take_while(is_separator));
        let (&[first, second, third, ..], &[separator, _, ..]) = (numbers, &separators[..]) else {
            return Default::default();
        };
        // Such as a phone number or an IP address.
        let is_longer_code =
            numbers.len() > 3 && separators.get(2) == Some(&separator) && first.len().max(third.len()) < 4;
        if is_longer_code || !list_words(prefix).iter().all(|word| is_weekday_name(word)) {
            return Default::default();
        }
        // No locale puts the month first between full stops.
        let has_full_stops = separator.contains('.');
        let (readings, year_first) = (
            [
                self.create_date(third, second, first),
                self.create_date(third, first, second).filter(|_| !has_full_stops),
            ],
            self.create_date(first, second, third).filter(|_| first.len() == 4 || !has_full_stops),
        );
        (readings.into_iter().flatten().collect(), year_first)
    }

    /// Reads a serial number, or six or eight digits.
    fn list_compact_readings(&self, digits: &str) -> Vec<Date> {
        if digits.len() == 5 {
            return Vec::from_iter(digits.parse::<i32>().map(|day_count| SERIAL_EPOCH + day_count.days()));
        }
        let ((year, month_and_day), (first, second, last_year)) =
            (digits.split_at(digits.len() - 4), (&digits[..2], &digits[2..4], &digits[4..]));
        let (month, day) = month_and_day.split_at(2);
        let orders = [(year, month, day), (last_year, second, first), (last_year, first, second)];
        orders.into_iter().filter_map(|(year, month, day)| self.create_date(year, month, day)).collect()
    }

    fn create_date(&self, year: &str, month: &str, day: &str) -> Option<Date> {
        let year = match year.len() {
            2 => self.max_short_year - (self.max_short_year - year.parse::<i16>().ok()?).rem_euclid(100),
            4 => year.parse().ok().filter(|year| (1900..2200).contains(year))?,
            _ => return None,
        };
        let parse_part = |text: &str| text.parse().ok().filter(|_| text.len() <= 2);
        Date::new(year, parse_part(month)?, parse_part(day)?).ok()
    }
}

#[cfg(test)]
mod tests {
    use jiff::civil::date;

    use super::*;

    #[test]
    fn a_whole_date_has_the_readings_of_every_order() {
        let cells = "2027-02-15|15.02.27|15/02/27|15. 2. 2027|2/15/2027|15 / 02 / 2027|Mo., 15.02.2027|'2027-02-15|2027年2月15日|\
                     15-Feb-27|Feb 15, 2027|15.II.2027|15 février 2027|2027-02-15T09:00:00Z|15-FEB-2027 12:00 AM";
        let earliest = date(2027, 2, 15);
        for cell in cells.split('|') {
            assert_eq!(parse_date_readings(cell, 2027), DateReadings::Date { earliest, latest: earliest }, "{cell}");
        }
        let (earliest, latest) = (date(2027, 1, 10), date(2027, 10, 1));
        assert_eq!(parse_date_readings("10/01/2027 - 31/12/2027", 2027), DateReadings::Date { earliest, latest });
    }

    #[test]
    fn other_cells_are_no_whole_dates() {
        for cell in
            ["", "none", "Rent until 2027-12-31", "2/10 net 30", "12:05:30", "1.234.567", "Jan 2027", "INV-1-2-27"]
        {
            assert_eq!(parse_date_readings(cell, 2027), DateReadings::Unknown, "{cell}");
        }
        assert_eq!(parse_date_readings("Feb 15", 2027), DateReadings::DayOfMonth);
        for (cell, latest) in
            [("46433", Some(date(2027, 2, 15))), ("20270215", Some(date(2027, 2, 15))), ("104233", None)]
        {
            assert_eq!(parse_date_readings(cell, 2027), DateReadings::Digits(latest.zip(latest)), "{cell}");
        }
    }
}

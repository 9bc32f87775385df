//! Durations in text, such as `1m 30s`.

use std::time::Duration;

use serde::{Deserialize, Deserializer, de::Error as _};

use crate::ParseError;

/// `humantime` panics if a sum reaches exactly 2^64 seconds. Text within these limits stays below 2^61 seconds.
const MAX_TEXT_BYTES: usize = 64;
const MAX_DIGIT_COUNT: usize = 10;

pub fn parse_duration(text: &str) -> Result<Duration, ParseError> {
    let count_integer_digits =
        |number: &str| number.bytes().take_while(|&byte| byte != b'.').filter(u8::is_ascii_digit).count();
    let mut digit_counts = text.split(char::is_alphabetic).map(count_integer_digits);
    if text.len() > MAX_TEXT_BYTES || digit_counts.any(|digit_count| digit_count > MAX_DIGIT_COUNT) {
        let cause = format!("expected at most {MAX_TEXT_BYTES} bytes and {MAX_DIGIT_COUNT} digits per integer");
        return Err(ParseError::new("duration", cause));
    }
    humantime::parse_duration(text).map_err(|error| ParseError::new("duration", error))
}

pub fn deserialize_duration<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    let text = String::deserialize(deserializer)?;
    parse_duration(&text).map_err(|error| D::Error::custom(format!("expected a duration such as 30s: {}", error.cause)))
}

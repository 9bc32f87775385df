//! Mutations that keep most of an input's structure, so that they get past its first checks.

use std::ops::Range;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

/// Separated by `|`.
const TEXT_TOKENS: &str = "|0|1|-|+|.|,|;|:|=|&|%|/|'|\"|\\| |\t|\n|\r|\0|[|]|{|}|e|é|€|٣|\u{feff}|\u{202e}|\u{a0}|nan|\
                           inf|1e308|1e-320|255|65536|4294967295|4294967296|9223372036854775807|18446744073709551615|\
                           18446744073709551616|0000000000000000000000000000000000000000|999999999999years";

#[derive(Clone, Copy, Debug)]
pub enum Format {
    /// Little-endian integers and length prefixes.
    Binary,
    /// Words and separators.
    Text,
    /// A tree of values, whose hexadecimal strings are `Binary`.
    Json,
}

pub struct Mutator {
    rng: StdRng,
}

impl Mutator {
    pub fn new(seed: u64) -> Self {
        Self { rng: StdRng::seed_from_u64(seed) }
    }

    /// Returns an index below `length`.
    pub fn choose_index(&mut self, length: usize) -> usize {
        self.rng.random_range(..length)
    }

    /// Returns `sample` after one or more mutations.
    pub fn mutate_input(&mut self, format: Format, sample: &[u8]) -> Vec<u8> {
        let mut bytes = sample.to_vec();
        loop {
            match if self.rng.random_bool(0.1) { Format::Binary } else { format } {
                Format::Binary => self.mutate_binary(&mut bytes),
                Format::Json if let Ok(mut value) = serde_json::from_slice(&bytes) => {
                    self.mutate_json(&mut value);
                    bytes = value.to_string().into();
                }
                Format::Text | Format::Json => self.mutate_text(&mut bytes),
            }
            if self.rng.random_bool(0.6) {
                return bytes;
            }
        }
    }

    fn choose_range(&mut self, length: usize, max_width: usize) -> Range<usize> {
        // Tags, versions and headers come first.
        let start_limit = if self.rng.random_bool(0.3) { length.min(256) } else { length };
        let start = self.choose_index(start_limit.max(1));
        start..length.min(start + max_width)
    }

    fn mutate_integer(&mut self, value: u64) -> u64 {
        let (power, step) = (1 << self.choose_index(64), self.rng.random_range(1..=4));
        let values =
            [0, 1, power, power - 1, u64::MAX, u64::MAX - step, value.wrapping_add(step), value.wrapping_sub(step)];
        values[self.choose_index(values.len())]
    }

    fn mutate_binary(&mut self, bytes: &mut Vec<u8>) {
        let (integer_width, span_width) = (1 << self.choose_index(4), self.rng.random_range(1..=80));
        let (integer, span) =
            (self.choose_range(bytes.len(), integer_width), self.choose_range(bytes.len(), span_width));
        match self.choose_index(12) {
            0 => bytes.truncate(span.start),
            1 => drop(bytes.drain(span)),
            2 => drop(bytes.splice(span.start..span.start, bytes[span].to_vec())),
            3 => {
                let destination = self.choose_index(bytes.len() - span.len() + 1);
                bytes.copy_within(span, destination);
            }
            4 => self.rng.fill(&mut bytes[integer]),
            5 | 6 if !integer.is_empty() => bytes[integer.start] ^= 1 << self.choose_index(8),
            _ => {
                let value = bytes[integer.clone()].iter().rfold(0, |value, &byte| value << 8 | u64::from(byte));
                bytes[integer.clone()].copy_from_slice(&self.mutate_integer(value).to_le_bytes()[..integer.len()]);
            }
        }
    }

    fn mutate_text(&mut self, bytes: &mut Vec<u8>) {
        let tokens: Vec<_> = TEXT_TOKENS.split('|').map(str::as_bytes).collect();
        let token = tokens[self.choose_index(tokens.len())];
        let is_same_word = |left: &u8, right: &u8| left.is_ascii_alphanumeric() && right.is_ascii_alphanumeric();
        let mut words: Vec<_> = bytes.chunk_by(is_same_word).chain([&[][..]]).collect();
        let index = self.choose_index(words.len());
        let (head, tail) = words[index].split_at(self.choose_index(words[index].len() + 1));
        let replacement = match self.choose_index(8) {
            0 => words[index].repeat(1 << self.choose_index(8)),
            1 => words[index].to_ascii_uppercase(),
            2 => words[self.choose_index(words.len())].to_vec(),
            3 => [head, token, tail].concat(),
            4 => [head, token, tail.get(token.len()..).unwrap_or_default()].concat(),
            _ => token.to_vec(),
        };
        words[index] = &replacement;
        *bytes = words.concat();
    }

    fn mutate_json(&mut self, value: &mut Value) {
        let (index, keeps_type) = (self.choose_index(1 << 30), self.rng.random_bool(0.9));
        match value {
            Value::Object(fields) if keeps_type && !fields.is_empty() => {
                let index = index % fields.len();
                self.mutate_json(fields.values_mut().nth(index).expect("the index is below the length"));
            }
            Value::Array(entries) if keeps_type && !entries.is_empty() => {
                let index = index % entries.len();
                match self.choose_index(6) {
                    0 => drop(entries.remove(index)),
                    1 => entries.push(entries[index].clone()),
                    _ => self.mutate_json(&mut entries[index]),
                }
            }
            Value::String(text) if keeps_type => {
                *text = match hex::decode(&*text) {
                    Ok(bytes) => hex::encode(self.mutate_input(Format::Binary, &bytes)),
                    Err(_) => String::from_utf8_lossy(&self.mutate_input(Format::Text, text.as_bytes())).into(),
                };
            }
            Value::Number(number) if keeps_type => {
                let factors = [0.0, -1.0, 0.5, 1.01, 1.333, 4.0, 1e-9, 1e-310, 1e300];
                *value = match number.as_u64() {
                    Some(integer) => json!(self.mutate_integer(integer)),
                    None => json!(number.as_f64().map(|float| float * factors[index % factors.len()])),
                };
            }
            _ => *value = json!([null, true, -1, 0.5, "", [], {}, [value]])[index % 8].take(),
        }
    }
}

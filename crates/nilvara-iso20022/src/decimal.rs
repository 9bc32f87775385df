//! Exact non-negative decimals, for amounts and control sums.

use std::{fmt, str::FromStr};

use anyhow::{Context, Error, Result, ensure};

const FRACTION_DIGIT_COUNT: usize = 18;
const SCALE: u128 = 10_u128.pow(FRACTION_DIGIT_COUNT as u32);

/// Its text form has no trailing zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Decimal(u128);

impl Decimal {
    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    /// Returns `None` if the value has more than `decimals` decimals, or the result exceeds 64 bits.
    pub fn to_minor_units(self, decimals: u8) -> Option<u64> {
        let unit = 10_u128.pow((FRACTION_DIGIT_COUNT as u32).checked_sub(decimals.into())?);
        self.0.is_multiple_of(unit).then(|| (self.0 / unit).try_into().ok())?
    }
}

/// Parses an `xs:decimal`. Never rounds.
impl FromStr for Decimal {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let number = text.strip_prefix('+').unwrap_or(text);
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        ensure!(
            whole.len() + fraction.len() > 0 && whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit()),
            "expected digits with an optional decimal point, such as 1250.50"
        );
        let fraction = fraction.trim_end_matches('0');
        ensure!(fraction.len() <= FRACTION_DIGIT_COUNT, "expected at most {FRACTION_DIGIT_COUNT} decimals");
        format!("{whole}{fraction:0<FRACTION_DIGIT_COUNT$}").parse().ok().map(Self).context("the number is too large")
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = format!("{}.{:0FRACTION_DIGIT_COUNT$}", self.0 / SCALE, self.0 % SCALE);
        formatter.write_str(text.trim_end_matches('0').trim_end_matches('.'))
    }
}

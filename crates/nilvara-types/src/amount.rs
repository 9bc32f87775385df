//! Currencies, and amounts in minor units.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ParseError;

/// An amount in minor units. Arithmetic on amounts must be checked.
pub type Amount = u64;

/// An index into [`Genesis::currencies`](crate::Genesis::currencies).
pub type AssetId = u16;

/// The asset that pays fees and rewards.
pub const NATIVE_ASSET: AssetId = 0;

pub const MAX_DECIMALS: u8 = 18;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Currency {
    pub code: String,
    pub decimals: u8,
}

impl Currency {
    /// Converts a decimal in major units, such as `12.50`, into minor units. Never rounds.
    pub fn parse_amount(&self, text: &str) -> Result<Amount, ParseError> {
        let create_error = |cause: String| ParseError::new("amount", format!("{text:?} {cause}"));
        let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
        if [whole, fraction].iter().any(|part| part.is_empty() || !part.bytes().all(|byte| byte.is_ascii_digit())) {
            return Err(create_error("is not digits with an optional decimal point".into()));
        }
        let (fraction, decimals) = (fraction.trim_end_matches('0'), usize::from(self.decimals));
        if fraction.len() > decimals {
            return Err(create_error(format!("has more than the {decimals} decimals of {}", self.code)));
        }
        format!("{whole}{fraction:0<decimals$}")
            .parse()
            .map_err(|_| create_error(format!("exceeds the maximum of {}", self.format_amount(Amount::MAX))))
    }

    /// Formats minor units as a decimal in major units.
    pub fn format_amount(&self, amount: Amount) -> String {
        self.format_total(amount.into())
    }

    /// Like [`Self::format_amount`], for a sum or difference of amounts.
    pub fn format_total(&self, total: i128) -> String {
        let decimals = usize::from(self.decimals);
        let mut text = format!("{total:0width$}", width = decimals + 1 + usize::from(total < 0));
        if decimals > 0 {
            text.insert(text.len() - decimals, '.');
        }
        text
    }
}

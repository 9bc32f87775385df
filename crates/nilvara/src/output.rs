//! The results of commands, as text or as one line of JSON.

use std::io::Write;

use anyhow::Result;
use nilvara_api::{Freshness, PaymentState, PaymentStatus, Position, Reason, Risk, TransactionStatus};
use nilvara_client::PaymentOutcome;
use nilvara_types::{Amount, Genesis};
use serde::Serialize;

pub type Fields = Vec<(&'static str, String)>;

#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Prints the result as one JSON object. Amounts are then strings of minor units.
    #[arg(long, global = true)]
    pub json: bool,
}

impl Output {
    pub fn print_result(self, value: &impl Serialize, text: &str) -> Result<()> {
        let line = if self.json { &serde_json::to_string(value)? } else { text };
        Ok(writeln!(std::io::stdout(), "{line}")?)
    }
}

/// Formats minor units of the currency `code` in major units, such as `12.50 USD`.
pub fn format_amount(genesis: &Genesis, code: &str, amount: Amount) -> Result<String> {
    let currency = genesis.get_currency(&genesis.parse_asset(code)?);
    Ok(format!("{} {}", currency.format_amount(amount), currency.code))
}

/// Formats one `name: value` line per field, with the values aligned.
pub fn format_fields(fields: &[(&str, String)]) -> String {
    let width = fields.iter().map(|(name, _)| name.len() + 1).max().unwrap_or_default();
    let lines: Vec<_> = fields.iter().map(|(name, value)| format!("{:width$} {value}", format!("{name}:"))).collect();
    lines.join("\n")
}

pub fn list_status_fields(status: &TransactionStatus) -> Fields {
    let mut fields = list_outcome_fields(&status.clone().into());
    for payment in &status.payments {
        fields
            .push(("Payment", format!("{} is {}", payment.payment_id, describe_state(payment.status, payment.reason))));
    }
    fields
}

pub fn list_outcome_fields(outcome: &PaymentOutcome) -> Fields {
    let mut fields = Vec::from_iter(outcome.payment_id.map(|id| ("Payment", id.to_string())));
    fields.extend([("Transaction", outcome.id.to_string()), ("Status", outcome.describe_state())]);
    fields.extend(outcome.posted_amount.map(describe_posted_amount));
    let is_certain = outcome.status != PaymentState::Unknown;
    let condition = if is_certain { "" } else { ", unless the id above is mistyped or from another network" };
    fields.extend(outcome.conflicting_id.map(|id| ("Replaced by", format!("{id}{condition}"))));
    [fields, list_risk_fields(outcome.position, outcome.risk.as_ref())].concat()
}

pub fn list_payment_fields(status: &PaymentStatus) -> Fields {
    let mut fields = vec![("Payment", status.payment_id.to_string())];
    fields.extend(status.transaction_id.map(|id| ("Transaction", id.to_string())));
    fields.push(("Status", describe_state(status.status, status.reason)));
    fields.extend(status.posted_amount.map(describe_posted_amount));
    [fields, list_risk_fields(status.position, status.risk.as_ref())].concat()
}

fn describe_posted_amount(amount: Amount) -> (&'static str, String) {
    ("Posted", format!("{amount} minor units"))
}

fn describe_state(state: PaymentState, reason: Option<Reason>) -> String {
    reason.map_or_else(|| state.to_string(), |reason| format!("{state} ({reason})"))
}

/// Formats milliseconds since the Unix epoch.
pub fn format_time(time_ms: u64) -> String {
    let time = i64::try_from(time_ms).ok().and_then(|time_ms| jiff::Timestamp::from_millisecond(time_ms).ok());
    time.map_or_else(|| format!("{time_ms} ms after 1970"), |time| time.to_string())
}

fn list_risk_fields(position: Option<Position>, risk: Option<&Risk>) -> Fields {
    let mut fields = Vec::new();
    if let (Some(position), Some(risk)) = (position, risk) {
        let share = risk.assumptions.attacker_share;
        let vote_risk = risk.vote_risk.map(|vote_risk| format!("{vote_risk:.1e} if attacker share <= {share}"));
        fields.extend([
            ("Position", format!("height {}, index {}", position.height, position.index)),
            ("Risk", format!("{:.1e} for this block, {:.1e} for a day of such blocks", risk.risk, risk.risk_per_day)),
            ("Level", risk.finality_level.to_string()),
            ("Vote risk", vote_risk.unwrap_or_else(|| "not established".into())),
            ("Signer risk", format!("{:.1e} if attacker share <= {share} and no key is stolen", risk.signer_risk)),
            ("Largest key", format!("{:.1}% of the signer weight", risk.largest_key_share * 100.0)),
        ]);
    }
    fields
}

pub fn list_freshness_fields(freshness: &Freshness) -> Vec<(&'static str, String)> {
    let describe_reason = |reason| format!("withheld ({reason}); other nodes may have later final blocks");
    vec![
        ("Final height", freshness.final_height.to_string()),
        ("Age", format!("{:.1} s", freshness.age_seconds)),
        ("Finality", freshness.withheld_reason.map_or("advancing".into(), describe_reason)),
    ]
}

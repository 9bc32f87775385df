//! The results of commands, as text or as one line of JSON.

use std::io::Write;

use anyhow::Result;
use nilvara_api::{Freshness, TransactionStatus};
use nilvara_types::{Amount, Genesis};
use serde::Serialize;

#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Prints the result as one JSON object. Amounts are then strings of minor units.
    #[arg(long, global = true)]
    json: bool,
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

pub fn list_status_fields(status: &TransactionStatus) -> Vec<(&'static str, String)> {
    let mut fields = vec![("Transaction", status.id.to_string()), ("Status", status.describe_state())];
    let condition =
        if status.status.is_outcome() { "" } else { ", unless the id above is mistyped or from another network" };
    fields.extend(status.conflicting_id.map(|id| ("Replaced by", format!("{id}{condition}"))));
    if let (Some(position), Some(risk)) = (&status.position, &status.risk) {
        let share = risk.assumptions.attacker_share;
        let vote_risk = risk.vote_risk.map(|vote_risk| format!("{vote_risk:.1e} if attacker share <= {share}"));
        fields.extend([
            ("Position", format!("height {}, index {}", position.height, position.index)),
            ("Risk", format!("{:.1e} for this block, {:.1e} for a day of such blocks", risk.risk, risk.risk_per_day)),
            ("Vote risk", vote_risk.unwrap_or_else(|| "not established".into())),
            ("Signer risk", format!("{:.1e} if attacker share <= {share} and no key is stolen", risk.signer_risk)),
            ("Largest key", format!("{:.1}% of the signer weight", risk.largest_key_share * 100.0)),
        ]);
    }
    fields
}

pub fn list_freshness_fields(freshness: &Freshness) -> Vec<(&'static str, String)> {
    let describe_reason = |reason| format!("withheld ({reason}); other nodes may have later final blocks");
    let mut fields = vec![
        ("Final height", freshness.final_height.to_string()),
        ("Age", format!("{:.1} s", freshness.age_seconds)),
        ("Finality", freshness.withheld_reason.map_or("advancing".into(), describe_reason)),
    ];
    let describe_adoption = |height| format!("has adopted the blocks up to height {height}; see its outcomes.csv");
    fields.extend(freshness.adopted_height.map(|height| ("Successor", describe_adoption(height))));
    fields
}

//! The results of the checks.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::history::History;

const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Passed,
    Failed,
    /// No violation, but no transfer of the run reached a final block or was sent while finality had to be withheld.
    Inconclusive,
}

/// The result for one promise.
#[derive(Debug, Default, Serialize)]
pub struct Check {
    pub name: &'static str,
    /// How many cases of each kind were examined.
    pub evidence: BTreeMap<&'static str, u64>,
    pub violation_count: u64,
    /// The first few violations.
    pub violations: Vec<String>,
    /// The number of cases that the history cannot decide.
    pub warning_count: u64,
    /// The first few warnings.
    pub warnings: Vec<String>,
}

impl Check {
    pub(crate) fn new(name: &'static str) -> Self {
        Self { name, ..Self::default() }
    }

    pub(crate) fn add_evidence(&mut self, kind: &'static str, count: usize) {
        *self.evidence.entry(kind).or_default() += count as u64;
    }

    pub(crate) fn add_violation(&mut self, message: String) {
        self.violation_count += 1;
        self.violations.extend((self.violations.len() < MAX_EXAMPLE_COUNT).then_some(message));
    }

    pub(crate) fn add_warning(&mut self, message: String) {
        self.warning_count += 1;
        self.warnings.extend((self.warnings.len() < MAX_EXAMPLE_COUNT).then_some(message));
    }

    pub fn has_evidence(&self) -> bool {
        self.evidence.values().any(|&count| count > 0)
    }
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub verdict: Verdict,
    pub line_count: u64,
    pub node_count: usize,
    pub transaction_count: usize,
    pub violation_count: u64,
    pub warning_count: u64,
    pub checks: Vec<Check>,
}

impl Report {
    pub(crate) fn new(history: &History, checks: Vec<Check>, has_evidence: bool) -> Self {
        let violation_count = checks.iter().map(|check| check.violation_count).sum();
        Self {
            verdict: match (violation_count, has_evidence) {
                (0, true) => Verdict::Passed,
                (0, false) => Verdict::Inconclusive,
                _ => Verdict::Failed,
            },
            line_count: history.line_count,
            node_count: history.header.nodes.len(),
            transaction_count: history.transactions.len(),
            violation_count,
            warning_count: checks.iter().map(|check| check.warning_count).sum(),
            checks,
        }
    }

    /// Returns how many cases of `kind` the checks examined.
    pub fn count_evidence(&self, kind: &str) -> u64 {
        self.checks.iter().filter_map(|check| check.evidence.get(kind)).sum()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for check in &self.checks {
            let result = match (check.violation_count, check.warning_count, check.has_evidence()) {
                (1.., _, _) => "FAILED",
                (_, 1.., _) => "WARNING",
                (_, _, true) => "ok",
                (_, _, false) => "no evidence",
            };
            let evidence: Vec<_> = check.evidence.iter().map(|(kind, count)| format!("{kind}={count}")).collect();
            writeln!(formatter, "{result:11} {:18} {}", check.name, evidence.join(" "))?;
            for message in check.violations.iter().chain(&check.warnings) {
                writeln!(formatter, "    {message}")?;
            }
        }
        write!(
            formatter,
            "{:?}: {} violations and {} warnings for {} transactions on {} nodes",
            self.verdict, self.violation_count, self.warning_count, self.transaction_count, self.node_count
        )
    }
}

//! Which weight of a signer table the reports stand for.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use nilvara_types::{PublicKey, Signer, SignerTable};

use super::RetirementReport;

/// Maps each key that has signed a report to the key that gets its weight.
pub struct Reporters(BTreeMap<PublicKey, PublicKey>);

impl Reporters {
    pub fn new<'a>(reports: impl Iterator<Item = &'a RetirementReport>) -> Result<Self> {
        let mut founders = BTreeMap::new();
        for report in reports {
            for key in report.list_keys() {
                let founder = *founders.entry(key).or_insert(report.signer);
                ensure!(
                    founder == report.signer,
                    "the reports of {founder} and {} both claim the weight of {key}; leave one out",
                    report.signer
                );
            }
        }
        Ok(Self(founders))
    }

    pub fn list_founders(&self, table: &SignerTable) -> Vec<Signer> {
        let mut weights = BTreeMap::<PublicKey, u64>::new();
        for signer in &table.signers {
            if let Some(founder) = self.0.get(&signer.key) {
                let weight = weights.entry(*founder).or_default();
                *weight = weight.saturating_add(signer.weight);
            }
        }
        weights.into_iter().map(|(key, weight)| Signer { key, weight }).collect()
    }

    fn sum_weight(&self, table: &SignerTable) -> u128 {
        table
            .signers
            .iter()
            .filter(|signer| self.0.contains_key(&signer.key))
            .map(|signer| u128::from(signer.weight))
            .sum()
    }

    pub fn compute_share(&self, table: &SignerTable) -> f64 {
        self.sum_weight(table) as f64 / table.compute_total_weight() as f64
    }

    /// Returns whether every quorum of `table` includes a reporter.
    pub fn has_third(&self, table: &SignerTable) -> bool {
        self.sum_weight(table) * 3 >= table.compute_total_weight()
    }
}

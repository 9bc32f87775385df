//! The risk figures of a final block.

use nilvara_risk::compute_daily_risk;
use nilvara_types::{BlockRisk, FinalityLevel, Parameters};
use serde::{Deserialize, Serialize, Serializer};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{Object, OneOf, RefOr, Schema, Type},
};

use crate::MIN_RISK;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Risk {
    /// The larger of `vote_risk` and `signer_risk`. At least the network's `risk_bound` while `vote_risk` is null.
    pub risk: f64,
    /// Bounds the probability that the block is on a secret history, even if the signers' keys are stolen. Null until
    /// this node has established it; a request with `max_risk` waits for that.
    #[schema(required)]
    pub vote_risk: Option<f64>,
    /// Bounds the probability that the attacker holds enough signer weight to contradict the block, or to hide it from
    /// restored nodes. That takes over 26.6%, or more if nodes needed more signers and reports.
    pub signer_risk: f64,
    /// The largest share of the signer weight that one key held in the block's epoch.
    pub largest_key_share: f64,
    /// The larger of the union bounds over one day: `vote_risk` once per block, and `signer_risk` once per
    /// epoch.
    pub risk_per_day: f64,
    /// What the node has waited for: `delay_bound`, `vote_bound` or `certificate`.
    #[serde(default)]
    #[schema(value_type = String)]
    pub finality_level: FinalityLevel,
    pub assumptions: Assumptions,
}

/// The conditions under which each bound holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Assumptions {
    pub attacker_share: f64,
    /// Whether operators have confirmed the loss of signers before this block. `attacker_share` is then of the survivors
    /// and later miners, and the history is unique only if that confirmation was true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_after_confirmed_recovery: bool,
    /// Neither bound depends on it. At the level `delay_bound`, nodes whose messages meet it never finalize conflicting
    /// blocks, whatever the keys.
    pub delay_bound_seconds: f64,
    pub vote_risk: String,
    pub signer_risk: String,
}

impl Risk {
    pub fn new(
        bounds: BlockRisk,
        finality_level: FinalityLevel,
        largest_key_share: f64,
        parameters: &Parameters,
    ) -> Self {
        let block_seconds = parameters.block_interval_ms as f64 / 1000.0;
        let daily_signer_risk = compute_daily_risk(bounds.signer_risk, block_seconds * parameters.epoch_length as f64);
        let vote_risk = bounds.vote_risk.unwrap_or(parameters.risk_bound);
        Self {
            risk: vote_risk.max(bounds.signer_risk),
            vote_risk: bounds.vote_risk,
            signer_risk: bounds.signer_risk,
            largest_key_share,
            risk_per_day: compute_daily_risk(vote_risk, block_seconds).max(daily_signer_risk),
            finality_level,
            assumptions: Assumptions {
                attacker_share: parameters.attacker_share,
                is_after_confirmed_recovery: false,
                delay_bound_seconds: parameters.delay_bound_ms as f64 / 1000.0,
                vote_risk: match bounds.vote_risk {
                    Some(_) => "attacker_share of the reference hash rate holds now; this node's key is not stolen",
                    None => "not established: risk assumes that no honest key is stolen; max_risk waits for this bound",
                }
                .into(),
                signer_risk:
                    "attacker_share of the reference hash rate held over the signer window; no honest key is stolen"
                        .into(),
            },
        }
    }

    /// Returns whether both bounds are at most `max_risk`. A bound that is not established counts as 1.
    pub fn is_within(&self, max_risk: f64) -> bool {
        self.vote_risk.unwrap_or(1.0).max(self.signer_risk) <= max_risk
    }
}

pub fn parse_max_risk(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|risk| (MIN_RISK..=1.0).contains(risk)).ok_or(format!("expected {MIN_RISK:e} to 1"))
}

/// Serializes a flattened `None` as `"risk": null`, so that the field is always present.
pub fn serialize_optional_risk<S: Serializer>(risk: &Option<Risk>, serializer: S) -> Result<S::Ok, S::Error> {
    match risk {
        Some(risk) => risk.serialize(serializer),
        None => serializer.collect_map([("risk", None::<f64>)]),
    }
}

/// The schema of what [`serialize_optional_risk`] writes.
pub(crate) struct OptionalRisk;

impl PartialSchema for OptionalRisk {
    fn schema() -> RefOr<Schema> {
        let absent_risk = Object::builder().property("risk", Object::with_type(Type::Null)).required("risk");
        OneOf::builder().item(Risk::schema()).item(absent_risk).into()
    }
}

impl ToSchema for OptionalRisk {}

//! Refuses a genesis that is malformed or cannot meet its own risk bound.

use std::{collections::HashSet, fmt::Debug, ops::RangeInclusive};

use nilvara_types::{AssetId, Currency, GENESIS_VERSION, Genesis, MAX_DECIMALS, MAX_SIGNERS, Parameters, Signer};

use crate::{
    MAX_CONFIRMATION_TIME, MIN_VOTE_RISK, MarginRule, SignerSample, compute_signer_risk, estimate_confirmation_time,
};

const MAX_VOTES_PER_BLOCK: u32 = 8_192;
const MAX_DURATION_MS: u64 = 3_600_000;
const MAX_CURRENCY_CODE_BYTES: usize = 12;
const MAX_NAME_BYTES: usize = 128;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum GenesisError {
    #[error("{field} is {value}, expected {expected}")]
    InvalidField { field: String, value: String, expected: String },
    #[error("{kind} {value} is listed twice")]
    Duplicate { kind: &'static str, value: String },
    #[error(
        "margin_theta {theta} gives no vote bound at attacker_share {attacker_share}; `nilvara risk --rule margin` \
         prints valid values"
    )]
    MarginTheta { theta: f64, attacker_share: f64 },
    #[error(
        "start_theta {start_theta} gives no vote bound at margin_theta {margin_theta} and attacker_share \
         {attacker_share}; `nilvara risk --rule margin` prints valid values"
    )]
    StartTheta { start_theta: f64, margin_theta: f64, attacker_share: f64 },
    #[error(
        "a block would need over {} hours to meet risk_bound {risk_bound:e}; raise the vote rate, or use the thetas \
         that `nilvara risk --rule margin` prints",
        MAX_CONFIRMATION_TIME.as_secs() / 3600
    )]
    ConfirmationTime { risk_bound: f64 },
    #[error(
        "a signer window of {vote_count} votes has a signer_risk of {signer_risk:.1e} at attacker_share \
         {attacker_share}, above risk_bound {risk_bound:e}; raise epoch_length, window_epochs or votes_per_block, or \
         lower attacker_share"
    )]
    SignerWindow { vote_count: u128, signer_risk: f64, attacker_share: f64, risk_bound: f64 },
}

fn check_field(is_valid: bool, field: &str, value: impl Debug, expected: &str) -> Result<(), GenesisError> {
    if is_valid {
        return Ok(());
    }
    Err(GenesisError::InvalidField { field: field.into(), value: format!("{value:?}"), expected: expected.into() })
}

fn check_range<T: PartialOrd + Debug>(field: &str, value: T, range: RangeInclusive<T>) -> Result<(), GenesisError> {
    check_field(range.contains(&value), field, value, &format!("{:?} to {:?}", range.start(), range.end()))
}

/// Checks each parameter by itself, apart from the thetas.
pub fn check_parameter_ranges(parameters: &Parameters) -> Result<(), GenesisError> {
    check_range("votes_per_block", parameters.votes_per_block, 1..=MAX_VOTES_PER_BLOCK)?;
    for (field, value, range) in [
        ("block_interval_ms", parameters.block_interval_ms, 1..=MAX_DURATION_MS),
        ("delay_bound_ms", parameters.delay_bound_ms, 1..=MAX_DURATION_MS),
        ("initial_vote_work", parameters.initial_vote_work, 1..=1 << 40),
        ("leader_timeout_ms", parameters.leader_timeout_ms, 1..=MAX_DURATION_MS),
        ("holdout_ms", parameters.holdout_ms, 0..=MAX_DURATION_MS),
        ("late_vote_heights", parameters.late_vote_heights, 1..=1_024),
        ("stall_heights", parameters.stall_heights, 1..=100_000),
        ("stall_timeout_ms", parameters.stall_timeout_ms, 1..=MAX_DURATION_MS),
        ("epoch_length", parameters.epoch_length, 1..=1 << 32),
        ("window_epochs", parameters.window_epochs, 1..=1_024),
        ("snapshot_interval", parameters.snapshot_interval, 1..=1 << 32),
        ("max_payload_bytes", parameters.max_payload_bytes, 1 << 10..=1 << 30),
    ] {
        check_range(field, value, range)?;
    }
    let share = parameters.attacker_share;
    let expected = "above 0 and below 1/3, the share of the signer weight that can certify conflicting blocks";
    check_field(share > 0.0 && share < 1.0 / 3.0, "attacker_share", share, expected)?;
    check_range("risk_bound", parameters.risk_bound, MIN_VOTE_RISK..=0.5)
}

/// Checks that the vote margin reaches `risk_bound`, for `parameters` that passed [`check_parameter_ranges`].
pub fn check_vote_margin(parameters: &Parameters) -> Result<(), GenesisError> {
    MarginRule::new(parameters)?;
    if estimate_confirmation_time(parameters) >= MAX_CONFIRMATION_TIME {
        return Err(GenesisError::ConfirmationTime { risk_bound: parameters.risk_bound });
    }
    Ok(())
}

/// Checks that `parameters` are well formed, and that both the vote margin and the signer window meet `risk_bound`.
pub fn check_parameters(parameters: &Parameters) -> Result<(), GenesisError> {
    check_parameter_ranges(parameters)?;
    check_vote_margin(parameters)?;
    let min_heights = estimate_confirmation_time(parameters).as_millis() as u64 / parameters.block_interval_ms + 2;
    let expected = format!("at least {min_heights}, or blocks are stalled while their ancestors await confirmation");
    check_field(parameters.stall_heights >= min_heights, "stall_heights", parameters.stall_heights, &expected)?;
    let Parameters { attacker_share, risk_bound, .. } = *parameters;
    let sample = SignerSample::from_full_window(parameters);
    let signer_risk = compute_signer_risk(parameters, &sample);
    if signer_risk > risk_bound {
        let vote_count = sample.weighted_work;
        return Err(GenesisError::SignerWindow { vote_count, signer_risk, attacker_share, risk_bound });
    }
    Ok(())
}

fn check_currencies(currencies: &[Currency]) -> Result<(), GenesisError> {
    check_range("the number of currencies", currencies.len(), 1..=AssetId::MAX.into())?;
    let mut codes = HashSet::new();
    for Currency { code, decimals } in currencies {
        let is_valid = code.len() <= MAX_CURRENCY_CODE_BYTES
            && code.starts_with(|character: char| character.is_ascii_alphabetic())
            && code.bytes().all(|byte| byte.is_ascii_alphanumeric());
        let expected = format!("1 to {MAX_CURRENCY_CODE_BYTES} ASCII letters or digits, starting with a letter");
        check_field(is_valid, "a currency code", code, &expected)?;
        check_range(&format!("decimals of currency {code}"), *decimals, 0..=MAX_DECIMALS)?;
        if !codes.insert(code.to_ascii_uppercase()) {
            return Err(GenesisError::Duplicate { kind: "currency", value: code.clone() });
        }
    }
    Ok(())
}

fn check_founders(founders: &[Signer]) -> Result<(), GenesisError> {
    check_range("the number of founders", founders.len(), 1..=MAX_SIGNERS)?;
    let mut keys = HashSet::new();
    for Signer { key, weight } in founders {
        check_field(*weight > 0, &format!("weight of founder {key}"), weight, "at least 1")?;
        if !keys.insert(key) {
            return Err(GenesisError::Duplicate { kind: "founder", value: key.to_string() });
        }
    }
    Ok(())
}

pub fn check_genesis(genesis: &Genesis) -> Result<(), GenesisError> {
    check_field(genesis.version == GENESIS_VERSION, "version", genesis.version, &GENESIS_VERSION.to_string())?;
    check_range("the length of name in bytes", genesis.name.len(), 1..=MAX_NAME_BYTES)?;
    check_field(!genesis.name.contains(char::is_control), "name", &genesis.name, "no control characters")?;
    check_parameters(&genesis.parameters)?;
    check_currencies(&genesis.currencies)?;
    check_founders(&genesis.founders)
}

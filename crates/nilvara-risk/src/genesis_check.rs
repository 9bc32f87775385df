//! Refuses a genesis that is malformed or cannot meet its own risk bound.

use std::{collections::HashSet, fmt::Debug, ops::RangeInclusive};

use nilvara_types::{AssetId, Currency, Genesis, MAX_DECIMALS, MAX_SIGNERS, MAX_VOTES_PER_BLOCK, Parameters, Signer};

use crate::{MAX_WAITING_SHARE, MIN_VOTE_RISK, NetworkConditions, SignerSample, VoteBound, estimate_latency};

/// One proposal changes `k` and the vote rate by at most this factor, which rule C6 follows within a few heights.
const MAX_CHANGE_FACTOR: u32 = 4;
/// A block becomes final only within 128 heights of the committed one, and must first reach the age of a delay bound.
const MAX_DELAY_HEIGHTS: u64 = 96;
const MAX_DURATION_MS: u64 = 3_600_000;
const MAX_CURRENCY_CODE_BYTES: usize = 12;
const MAX_NAME_BYTES: usize = 128;
const MAX_FINALITY_HOURS: f64 = 24.0;
/// The chain state has eight bytes for each vote that a later block could repeat.
const MAX_RECENT_VOTES: u64 = 1 << 19;
/// The chain state divides a fixed number of keys among the epochs of the window.
pub const MAX_WINDOW_EPOCHS: u64 = 48;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum GenesisError {
    #[error("{field} is {value}, expected {expected}")]
    InvalidField { field: String, value: String, expected: String },
    #[error("{kind} {value} is listed twice")]
    Duplicate { kind: &'static str, value: String },
    #[error(
        "vote_theta {theta} gives no vote bound while an attacker with attacker_share {attacker_share} is silent; \
         `nilvara risk --rule margin` prints a valid value"
    )]
    VoteTheta { theta: f64, attacker_share: f64 },
    #[error(
        "a block would need over {MAX_FINALITY_HOURS} hours to meet risk_bound {risk_bound:e}; raise the vote rate, or \
         use the vote_theta that `nilvara risk --rule margin` prints"
    )]
    FinalityTime { risk_bound: f64 },
    #[error(
        "a signer window of {vote_count} votes has a signer_risk of {signer_risk:.1e} at attacker_share \
         {attacker_share}, above risk_bound {risk_bound:e}; raise epoch_length, window_epochs or votes_per_block, or \
         lower attacker_share"
    )]
    SignerWindow { vote_count: u64, signer_risk: f64, attacker_share: f64, risk_bound: f64 },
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

/// Checks each parameter by itself, apart from `vote_theta`.
pub fn check_parameter_ranges(parameters: &Parameters) -> Result<(), GenesisError> {
    check_range("votes_per_block", parameters.votes_per_block, 1..=MAX_VOTES_PER_BLOCK)?;
    for (field, value, range) in [
        ("block_interval_ms", parameters.block_interval_ms, 1..=MAX_DURATION_MS),
        ("delay_bound_ms", parameters.delay_bound_ms, 1..=MAX_DURATION_MS),
        ("initial_vote_work", parameters.initial_vote_work, 1..=1 << 40),
        (
            "late_vote_heights",
            parameters.late_vote_heights,
            1..=MAX_RECENT_VOTES / parameters.get_vote_limit().max(512) as u64,
        ),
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

/// Checks that the vote bound reaches `risk_bound`, for `parameters` that passed [`check_parameter_ranges`].
pub fn check_vote_bound(parameters: &Parameters) -> Result<(), GenesisError> {
    let Parameters { attacker_share, risk_bound, vote_theta: theta, .. } = *parameters;
    if !(theta > 0.0 && VoteBound::new(parameters).get_min_rate_share() < 1.0 - attacker_share) {
        return Err(GenesisError::VoteTheta { theta, attacker_share });
    }
    let estimate = estimate_latency(parameters, NetworkConditions::from_parameters(parameters));
    if estimate.longest_finality_seconds > MAX_FINALITY_HOURS * 3600.0 {
        return Err(GenesisError::FinalityTime { risk_bound });
    }
    Ok(())
}

/// Checks that `parameters` are well formed, and that both the vote bound and the signer window meet `risk_bound`.
pub fn check_parameters(parameters: &Parameters) -> Result<(), GenesisError> {
    check_range("window_epochs", parameters.window_epochs, 1..=MAX_WINDOW_EPOCHS)?;
    check_parameter_ranges(parameters)?;
    check_vote_bound(parameters)?;
    let Parameters { attacker_share, risk_bound, .. } = *parameters;
    let sample = SignerSample::from_full_window(parameters);
    let signer_risk = sample.compute_risk(parameters).to_probability();
    if signer_risk > risk_bound {
        let vote_count = sample.vote_counts.iter().sum();
        return Err(GenesisError::SignerWindow { vote_count, signer_risk, attacker_share, risk_bound });
    }
    Ok(())
}

/// Checks the limits on `k` and `T` that block validity enforces, in integers. `proposed` differs from `genesis` only in those.
pub fn check_proposed_ranges(genesis: &Parameters, proposed: &Parameters) -> Result<(), GenesisError> {
    check_range("votes_per_block", proposed.votes_per_block, 1..=MAX_VOTES_PER_BLOCK)?;
    check_range("block_interval_ms", proposed.block_interval_ms, genesis.get_block_interval_range())?;
    let max_vote_limit = (MAX_RECENT_VOTES / proposed.late_vote_heights) as usize;
    check_range("the votes per height", proposed.get_vote_limit(), 0..=max_vote_limit)
}

/// Checks whether a signer may approve `proposed` while `current` is in force. It applies the risk check of a genesis.
pub fn check_proposed_parameters(
    genesis: &Parameters,
    current: &Parameters,
    proposed: &Parameters,
) -> Result<(), GenesisError> {
    check_proposed_ranges(genesis, proposed)?;
    let (count, rate, factor) = (current.votes_per_block, current.get_vote_rate(), f64::from(MAX_CHANGE_FACTOR));
    let count_range = count.div_ceil(MAX_CHANGE_FACTOR)..=count * MAX_CHANGE_FACTOR;
    check_range("votes_per_block", proposed.votes_per_block, count_range)?;
    check_range("the number of votes per second", proposed.get_vote_rate(), rate / factor..=rate * factor)?;
    check_parameters(proposed)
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

/// Also checks that the largest node that waits for `vote_risk`, whose own votes do not count, reaches it beside a silent
/// attacker. Existing networks may fail this, and must still start.
pub fn check_new_genesis(genesis: &Genesis) -> Result<(), GenesisError> {
    check_genesis(genesis)?;
    let Parameters { block_interval_ms, delay_bound_ms, .. } = genesis.parameters;
    let max_delay_ms = MAX_DELAY_HEIGHTS * block_interval_ms;
    let expected = format!("at most {MAX_DELAY_HEIGHTS} times block_interval_ms, which is {max_delay_ms}");
    check_field(delay_bound_ms <= max_delay_ms, "delay_bound_ms", delay_bound_ms, &expected)?;
    let Parameters { attacker_share, vote_theta: theta, .. } = genesis.parameters;
    if VoteBound::new(&genesis.parameters).get_min_rate_share() >= 1.0 - attacker_share - MAX_WAITING_SHARE {
        return Err(GenesisError::VoteTheta { theta, attacker_share });
    }
    Ok(())
}

pub fn check_genesis(genesis: &Genesis) -> Result<(), GenesisError> {
    check_range("the length of name in bytes", genesis.name.len(), 1..=MAX_NAME_BYTES)?;
    check_field(!genesis.name.contains(char::is_control), "name", &genesis.name, "no control characters")?;
    // A network of version 1 must continue. If its window is too short for `risk_bound`, it keeps its signer table.
    let check = if genesis.version1_parameters.is_some() { check_parameter_ranges } else { check_parameters };
    check(&genesis.parameters)?;
    check_currencies(&genesis.currencies)?;
    check_founders(&genesis.founders)
}

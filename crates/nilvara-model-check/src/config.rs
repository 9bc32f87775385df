//! The size of a model, and the rules that it can weaken.

pub(crate) const MAX_HONEST_COUNT: usize = 5;
/// With the rival, two phases, the waiver and the approval, the statements fit in 32 bits.
const MAX_POSITION_COUNT: u64 = 14;

#[derive(Clone, Debug, clap::Parser)]
pub struct ModelConfig {
    /// All signers have the same weight, in every epoch.
    #[arg(long, default_value_t = 3)]
    pub honest_count: u8,
    #[arg(long, default_value_t = 1)]
    pub faulty_count: u8,
    /// The number of heights that each epoch can prepare, such as `3,4` for two epochs.
    #[arg(long, value_delimiter = ',', default_value = "4")]
    pub height_counts: Vec<u8>,
    /// The number of heights up to an epoch's closing boundary. Further ones extend it (rule E2).
    #[arg(long, default_value_t = 100)]
    pub epoch_length: u8,
    #[arg(long, value_enum, default_value_t = Restarts::AnyDisk)]
    pub restarts: Restarts,
    /// Lets signers stop for a recovery, and approve a base below the contested height (rules G1 and G3).
    #[arg(long)]
    pub recovery: bool,
    #[arg(long, value_enum)]
    pub weakening: Option<Weakening>,
    /// The limit for one search.
    #[arg(long, default_value_t = 5_000_000)]
    pub max_state_count: u32,
}

/// The restarts that each honest signer may have, any number of times.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Restarts {
    None,
    IntactDisk,
    /// Also with an empty disk, or a copy of any earlier state.
    AnyDisk,
}

/// A deviation from one rule, which must yield a conflict.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Weakening {
    /// S1: prepares at the height of its own commit.
    PrepareAfterCommit,
    /// S1: a prepare may lower `prepared_height`.
    DescendingPrepare,
    /// S2: commits although it has prepared a rival.
    CommitAfterRival,
    /// S3, R: an old or empty disk is trusted, as after a missing fsync.
    UndetectedRollback,
    /// R1: reports one height too few.
    LowReport,
    /// R2: counts the reports of untrusted disks.
    UntrustedReports,
    /// R2: resumes on one report fewer.
    FewerReports,
    /// R2: prepares at `H`.
    PrepareAtResumeHeight,
    /// R2: commits at `H + 2`.
    CommitAtLimit,
    /// R2, E1: resumes in an epoch before that of its stored state.
    ResumeInEarlierEpoch,
    /// R3: prepares at `H + 1` without waivers.
    MissingLock,
    /// R3: one waiver fewer suffices.
    FewerWaivers,
    /// R3: an untrusted disk waives.
    UntrustedWaiver,
    /// R3: a waiver does not raise the stored `commit_limit`.
    VolatileWaiver,
    /// R3: waives a height that it has committed.
    WaiverAfterCommit,
    /// R3, G3: a prepare above the locked height does not record that height as committed.
    UnrecordedLock,
    /// R4: the disk becomes trusted with any prepare.
    EarlyTrust,
    /// R4: the disk can become trusted although `H` is at or above the boundary.
    TrustAtBoundary,
    /// R4, E3: an untrusted signer starts the next epoch without the limits of rule R2.
    FreshEpochState,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ConfigError {
    #[error("honest_count must be from 1 to {MAX_HONEST_COUNT}, and at least faulty_count")]
    SignerCount,
    #[error("height_counts must be positive, and sum to at most {MAX_POSITION_COUNT}")]
    HeightCount,
    #[error("epoch_length must be positive, and below the height count of every epoch but the last")]
    EpochLength,
}

impl ModelConfig {
    pub(crate) fn check_ranges(&self) -> Result<(), ConfigError> {
        if !(1..=MAX_HONEST_COUNT).contains(&self.honest_count.into()) || self.honest_count < self.faulty_count {
            return Err(ConfigError::SignerCount);
        }
        let position_count = self.height_counts.iter().map(|&count| u64::from(count)).sum();
        if !(1..=MAX_POSITION_COUNT).contains(&position_count) || self.height_counts.contains(&0) {
            return Err(ConfigError::HeightCount);
        }
        if self.epoch_length == 0 || self.height_counts.iter().rev().skip(1).any(|&count| count <= self.epoch_length) {
            return Err(ConfigError::EpochLength);
        }
        Ok(())
    }
}

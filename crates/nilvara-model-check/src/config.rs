//! The size of a model, and the rule that it weakens.

#[derive(Clone, Debug, clap::Parser)]
#[command(about = "Checks the certificate safety rules exhaustively")]
pub struct ModelConfig {
    /// The children of each block, by height from genesis. `3,1,1` is three branches of three heights.
    #[arg(long, value_delimiter = ',', required = true)]
    pub fan_out: Vec<usize>,
    /// Heights per epoch. Without it the tree lies in one epoch.
    #[arg(long)]
    pub epoch_length: Option<std::num::NonZeroU64>,
    /// Replaces one honest signer at the first epoch boundary.
    #[arg(long)]
    pub changes_table: bool,
    /// How many of the honest signers restart.
    #[arg(long, default_value_t = 0)]
    pub restarting_signer_count: usize,
    /// How often each restarting signer restarts.
    #[arg(long, default_value_t = 1)]
    pub restart_count: u8,
    #[arg(long)]
    pub weakening: Option<Weakening>,
    /// The search gives up beyond this many states. A state takes about 50 bytes.
    #[arg(long, default_value_t = 100_000_000)]
    pub max_state_count: u32,
}

/// A rule to disable. The model does that from outside `SafetyRules`, by falsifying its inputs, so the node contains no
/// such switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    /// Prepares two blocks at one height.
    RepeatHeight,
    /// Prepares regardless of its commits.
    IgnoreLock,
    /// Accepts a justification one height below its highest commit.
    LowerLock,
    /// Commits without a prepare certificate.
    CommitUncertified,
    /// Commits regardless of its higher prepares.
    IgnoreHigherPrepares,
    /// Compares a commit with its highest prepare only.
    IgnoreForkHeight,
    /// Lets an epoch's certificates finalize blocks beyond its end.
    FinalizePastBoundary,
    /// Returns to an earlier epoch with a fresh state.
    ReenterEpoch,
    /// Takes any final block as the restart anchor.
    AcceptOldAnchor,
    /// Signs while its final block is below its anchor.
    IgnoreAnchorHeight,
    /// Resumes by timeout from an empty disk.
    TimeoutOnEmptyDisk,
    /// Resumes by timeout from an old disk. The node cannot prevent this, so such a signer counts as faulty.
    TimeoutOnOldDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the model is too large: the block count times the epoch count must be at most 64")]
pub struct ConfigError;

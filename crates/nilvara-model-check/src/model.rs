//! The blocks and statements of one search.
//!
//! One position has two blocks. Merging the rivals of any other position into one block only allows more signatures,
//! so one search per position covers every block tree.

use nilvara_consensus::signing::{Position, Term};
use nilvara_types::{Hash, Phase};

use crate::{ModelConfig, Weakening};

/// Above the limits that resuming at height 0 sets, so that a weakening can resume without limits.
const FIRST_START_HEIGHT: u64 = 10;

/// A bit for each block and phase: a set of signatures, or of certificates.
pub type Statements = u32;

/// The promise never to commit at the contested position. At all others, waivers are assumed and bind nobody.
pub const WAIVER: Statements = 1 << 31;
/// A binding approval of a recovery whose base lies below the contested position.
pub const LOW_APPROVAL: Statements = 1 << 30;

pub fn list_statements(statements: Statements) -> impl Iterator<Item = Statements> {
    let remainders = std::iter::successors(Some(statements), |rest| Some(rest & rest.wrapping_sub(1)));
    remainders.take_while(|&rest| rest != 0).map(|rest| 1 << rest.trailing_zeros())
}

#[derive(Clone, Copy)]
pub struct Block {
    index: u8,
    pub epoch: u64,
    pub height: u64,
}

impl Block {
    pub fn to_hash(self) -> Hash {
        Hash([self.index; 32])
    }

    pub fn to_statement(self, phase: Phase) -> Statements {
        1 << (2 * self.index + u8::from(phase == Phase::Commit))
    }
}

pub struct Model<'a> {
    pub config: &'a ModelConfig,
    blocks: Vec<Block>,
    rivals: [Block; 2],
}

impl<'a> Model<'a> {
    /// Returns a model for each position, from the highest down.
    pub fn list_models(config: &'a ModelConfig) -> Vec<Self> {
        let positions = (0..).zip(&config.height_counts).flat_map(|(epoch, &count)| {
            (1..=u64::from(count)).map(move |offset| (epoch, compute_start_height(config, epoch) + offset))
        });
        let chain: Vec<_> =
            (0..).zip(positions).map(|(index, (epoch, height))| Block { index, epoch, height }).collect();
        let create_model = |&block: &Block| {
            let rival = Block { index: chain.len() as u8, ..block };
            Self { config, blocks: [&chain[..], &[rival]].concat(), rivals: [block, rival] }
        };
        chain.iter().rev().map(create_model).collect()
    }

    pub fn is_weakened(&self, weakening: Weakening) -> bool {
        self.config.weakening == Some(weakening)
    }

    pub fn get_start_height(&self, epoch: u64) -> u64 {
        compute_start_height(self.config, epoch)
    }

    pub fn list_blocks(&self, epoch: u64) -> impl Iterator<Item = Block> {
        self.blocks.iter().copied().filter(move |block| block.epoch == epoch)
    }

    pub fn list_certified(&self, certificates: Statements, epoch: u64, phase: Phase) -> impl Iterator<Item = Block> {
        self.list_blocks(epoch).filter(move |block| certificates & block.to_statement(phase) != 0)
    }

    /// Returns whether a commit certificate on `block` starts another epoch (rule E2).
    pub fn closes_epoch(&self, block: Block) -> bool {
        block.epoch + 1 < self.config.height_counts.len() as u64
            && block.height >= self.get_start_height(block.epoch + 1)
    }

    /// Returns no statement for a commit whose certificate neither conflicts nor closes an epoch. Those that only close an
    /// epoch share one statement, which allows more certificates.
    pub fn get_observed_commit(&self, block: Block) -> Statements {
        let is_rival = |block: &Block| self.rivals.iter().any(|rival| rival.index == block.index);
        let observed = match is_rival(&block) {
            true => Some(block),
            false if !self.closes_epoch(block) => None,
            false => self.list_blocks(block.epoch).find(|other| self.closes_epoch(*other) && !is_rival(other)),
        };
        observed.map_or(0, |block| block.to_statement(Phase::Commit))
    }

    pub fn get_contested_position(&self) -> Position {
        (Term(self.rivals[0].epoch), self.rivals[0].height)
    }

    pub fn has_committed_rival(&self, certificates: Statements) -> bool {
        certificates & self.rivals[1].to_statement(Phase::Commit) != 0
    }

    pub fn has_conflict(&self, certificates: Statements) -> bool {
        [[0, 1], [1, 0]].into_iter().any(|[committed, prepared]| {
            certificates & self.rivals[committed].to_statement(Phase::Commit) != 0
                && certificates & (self.rivals[prepared].to_statement(Phase::Prepare) | LOW_APPROVAL) != 0
        })
    }

    pub fn describe_statements(&self, statements: Statements) -> String {
        let describe_statement = |statement: Statements| {
            match statement {
                WAIVER => return "waives its commit".to_owned(),
                LOW_APPROVAL => return "approves a lower base".to_owned(),
                _ => {}
            }
            let bit_index = statement.trailing_zeros() as usize;
            let Block { index, epoch, height } = self.blocks[bit_index / 2];
            let name = if index == self.rivals[1].index { "rival" } else { "block" };
            format!("{} the {name} of epoch {epoch}, height {height}", ["prepares", "commits"][bit_index % 2])
        };
        Vec::from_iter(list_statements(statements).map(describe_statement)).join(" and ")
    }
}

fn compute_start_height(config: &ModelConfig, epoch: u64) -> u64 {
    FIRST_START_HEIGHT + epoch * u64::from(config.epoch_length)
}

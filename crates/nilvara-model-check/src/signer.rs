//! One honest signer: the node's `SafetyRules`, its disk, and the record of what it has really signed.

use nilvara_consensus::finality::{BlockId, SafetyRules, SafetyView, SigningState};
use nilvara_types::{Phase, Statement};

use crate::{
    Weakening,
    block_tree::{BitSet, BlockTree, StatementSet, list_bits},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Current,
    Backup,
    Empty,
}

/// One step of one signer. Every byte of a block's hash is the block's index, in breadth-first order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Sign(Statement),
    TakeBackup,
    Restart(Disk),
    ReceiveOwnSignature(Statement),
    ResumeAtAnchor(BlockId),
    ResumeByTimeout,
}

/// The epochs in which a signer has weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Membership {
    EveryEpoch,
    FirstEpoch,
    LaterEpochs,
    NoEpoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Signer {
    pub signed: StatementSet,
    membership: Membership,
    rules: SafetyRules,
    stored_state: Option<SigningState>,
    /// Whether `stored_state` comes from a backup and lacks later signatures.
    is_disk_old: bool,
    backup: SigningState,
    remaining_restart_count: u8,
    /// The blocks that cannot be an anchor, because this signer's earlier signatures prove them older than its start.
    old_blocks: BitSet,
}

/// What a signer's step depends on besides its own state.
#[derive(Clone, Copy)]
pub struct Environment<'a> {
    pub tree: &'a BlockTree,
    pub certificates: StatementSet,
    pub weakening: Option<Weakening>,
}

/// Knowing fewer certificates or blocks only makes the rules stricter, so the view knows them all.
struct ModelView<'a> {
    tree: &'a BlockTree,
    final_block: BlockId,
    certified_slots: BitSet,
}

impl SafetyView for ModelView<'_> {
    fn get_epoch(&self) -> u64 {
        self.tree.get_epoch(self.final_block)
    }

    fn get_final_block(&self) -> BlockId {
        self.final_block
    }

    fn is_descendant(&self, block: BlockId, ancestor: BlockId) -> bool {
        self.tree.is_descendant(block, ancestor)
    }

    fn list_certified_blocks(&self) -> impl Iterator<Item = BlockId> {
        list_bits(self.certified_slots)
            .map(|slot| self.tree.build_statement(slot, Phase::Prepare))
            .filter(|statement| statement.epoch == self.get_epoch())
            .map(|statement| BlockId::from(&statement))
    }
}

impl Signer {
    /// Returns a running signer that has signed nothing.
    pub fn new(membership: Membership, restart_count: u8) -> Self {
        let stored_state = Some(SigningState::default());
        Self {
            signed: StatementSet::default(),
            membership,
            rules: build_resumed_rules(SigningState::default()),
            stored_state,
            is_disk_old: false,
            backup: SigningState::default(),
            remaining_restart_count: restart_count,
            old_blocks: 0,
        }
    }

    pub fn list_steps(&self, environment: Environment) -> Vec<(Action, Self)> {
        let mut steps = match self.rules.is_resumed() {
            true => self.list_signing_steps(environment),
            false => self.list_recovery_steps(environment),
        };
        if self.remaining_restart_count > 0 {
            steps.extend(self.stored_state.map(|backup| (Action::TakeBackup, Self { backup, ..*self })));
            let disks = [Disk::Current, Disk::Backup, Disk::Empty];
            steps.extend(disks.map(|disk| (Action::Restart(disk), self.restart_from_disk(disk, environment))));
        }
        steps.retain(|(_, next)| next != self);
        steps
    }

    fn has_weight(&self, epoch: u64) -> bool {
        match self.membership {
            Membership::EveryEpoch => true,
            Membership::FirstEpoch => epoch == 0,
            Membership::LaterEpochs => epoch > 0,
            Membership::NoEpoch => false,
        }
    }

    fn list_signing_steps(&self, Environment { tree, certificates, weakening }: Environment) -> Vec<(Action, Self)> {
        let mut steps = Vec::new();
        let final_blocks = list_bits(tree.collect_final_blocks(certificates)).map(|index| tree.get_block_id(index));
        for final_block in final_blocks.filter(|&block| self.has_weight(tree.get_epoch(block))) {
            let first_slot = tree.get_epoch(final_block) as usize * tree.count_blocks();
            let slots = first_slot..(first_slot + tree.count_blocks()).min(BitSet::BITS as usize);
            for (slot, phase) in slots.flat_map(|slot| [(slot, Phase::Prepare), (slot, Phase::Commit)]) {
                let is_forged = phase == Phase::Commit && weakening == Some(Weakening::CommitUncertified);
                let certified_slots = certificates.prepares | certificates.commits | BitSet::from(is_forged) << slot;
                let view = ModelView { tree, final_block, certified_slots };
                let statement = tree.build_statement(slot, phase);
                let Some(rules) = authorize_statement(self.rules, &statement, &view, weakening) else { continue };
                let mut next = Self { rules, stored_state: Some(rules.get_state()), is_disk_old: false, ..*self };
                match phase {
                    Phase::Prepare => next.signed.prepares |= 1 << slot,
                    Phase::Commit => next.signed.commits |= 1 << slot,
                }
                steps.push((Action::Sign(statement), next));
            }
        }
        steps
    }

    fn restart_from_disk(&self, disk: Disk, Environment { tree, weakening, .. }: Environment) -> Self {
        let (stored_state, is_disk_old) = match disk {
            Disk::Current => (self.stored_state, self.is_disk_old),
            Disk::Backup => (Some(self.backup), self.is_disk_old || self.stored_state != Some(self.backup)),
            Disk::Empty => ((weakening == Some(Weakening::TimeoutOnEmptyDisk)).then(SigningState::default), false),
        };
        let signed_slots = self.signed.prepares | self.signed.commits;
        Self {
            rules: SafetyRules::new(stored_state),
            stored_state,
            is_disk_old,
            // Forgetting a backup that no restart can use merges equivalent states.
            backup: if self.remaining_restart_count > 1 { self.backup } else { SigningState::default() },
            remaining_restart_count: self.remaining_restart_count - 1,
            old_blocks: tree.collect_ancestors(if weakening == Some(Weakening::AcceptOldAnchor) {
                0
            } else {
                signed_slots
            }),
            ..*self
        }
    }

    fn list_recovery_steps(&self, Environment { tree, certificates, weakening }: Environment) -> Vec<(Action, Self)> {
        let mut steps = Vec::new();
        let mut add_step = |action, update_rules: &dyn Fn(&mut SafetyRules)| {
            let mut rules = self.rules;
            update_rules(&mut rules);
            steps.push((
                action,
                Self { rules, old_blocks: if rules.is_resumed() { 0 } else { self.old_blocks }, ..*self },
            ));
        };
        for index in list_bits(tree.collect_final_blocks(certificates) & !self.old_blocks) {
            let anchor = tree.get_block_id(index);
            add_step(Action::ResumeAtAnchor(anchor), &|rules| rules.resume_at_anchor(anchor.height));
        }
        for (slots, phase) in [(self.signed.prepares, Phase::Prepare), (self.signed.commits, Phase::Commit)] {
            for statement in list_bits(slots).map(|slot| tree.build_statement(slot, phase)) {
                add_step(Action::ReceiveOwnSignature(statement), &|rules| rules.observe_own_signature(&statement));
            }
        }
        if !self.is_disk_old || weakening == Some(Weakening::TimeoutOnOldDisk) {
            add_step(Action::ResumeByTimeout, &SafetyRules::resume_from_stored_state);
        }
        steps
    }
}

fn build_resumed_rules(state: SigningState) -> SafetyRules {
    let mut rules = SafetyRules::new(Some(state));
    rules.resume_from_stored_state();
    rules
}

/// Returns the rules after `statement`, or `None` if they refuse it. A weakening hides part of the state from this one
/// decision.
fn authorize_statement(
    mut rules: SafetyRules,
    statement: &Statement,
    view: &ModelView,
    weakening: Option<Weakening>,
) -> Option<SafetyRules> {
    if rules.authorize_statement(statement, view).is_ok() {
        return Some(rules);
    }
    let state = rules.get_state();
    let falsified_state = match (weakening?, statement.phase) {
        (Weakening::RepeatHeight, Phase::Prepare) if statement.height == state.prepared.height => {
            SigningState { prepared: BlockId { height: statement.height.checked_sub(1)?, ..state.prepared }, ..state }
        }
        (Weakening::IgnoreLock, Phase::Prepare) => SigningState { commit_height: 0, ..state },
        (Weakening::LowerLock, Phase::Prepare) => {
            SigningState { commit_height: state.commit_height.checked_sub(1)?, ..state }
        }
        (Weakening::IgnoreHigherPrepares, Phase::Commit) => {
            SigningState { prepared: BlockId::default(), fork_height: 0, ..state }
        }
        (Weakening::IgnoreForkHeight, Phase::Commit) => SigningState { fork_height: 0, ..state },
        (Weakening::ReenterEpoch, _) if statement.epoch < state.epoch => SigningState::default(),
        (Weakening::IgnoreAnchorHeight, _) => SigningState { anchor_height: 0, ..state },
        _ => return None,
    };
    let mut falsified_rules = build_resumed_rules(falsified_state);
    falsified_rules.authorize_statement(statement, view).ok()?;
    rules.observe_own_signature(statement);
    Some(if statement.epoch < state.epoch { falsified_rules } else { rules })
}

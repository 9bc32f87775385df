//! A node never retracts what it reported final, while it runs or after a restart.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};

use crate::CheckOptions;
use crate::checks::catch_up::{CATCH_UP_TIMEOUT, CatchUpTimeline};
use crate::checks::chain::Chain;
use crate::history::{Answer, HeightRead, History, State};
use crate::report::Check;

/// Per node, the times at which its highest reported final height increased, with that height.
pub struct FinalHeights(HashMap<usize, Vec<(u64, u64)>>);

impl FinalHeights {
    pub fn new(history: &History) -> Self {
        let mut timelines: HashMap<usize, Vec<_>> = HashMap::default();
        for claim in &history.claims {
            timelines.entry(claim.node).or_default().push((claim.time_us, claim.height));
        }
        for timeline in timelines.values_mut() {
            timeline.sort_unstable();
            timeline.dedup_by(|later, earlier| later.1 <= earlier.1);
        }
        Self(timelines)
    }

    /// Returns the highest height that `node` had reported final by `time_us`.
    pub fn get_height(&self, node: usize, time_us: u64) -> u64 {
        let timeline = self.0.get(&node).map_or(&[][..], Vec::as_slice);
        timeline[..timeline.partition_point(|entry| entry.0 <= time_us)].last().map_or(0, |entry| entry.1)
    }
}

/// An answer without an outcome implies that the node's final height is below the block that consumed the slot.
fn infer_height_read(history: &History, chain: &Chain, answer: &Answer) -> Option<HeightRead> {
    let (State::Unknown(reason) | State::Pending(reason)) = answer.state else { return None };
    let reason = history.symbols.get_text(reason?);
    if answer.refusal.is_some() || matches!(reason, "history_unavailable" | "halted") {
        return None;
    }
    let max_final_height = chain.find_outcome(history, answer.transaction)?.position.height - 1;
    let may_be_syncing = reason == "syncing";
    Some(HeightRead { line: answer.line, request: answer.request, max_final_height, may_be_syncing })
}

/// Compares every answer with what its node had reported final before the request left.
pub fn check_monotonicity(history: &History, chain: &Chain, options: &CheckOptions) -> [Check; 2] {
    let (mut reversal, mut restart) = (Check::new("never_reversed"), Check::new("survives_restart"));
    let final_heights = FinalHeights::new(history);
    let outages: BTreeSet<_> = history.outages.iter().copied().collect();
    let mut examined_outages = HashSet::default();
    let inferred_reads: Vec<_> =
        history.answers.iter().filter_map(|answer| infer_height_read(history, chain, answer)).collect();
    let catch_up = options.has_power_losses.then(|| CatchUpTimeline::new(history, &inferred_reads));
    let stated_reads = history.height_reads.iter().map(|read| (read, false));
    for (read, is_withheld) in stated_reads.chain(inferred_reads.iter().map(|read| (read, read.may_be_syncing))) {
        let (line, node, height) = (read.line, read.request.node, read.max_final_height);
        let reported_height = final_heights.get_height(node, read.request.request_time_us);
        if reported_height == 0 {
            continue;
        }
        reversal.add_evidence("reads_after_final", 1);
        let last_outage = outages.range((node, 0)..=(node, read.request.time_us)).next_back();
        examined_outages.extend(last_outage.copied());
        if height >= reported_height {
            continue;
        }
        let message = format!(
            "line {line}: node {node} answers from final height {height} or below, after it reported {reported_height}"
        );
        match &options.replaced_disks {
            _ if last_outage.is_none() => reversal.add_violation(message),
            _ if is_withheld && catch_up.as_ref().is_some_and(|timeline| !timeline.is_overdue(read.request)) => {
                restart.add_evidence("outcomes_withheld_after_outage", 1)
            }
            _ if !read.may_be_syncing => restart.add_violation(format!("{message}, and does not report `syncing`")),
            Some(nodes) if nodes.contains(&node) => restart.add_evidence("reads_from_replaced_disks", 1),
            Some(_) if is_withheld && catch_up.is_some() => restart
                .add_violation(format!("{message}, and is `syncing` {CATCH_UP_TIMEOUT:?} after it could catch up")),
            Some(_) => restart.add_violation(format!("{message}, although its disk is intact")),
            None => restart.add_warning(format!("{message}; this is data loss unless its disk was replaced")),
        }
    }
    restart.add_evidence("returns_after_outage", examined_outages.len());
    [reversal, restart]
}

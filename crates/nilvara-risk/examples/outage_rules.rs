//! Compares weight rules while a quarter of the hash rate is down, in expected shares per epoch. See `journal/outage-weight.md`.

use std::collections::{BTreeMap, VecDeque};

const OUTAGE_EPOCHS: u32 = 72;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Online,
    Offline,
    /// The attacker mines on a new key in each epoch.
    Attacker(u32),
    Vacant,
}

type Weights = BTreeMap<Key, f64>;

/// Who gets the share of the reference hash rate that an epoch lacks.
#[derive(Clone, Copy, Debug)]
enum Rule {
    /// Rule W.
    Miners,
    PreviousTable,
    /// The keys that have mined less than their weight.
    AbsentKeys,
    Nobody,
}

fn sum_weights(weights: &Weights, is_counted: impl Fn(Key) -> bool) -> f64 {
    weights.iter().filter(|entry| is_counted(*entry.0)).map(|entry| entry.1).sum()
}

fn build_table(window: &VecDeque<Weights>) -> Weights {
    let mut table = Weights::new();
    for (key, weight) in window.iter().flatten() {
        *table.entry(*key).or_default() += weight / window.len() as f64;
    }
    table
}

fn distribute_epoch(rule: Rule, table: &Weights, mut mined: Weights) -> Weights {
    let recipients = match rule {
        Rule::Miners => mined.clone(),
        Rule::PreviousTable => table.clone(),
        Rule::AbsentKeys => {
            table.iter().map(|(key, weight)| (*key, (weight - mined.get(key).unwrap_or(&0.0)).max(0.0))).collect()
        }
        Rule::Nobody => [(Key::Vacant, 1.0)].into(),
    };
    let factor = (1.0 - sum_weights(&mined, |_| true)) / sum_weights(&recipients, |_| true);
    for (key, weight) in recipients {
        *mined.entry(key).or_default() += weight * factor;
    }
    mined
}

/// Returns the table after each epoch in which the attacker mines `attacker_rate`.
fn simulate_outage(rule: Rule, window_epochs: usize, attacker_rate: f64, epoch_count: u32) -> Vec<Weights> {
    let healthy = Weights::from([(Key::Online, 0.5), (Key::Offline, 0.25), (Key::Attacker(0), 0.25)]);
    let mut window = VecDeque::from(vec![healthy; window_epochs]);
    let run_epoch = |epoch| {
        let mined = [(Key::Online, 0.5), (Key::Attacker(epoch), attacker_rate)].into();
        window.push_back(distribute_epoch(rule, &build_table(&window), mined));
        window.pop_front();
        build_table(&window)
    };
    (1..=epoch_count).map(run_epoch).collect()
}

fn main() {
    println!("| Lost share goes to | Window | Attacker | Honest and online | Half has two thirds after |");
    for (rule, window_epochs) in
        [(Rule::Miners, 24), (Rule::Miners, 240), (Rule::PreviousTable, 24), (Rule::AbsentKeys, 24), (Rule::Nobody, 24)]
    {
        let table = simulate_outage(rule, window_epochs, 0.25, OUTAGE_EPOCHS).pop().expect("the outage has epochs");
        let attacker_percent = 100.0 * sum_weights(&table, |key| matches!(key, Key::Attacker(_)));
        // An attacker that neither mines nor signs looks like the other side of a 50:50 partition.
        let tables = simulate_outage(rule, window_epochs, 0.0, 4 * OUTAGE_EPOCHS);
        let quorum_index = tables.iter().position(|table| table[&Key::Online] > 2.0 / 3.0);
        let duration = quorum_index.map_or("never".into(), |index| format!("{} epochs", index + 1));
        println!(
            "| {rule:?} | {window_epochs} | {attacker_percent:.1}% | {:.1}% | {duration} |",
            100.0 * table[&Key::Online]
        );
    }
}

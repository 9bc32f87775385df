//! Faults of the simulated network and of honest nodes, and their text form.

use std::{str::FromStr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use nilvara_types::Phase;

const MAX_EXTRA_DELAY: Duration = Duration::from_secs(60);
const MAX_TRANSFER_RATE: u32 = 1_000_000;
const MAX_MINER_FACTOR: u16 = 1_000;
const MAX_CLOCK_STEP_MS: u64 = 365 * 86_400_000;

/// What a restarted node finds on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// Everything that it had synchronized.
    Current,
    /// The contents at its last [`Fault::Backup`], or else at the start of the run. It fails the identity check.
    Old,
    Empty,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    /// Loses all messages between the sides. Unlisted honest nodes form one more side.
    Partition(Vec<Vec<usize>>),
    /// Adds to the delay between any two honest nodes.
    Delay(Duration),
    /// Adds between half of this time and all of it to each later payload check of an honest node, as CPU overload
    /// does.
    PayloadDelay(Duration),
    /// Adds this time to each later payload check of the nodes.
    NodePayloadDelay(Vec<usize>, Duration),
    /// Gives each of the nodes, or all nodes if the list is empty, one ledger thread that needs about this time to build,
    /// execute or apply 1,000 transfers.
    LedgerTime(Vec<usize>, Duration),
    /// Loses the attestations and certificates of this phase and the later one. Heartbeats still arrive.
    DropAttestations(Phase),
    /// Limits each of the nodes, or of all nodes if the list is empty, to this many Mbit/s each way.
    Bandwidth(Vec<usize>, u32),
    /// Loses each packet from or to the nodes, or every packet if the list is empty, with this probability.
    Loss(Vec<usize>, f64),
    /// Ends the partition, [`Fault::Delay`], [`Fault::Bandwidth`], [`Fault::Loss`] and [`Fault::DropAttestations`].
    Heal,
    /// Sets the transfers per second.
    Load(u32),
    /// Sets the hash rate that each of the nodes has in addition to its own, as a multiple of the initial total.
    Miner(Vec<usize>, u16),
    /// Stops the nodes, and loses their unsynchronized writes.
    Crash(Vec<usize>),
    Backup(Vec<usize>),
    /// Crashes the nodes if they are running, and starts them.
    Restart(Vec<usize>, DiskState),
    /// Steps the nodes' wall clocks by this many milliseconds.
    Clock(Vec<usize>, i64),
}

impl Fault {
    pub(crate) fn check_ranges(&self, honest_count: usize) -> Result<()> {
        let mut indexes = match self {
            Self::Partition(sides) => sides.concat(),
            Self::Crash(nodes) | Self::Backup(nodes) | Self::Restart(nodes, _) | Self::Clock(nodes, _) => nodes.clone(),
            Self::Delay(delay)
            | Self::PayloadDelay(delay)
            | Self::NodePayloadDelay(_, delay)
            | Self::LedgerTime(_, delay)
                if *delay > MAX_EXTRA_DELAY =>
            {
                bail!("delay is {delay:?}, the limit is {MAX_EXTRA_DELAY:?}")
            }
            Self::Load(rate) if *rate > MAX_TRANSFER_RATE => {
                bail!("the transfer rate is {rate}, the limit is {MAX_TRANSFER_RATE}")
            }
            Self::Miner(_, factor) if *factor > MAX_MINER_FACTOR => {
                bail!("the miner's factor is {factor}, the limit is {MAX_MINER_FACTOR}")
            }
            Self::Bandwidth(_, 0) => bail!("the bandwidth is 0, expected at least 1Mbit"),
            Self::Loss(_, loss) if !(0.0..=0.5).contains(loss) => {
                bail!("the loss is {}%, expected 0% to 50%", loss * 100.0)
            }
            Self::NodePayloadDelay(nodes, _)
            | Self::LedgerTime(nodes, _)
            | Self::Miner(nodes, _)
            | Self::Bandwidth(nodes, _)
            | Self::Loss(nodes, _) => nodes.clone(),
            Self::Delay(_) | Self::PayloadDelay(_) | Self::DropAttestations(_) | Self::Load(_) | Self::Heal => {
                Vec::new()
            }
        };
        indexes.sort_unstable();
        if let Some(pair) = indexes.windows(2).find(|pair| pair[0] == pair[1]) {
            bail!("a fault names node {} twice", pair[0]);
        }
        if let Some(&index) = indexes.last() {
            ensure!(index < honest_count, "a fault names node {index}, expected an honest node below {honest_count}");
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct ScheduledFault {
    pub time: Duration,
    pub fault: Fault,
}

fn parse_duration(text: &str) -> Result<Duration> {
    nilvara_types::parse_duration(text).ok().with_context(|| format!("{text:?} is not a duration such as 20s or 500ms"))
}

fn parse_nodes(text: &str) -> Result<Vec<usize>> {
    let ranges = text.split(',').map(|part| {
        let (first, last) = part.split_once('-').unwrap_or((part, part));
        Some(first.parse::<u16>().ok()?..=last.parse().ok()?).filter(|range| !range.is_empty())
    });
    let ranges: Vec<_> =
        ranges.collect::<Option<_>>().with_context(|| format!("{text:?} is not a list of nodes such as 0-3,7"))?;
    Ok(ranges.into_iter().flatten().map(usize::from).collect())
}

fn parse_quantity<T: FromStr>(text: &str, unit: &str) -> Result<T> {
    let value = text.strip_suffix(unit).and_then(|number| number.parse().ok());
    value.with_context(|| format!("{text:?} is not a quantity such as 10{unit}"))
}

fn parse_clock_step(text: &str) -> Result<i64> {
    let step_ms = parse_duration(text.trim_start_matches(['+', '-']))?.as_millis();
    ensure!(step_ms <= MAX_CLOCK_STEP_MS.into(), "the clock step is {text}, the limit is 365 days");
    Ok(if text.starts_with('-') { -(step_ms as i64) } else { step_ms as i64 })
}

impl FromStr for ScheduledFault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let words: Vec<&str> = text.split_whitespace().collect();
        let (time, words) = words.split_first().context("the fault is empty")?;
        let time = parse_duration(time)?;
        let fault = match words {
            ["partition", sides @ ..] if !sides.is_empty() => {
                Fault::Partition(sides.iter().map(|side| parse_nodes(side)).collect::<Result<_>>()?)
            }
            ["delay", delay] => Fault::Delay(parse_duration(delay)?),
            ["payload-delay", delay] => Fault::PayloadDelay(parse_duration(delay)?),
            ["payload-delay", delay, nodes] => Fault::NodePayloadDelay(parse_nodes(nodes)?, parse_duration(delay)?),
            ["ledger-time", time] => Fault::LedgerTime(Vec::new(), parse_duration(time)?),
            ["ledger-time", time, nodes] => Fault::LedgerTime(parse_nodes(nodes)?, parse_duration(time)?),
            ["drop-attestations"] => Fault::DropAttestations(Phase::Prepare),
            ["drop-commits"] => Fault::DropAttestations(Phase::Commit),
            ["bandwidth", rate] => Fault::Bandwidth(Vec::new(), parse_quantity(rate, "Mbit")?),
            ["bandwidth", rate, nodes] => Fault::Bandwidth(parse_nodes(nodes)?, parse_quantity(rate, "Mbit")?),
            ["loss", loss] => Fault::Loss(Vec::new(), parse_quantity::<f64>(loss, "%")? / 100.0),
            ["loss", loss, nodes] => Fault::Loss(parse_nodes(nodes)?, parse_quantity::<f64>(loss, "%")? / 100.0),
            ["heal"] => Fault::Heal,
            ["load", rate] => Fault::Load(rate.parse().with_context(|| format!("{rate:?} is not a transfer rate"))?),
            ["miner", nodes, factor] => Fault::Miner(parse_nodes(nodes)?, parse_quantity(factor, "x")?),
            ["crash", nodes] => Fault::Crash(parse_nodes(nodes)?),
            ["backup", nodes] => Fault::Backup(parse_nodes(nodes)?),
            ["restart", nodes] | ["restart", nodes, "current"] => {
                Fault::Restart(parse_nodes(nodes)?, DiskState::Current)
            }
            ["restart", nodes, "old"] => Fault::Restart(parse_nodes(nodes)?, DiskState::Old),
            ["restart", nodes, "empty"] => Fault::Restart(parse_nodes(nodes)?, DiskState::Empty),
            ["clock", nodes, step] => Fault::Clock(parse_nodes(nodes)?, parse_clock_step(step)?),
            _ => bail!(
                "expected a time and one of: partition NODES..., delay DURATION, payload-delay DURATION [NODES], \
                 ledger-time DURATION [NODES], bandwidth RATE [NODES], loss PERCENT [NODES], \
                 drop-attestations, drop-commits, heal, load RATE, miner NODES FACTOR, crash NODES, backup NODES, \
                 restart NODES [current|old|empty], clock NODES [-]DURATION"
            ),
        };
        Ok(Self { time, fault })
    }
}

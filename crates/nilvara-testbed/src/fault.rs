//! Network faults, and the request that applies one to a running devnet.

use std::{
    fs::{File, TryLockError},
    io::{BufReader, Write},
    net::{Shutdown, TcpStream},
    path::Path,
    str::FromStr,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};

use crate::{BitRate, Manifest, manifest::LOCK_FILE};

pub(crate) const CONTROL_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_DELAY: Duration = Duration::from_secs(3_600);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Subcommand)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// Blocks traffic between sides, replacing any earlier partition. Attackers reach every side.
    Partition {
        /// Node indexes per side, such as `0-3 4-7` or `0,2 5`. Unlisted honest nodes form one more side.
        #[arg(required = true)]
        sides: Vec<NodeSet>,
        /// Blocks only what a side sends to the sides after it.
        #[arg(long)]
        one_way: bool,
    },
    /// Delays each direction of every link, replacing any earlier delay.
    Delay {
        /// Such as `5s` or `500ms`.
        #[arg(value_parser = nilvara_types::parse_duration)]
        duration: Duration,
    },
    /// Caps the total peer traffic of each node, in each direction. Other nodes keep their caps.
    Bandwidth {
        /// Per second, such as `25Mbit` or `500kbit`.
        rate: BitRate,
        /// Node indexes, such as `0-3` or `0,2`. The default is all nodes.
        nodes: Vec<NodeSet>,
    },
    /// Drops a random share of the datagrams in each direction of every link, replacing any earlier loss.
    Loss {
        /// Such as `1%` or `0.5%`.
        #[arg(value_parser = parse_percentage)]
        share: f64,
    },
    /// Removes all faults.
    Heal,
}

fn parse_percentage(text: &str) -> Result<f64, &'static str> {
    let percentage = text.strip_suffix('%').and_then(|number| number.parse::<f64>().ok());
    let share = percentage.map(|percentage| percentage / 100.0).filter(|share| (0.0..=1.0).contains(share));
    share.ok_or("expected a percentage from 0% to 100%, such as 1%")
}

/// Node indexes, written as comma-separated indexes and inclusive ranges.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeSet(pub Vec<usize>);

impl FromStr for NodeSet {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut indexes = std::collections::BTreeSet::new();
        for part in text.split(',') {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            match (first.parse::<u16>(), last.parse::<u16>()) {
                (Ok(first), Ok(last)) if first <= last => indexes.extend((first..=last).map(usize::from)),
                _ => return Err(format!("{part:?} is not a node index or an ascending range such as 0-3")),
            }
        }
        Ok(Self(indexes.into_iter().collect()))
    }
}

/// The faults in effect.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NetworkState {
    /// Empty without a partition. Otherwise each honest node is on exactly one side.
    pub sides: Vec<Vec<usize>>,
    pub one_way: bool,
    pub delay_ms: u64,
    #[serde(default)]
    pub loss_share: f64,
    /// The cap of each node, by index. Empty if no node has one.
    #[serde(default)]
    pub bits_per_second: Vec<Option<BitRate>>,
}

/// One line of the fault log.
#[derive(Serialize, Deserialize)]
pub(crate) struct FaultEvent {
    pub time_us: u64,
    #[serde(flatten)]
    pub state: NetworkState,
}

impl NetworkState {
    /// Returns the state after `fault`, in a devnet whose first `honest_count` nodes are honest.
    pub(crate) fn apply_fault(&self, fault: &Fault, node_count: usize, honest_count: usize) -> Result<Self> {
        if let Fault::Partition { sides: sets, .. } | Fault::Bandwidth { nodes: sets, .. } = fault {
            for &index in sets.iter().flat_map(|set| &set.0) {
                ensure!(index < node_count, "node {index} does not exist; the nodes are 0 to {}", node_count - 1);
            }
        }
        match fault {
            Fault::Heal => Ok(Self::default()),
            Fault::Delay { duration } => {
                ensure!(*duration <= MAX_DELAY, "the delay is {duration:?}, the limit is {MAX_DELAY:?}");
                Ok(Self { delay_ms: duration.as_millis() as u64, ..self.clone() })
            }
            Fault::Loss { share } => {
                ensure!((0.0..=1.0).contains(share), "the loss share is {share}, expected 0 to 1");
                Ok(Self { loss_share: *share, ..self.clone() })
            }
            Fault::Bandwidth { rate, nodes } => {
                let get_cap = |index| match nodes.is_empty() || nodes.iter().any(|set| set.0.contains(&index)) {
                    true => Some(*rate),
                    false => self.bits_per_second.get(index).copied().flatten(),
                };
                Ok(Self { bits_per_second: (0..node_count).map(get_cap).collect(), ..self.clone() })
            }
            Fault::Partition { sides, one_way } => {
                let mut is_listed = vec![false; node_count];
                for &index in sides.iter().flat_map(|side| &side.0) {
                    ensure!(!std::mem::replace(&mut is_listed[index], true), "node {index} is on more than one side");
                }
                let mut sides: Vec<_> = sides.iter().map(|side| side.0.clone()).collect();
                sides.push((0..node_count).filter(|&index| !is_listed[index]).collect());
                sides.iter_mut().for_each(|side| side.retain(|&index| index < honest_count));
                sides.retain(|side| !side.is_empty());
                ensure!(sides.len() > 1, "all honest nodes are on one side, so the partition would block nothing");
                Ok(Self { sides, one_way: *one_way, ..self.clone() })
            }
        }
    }
}

/// Applies `fault` to the devnet that runs in `directory`, and returns once it is in effect.
pub fn send_fault(directory: &Path, fault: &Fault) -> Result<NetworkState> {
    let manifest = Manifest::read(directory)?;
    // After a devnet stops, its control port may belong to another program.
    let is_running = matches!(File::open(directory.join(LOCK_FILE))?.try_lock_shared(), Err(TryLockError::WouldBlock));
    ensure!(is_running, "the devnet in {} is not running", directory.display());
    let address =
        manifest.control_address.context("a devnet started with --hosts or --no-proxy cannot apply faults")?;
    let exchange_messages = || -> Result<Result<NetworkState, String>> {
        let mut stream = TcpStream::connect_timeout(&address, CONTROL_TIMEOUT)?;
        stream.set_read_timeout(Some(CONTROL_TIMEOUT))?;
        stream.write_all(&serde_json::to_vec(fault)?)?;
        stream.shutdown(Shutdown::Write)?;
        Ok(serde_json::from_reader(BufReader::new(stream))?)
    };
    let response = exchange_messages().with_context(|| format!("the devnet at {address} does not answer"))?;
    response.map_err(|cause| anyhow!(cause))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) fn create_partition(sides: &str, one_way: bool) -> Fault {
        Fault::Partition { sides: sides.split(' ').map(|side| side.parse().unwrap()).collect(), one_way }
    }

    #[test]
    fn partition_adds_unlisted_nodes_and_omits_attackers() {
        let delayed = NetworkState { delay_ms: 7, ..NetworkState::default() };
        let state = delayed.apply_fault(&create_partition("0,2 4-7", false), 8, 7).unwrap();
        assert_eq!(state.sides, [vec![0, 2], vec![4, 5, 6], vec![1, 3]]);
        assert_eq!(state.delay_ms, 7);
        assert_eq!(state.apply_fault(&Fault::Heal, 8, 7).unwrap(), NetworkState::default());
    }

    #[test]
    fn bandwidth_caps_accumulate_and_survive_a_partition() {
        let [slow, fast] = ["5Mbit", "25Mbit"].map(|text| text.parse().unwrap());
        let limit_node = |index| Fault::Bandwidth { rate: slow, nodes: vec![NodeSet(vec![index])] };
        let faults = [Fault::Bandwidth { rate: fast, nodes: Vec::new() }, limit_node(1), create_partition("0", false)];
        let state = faults.iter().fold(NetworkState::default(), |state, fault| state.apply_fault(fault, 3, 3).unwrap());
        assert_eq!(state.bits_per_second, [fast, slow, fast].map(Some));
        assert!(state.apply_fault(&limit_node(3), 3, 3).unwrap_err().to_string().contains("node 3 does not"));
    }

    #[test]
    fn invalid_partitions_are_refused() {
        for (sides, expected) in [("0-3 3-7", "node 3 is on more"), ("0 8", "node 8 does not"), ("0-7", "one side")] {
            let error = NetworkState::default().apply_fault(&create_partition(sides, false), 8, 8).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
        assert!(["3-1", "", "a", "0-99999999999"].iter().all(|text| text.parse::<NodeSet>().is_err()));
    }
}

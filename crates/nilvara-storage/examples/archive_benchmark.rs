//! Measures the bytes of a history in the log and in a directory archive, and the time to write and read the archive.
//!
//! Keys, ids, nonces and signatures are random bytes. Amounts are log-uniform from 1.00 to 10,000.00. Linux only.

use std::{
    fs,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use nilvara_storage::{ArchiveOptions, Store, StoreOptions, allow_archive_reads};
use nilvara_types::*;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(2..))]
    account_count: u64,
    /// The default is Zipf's law with the exponent 1, for senders and for recipients.
    #[arg(long)]
    uniform: bool,
    /// Transactions with lanes instead of payment ids.
    #[arg(long)]
    plain: bool,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=256))]
    transfers_per_transaction: u64,
    #[arg(long, default_value_t = 3_000)]
    transfers_per_block: u64,
    #[arg(long, default_value_t = 0)]
    votes_per_block: u64,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    signer_count: u16,
    /// One epoch.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u64).range(1..))]
    height_count: u64,
}

fn derive_account(number: u64) -> PublicKey {
    PublicKey(Hash::compute(Domain::KeyDerivation, &number).0)
}

impl Arguments {
    fn select_account(&self) -> PublicKey {
        let (fraction, count) = (rand::random::<f64>(), self.account_count as f64);
        derive_account(if self.uniform { fraction * count } else { count.powf(fraction) } as u64)
    }

    fn create_transaction(
        &self,
        height: u64,
        sequences: &mut foldhash::HashMap<PublicKey, u64>,
    ) -> Result<Transaction> {
        let transfers = (0..self.transfers_per_transaction).map(|_| {
            let amount = 10_f64.powf(rand::random_range(2.0..6.0)) as u64;
            Transfer {
                recipient: self.select_account(),
                asset: rand::random_range(1..3).into(),
                amount,
                reference: "".into(),
            }
        });
        let (sender, signature, fee) =
            (self.select_account(), Signature(rand::random()), 10 * self.transfers_per_transaction);
        let recent_height = height.saturating_sub(rand::random_range(3..10));
        if self.plain {
            let sequence =
                *sequences.entry(sender).and_modify(|sequence| *sequence += 1).or_insert(rand::random_range(0..100));
            let (operations, nonce) = (transfers.map(Operation::Transfer).collect(), Some(rand::random()));
            let body = TransactionBody {
                sender,
                lane: 0,
                sequence,
                expiry_height: recent_height + 256,
                fee,
                operations,
                nonce,
            };
            return Ok(Transaction::new(body, signature)?);
        }
        let create_payment = |transfer| Payment {
            id: PaymentId(rand::random()),
            secondary_id: None,
            acceptance_deadline_ms: None,
            deadline_ms: None,
            action: Action::Transfer(transfer),
        };
        let batch = Batch {
            sender,
            fee_payer: None,
            checked_height: recent_height,
            fee,
            nonce: rand::random(),
            is_atomic: false,
            is_long_lived: false,
            payments: transfers.map(create_payment).collect(),
        };
        let sender_approvals = ApprovalList(vec![Approval { key: sender, signature }]);
        Ok(Transaction::from_batch(SignedBatch { sender_approvals, ..batch.into() })?)
    }

    fn create_certificate(&self, block: &Block, phase: Phase) -> Certificate {
        let statement =
            Statement { epoch: 0, boundary: Hash::ZERO, height: block.height(), block: block.hash(), phase };
        let signatures = (0..self.signer_count).map(|index| (index, Signature(rand::random())));
        Certificate { statement, signatures: Arc::new(signatures.collect()) }
    }

    fn create_block(&self, parent: &Block, payload: Vec<Transaction>) -> Result<ExecutedBlock> {
        let timestamp_ms = parent.header().timestamp_ms + 400;
        let select_miner = || derive_account(u64::MAX - rand::random_range(0..u64::from(self.signer_count)));
        let create_vote =
            |_| Vote::new(parent.hash(), select_miner(), timestamp_ms - rand::random_range(0..400), rand::random());
        let (votes, certificates) = (
            (0..self.votes_per_block).map(create_vote).collect(),
            vec![self.create_certificate(parent, Phase::Prepare)],
        );
        let body = BlockBody { votes, certificates, ..BlockBody::default() };
        let mut header = BlockHeader {
            version: BLOCK_VERSION,
            height: parent.height() + 1,
            parent: parent.hash(),
            timestamp_ms,
            leader: select_miner(),
            body_hash: body.compute_hash(),
            ..BlockHeader::default()
        };
        (header.payload.transaction_count, header.payload.transactions_root) =
            (payload.len() as u32, compute_transactions_root(&payload));
        let block = Arc::new(Block::new(header, body, Signature(rand::random()))?);
        Ok(ExecutedBlock { block, payload: payload.into(), rejections: Rejections::default() })
    }
}

fn sum_file_bytes(path: &Path, extension: &str) -> Result<u64> {
    if path.is_dir() {
        return fs::read_dir(path)?.map(|entry| sum_file_bytes(&entry?.path(), extension)).sum();
    }
    Ok(if path.extension().is_some_and(|found| found == extension) { path.metadata()?.len() } else { 0 })
}

fn read_archiver_cpu_ns() -> Result<u64> {
    let mut tasks = fs::read_dir("/proc/self/task")?.flatten().map(|task| task.path());
    let task = tasks.find(|task| fs::read_to_string(task.join("comm")).is_ok_and(|name| name == "archive\n"));
    let statistics = fs::read_to_string(task.context("no thread is named archive")?.join("schedstat"))?;
    Ok(statistics.split(' ').next().unwrap_or_default().parse()?)
}

fn main() -> Result<()> {
    let (arguments, directory, key) = (Arguments::parse(), tempfile::tempdir()?, derive_account(0));
    let parameters = Parameters { epoch_length: arguments.height_count, ..Profile::Fast.to_parameters() };
    let genesis = Genesis::new("benchmark", 1_800_000_000_000, parameters, &[], vec![Signer { key, weight: 1 }], &[]);
    let archive = Some(ArchiveOptions::new(directory.path()).into());
    let options = StoreOptions { archive, certificate_heights: 0, ..StoreOptions::default() };
    let (mut store, _) = Store::open(directory.path(), &genesis, &key, options.clone())?;
    let (mut parent, mut sequences, mut ids) = (Arc::new(genesis.build_block()), Default::default(), Vec::new());
    let transaction_count = arguments.transfers_per_block / arguments.transfers_per_transaction;
    for height in 1..=arguments.height_count {
        let payload = (0..transaction_count).map(|_| arguments.create_transaction(height, &mut sequences));
        let executed = arguments.create_block(&parent, payload.collect::<Result<_>>()?)?;
        ids.extend(executed.payload.first().map(|transaction| (height, *transaction.id())));
        parent = executed.block.clone();
        let proof =
            FinalityProof::new(vec![parent.header().clone()], arguments.create_certificate(&parent, Phase::Commit));
        let risk = BlockRisk { vote_risk: Some(rand::random::<f64>() * 1e-9), signer_risk: 0.0 };
        store.append_finalization(&[(executed, risk)], &proof, Some(&genesis.build_signer_table()))?;
        store.append_reported_block(height, parent.hash())?;
        store.commit()?;
    }
    store.prune_history()?;
    while store.create_reader().get_archived_height() < arguments.height_count {
        thread::sleep(Duration::from_millis(100));
    }
    let transfer_count = transaction_count * arguments.transfers_per_transaction * arguments.height_count;
    let (unit, count) =
        if transfer_count == 0 { ("height", arguments.height_count) } else { ("transfer", transfer_count) };
    let cpu_ns = read_archiver_cpu_ns()? / count;
    drop(store);
    let sizes =
        ["log", "heights", "run", "blocks", "index"].map(|extension| sum_file_bytes(directory.path(), extension));
    let [log, heights, runs, blocks, index] = sizes.map(|size| size.unwrap_or(0) as f64 / count as f64);
    println!(
        "bytes per {unit}: log {:.1} + index {runs:.1} = {:.1}; archive {blocks:.1} + index {index:.1} = {:.1}; {cpu_ns} ns of CPU",
        log + heights,
        log + heights + runs,
        blocks + index
    );
    // Reads then find the log damaged, and continue in the archive.
    let mut paths = Vec::from_iter(fs::read_dir(directory.path().join("log"))?.flatten().map(|entry| entry.path()));
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
    paths.sort();
    let reader = Store::open(directory.path(), &genesis, &key, options)?.0.create_reader();
    fs::write(&paths[0], "")?;
    for (height, id) in ids.into_iter().step_by(20).take(3) {
        let start = Instant::now();
        let found = allow_archive_reads(|| reader.read_transaction(height, 0))?.into_option();
        ensure!(found.is_some_and(|transaction| *transaction.id() == id), "wrong transaction at height {height}");
        println!("read a transaction of an uncached chunk: {:.1?}", start.elapsed());
    }
    Ok(())
}

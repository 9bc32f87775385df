//! Measures fjall as the transaction index alone: no block log and no account entries.

mod common;

use anyhow::Result;
use clap::Parser;
use common::Workload;
use fjall::{Database, KeyspaceCreateOptions};
use nilvara_types::encode;

fn main() -> Result<()> {
    let workload = Workload::parse();
    let directory = tempfile::tempdir()?;
    let database = Database::builder(directory.path()).cache_size(16 << 20).worker_threads(2).open()?;
    let keyspace = database.keyspace("slots", || KeyspaceCreateOptions::default().max_memtable_size(16 << 20))?;
    workload.measure_writes(|height, payload| {
        let mut batch = database.batch();
        for (index, transaction) in (0u32..).zip(payload.iter()) {
            let id = transaction.id();
            batch.insert(&keyspace, encode(&(id.lane_key, id.sequence)), encode(&(height, index)));
        }
        Ok(batch.commit()?)
    })?;
    workload.measure_lookups(|lane_key, sequence| {
        Ok(keyspace.get(encode(&(lane_key, sequence)))?.map(|value| borsh::from_slice(&value)).transpose()?)
    })
}

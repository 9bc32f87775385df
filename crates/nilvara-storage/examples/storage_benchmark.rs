//! Measures commits, look-ups, memory and restart in a temporary directory.

mod common;

use std::{sync::Arc, time::Instant};

use anyhow::Result;
use clap::Parser;
use common::{Workload, print_percentiles, select_account};
use nilvara_storage::{Store, StoreOptions};
use nilvara_types::*;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    workload: Workload,
    /// 0 never merges index runs.
    #[arg(long, default_value_t = StoreOptions::default().max_index_level)]
    max_index_level: u8,
}

fn main() -> Result<()> {
    let Arguments { workload, max_index_level } = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let genesis = Genesis::new("benchmark", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
    let options = StoreOptions { max_index_level, ..StoreOptions::default() };
    let open_store = || Store::open(directory.path(), &genesis, &PublicKey::default(), options.clone());

    let (mut store, _) = open_store()?;
    let (mut parent, table) = (genesis.build_block().hash(), genesis.build_signer_table());
    workload.measure_writes(|height, payload| {
        let body = BlockBody::default();
        let header = BlockHeader { height, parent, body_hash: body.compute_hash(), ..BlockHeader::default() };
        let block = Arc::new(Block::new(header.clone(), body, Signature([0; 64]))?);
        parent = block.hash();
        let statement = Statement { epoch: 0, boundary: Hash::ZERO, height, block: parent, phase: Phase::Commit };
        let certificate = Certificate { statement, signatures: Arc::default() };
        let executed = ExecutedBlock { block, payload: payload.clone(), rejections: Rejections::default() };
        let blocks = [(executed, BlockRisk { vote_risk: Some(1e-4), signer_risk: 0.0 })];
        store.append_finalization(&blocks, &FinalityProof::new(vec![header], certificate), Some(&table))?;
        Ok(store.commit()?)
    })?;

    let reader = store.create_reader();
    workload.measure_lookups(|lane_key, sequence| {
        Ok(reader.find_transaction(lane_key, sequence)?.map(|found| (found.block.height, found.index)))
    })?;
    let measure_account = |seed| {
        let start = Instant::now();
        reader.find_account_heights(&select_account(seed, 1000), 0..=u64::MAX, 1000)?;
        Ok(start.elapsed().as_secs_f64())
    };
    print_percentiles("find an account's heights", (0..1000).map(measure_account).collect::<Result<_>>()?);
    let measure_signing = |_| {
        let start = Instant::now();
        store.append_signing_state(&[0; 200])?;
        store.commit()?;
        Ok(start.elapsed().as_secs_f64())
    };
    print_percentiles("commit a signing state", (0..200).map(measure_signing).collect::<Result<_>>()?);

    drop((store, reader));
    let start = Instant::now();
    let (_store, recovered) = open_store()?;
    println!("reopen: {:?}", start.elapsed());
    assert_eq!(recovered.stored_height, workload.block_count);
    Ok(())
}

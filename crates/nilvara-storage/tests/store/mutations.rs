//! After any change of one file, the store returns an error, the data that was written, or an untrusted prefix of it.

use std::fs;

use nilvara_fuzz::{Format, Mutator, get_iteration_count};
use nilvara_storage::{Lookup, Result};

use crate::common::*;

const FINAL_HEIGHT: u64 = EPOCH_LENGTH + 2;
/// Opening a store calls fsync, so it costs as much as many decodings.
const ITERATION_DIVISOR: usize = 20;

fn check_store(fixture: &Fixture) -> Result<()> {
    let (store, recovered) = fixture.open_store()?;
    let stored_height = if recovered.is_disk_trusted { FINAL_HEIGHT } else { recovered.stored_height };
    assert_eq!((recovered.stored_height, recovered.signing_state), (stored_height, Some(b"state".into())));
    let reader = store.create_reader();
    for height in 1..=stored_height {
        let expected = fixture.get_block(height);
        assert_eq!(reader.read_executed_block(height)?, Lookup::Found((expected.clone(), create_risk(height))));
        assert_eq!(reader.read_finality_proof(height)?, Lookup::Found(fixture.create_proof(height)));
        for transaction in expected.payload.iter() {
            let found = reader.find_transaction(&transaction.id().lane_key, transaction.id().sequence)?;
            assert_eq!(&found.unwrap().transaction, transaction);
        }
    }
    let expected_proof = (stored_height >= EPOCH_LENGTH).then(|| fixture.create_proof(EPOCH_LENGTH));
    assert_eq!(reader.read_epoch_proof(0)?.map(|proof| proof.finality), expected_proof);
    // Opening the store deletes a snapshot whose record headers are damaged.
    let Some(snapshot) = reader.get_latest_snapshot() else { return Ok(()) };
    assert_eq!(snapshot.read_metadata()?, fixture.create_metadata(FINAL_HEIGHT));
    for (index, expected) in create_chunks(FINAL_HEIGHT).into_iter().enumerate() {
        assert_eq!(snapshot.read_chunk(index)?, Some(expected));
    }
    Ok(())
}

#[test]
fn a_mutated_file_gives_an_error_or_the_written_data() {
    let fixture = Fixture::new(FINAL_HEIGHT as usize, 3, SMALL_FILES);
    let (mut store, _) = fixture.open_store().unwrap();
    store.append_signing_state(b"state").unwrap();
    fixture.commit_heights(&mut store, 1..=FINAL_HEIGHT).unwrap();
    store.write_snapshot(fixture.create_metadata(FINAL_HEIGHT), create_chunks(FINAL_HEIGHT).into_iter()).unwrap();
    drop(store);
    check_store(&fixture).unwrap();
    assert!(fixture.open_store().unwrap().1.is_disk_trusted);

    let kinds = [("log", "log"), ("log", "heights"), ("index", "run"), ("epochs", "proof"), ("snapshots", "snapshot")];
    let list_paths = || kinds.iter().flat_map(|(subdirectory, extension)| fixture.list_files(subdirectory, extension));
    let images: Vec<_> = list_paths().map(|path| (fs::read(&path).unwrap(), path)).collect();
    let (mut mutator, iteration_count, mut error_count) =
        (Mutator::new(0), get_iteration_count() / ITERATION_DIVISOR, 0);
    for (image, path) in images.iter().cycle().take(iteration_count) {
        list_paths().for_each(|path| fs::remove_file(path).unwrap());
        images.iter().for_each(|(image, path)| fs::write(path, image).unwrap());
        fs::write(path, mutator.mutate_input(Format::Binary, image)).unwrap();
        error_count += usize::from(check_store(&fixture).is_err());
    }
    println!("storage: {error_count} of {iteration_count} mutations gave an error");
    assert!(error_count > 0);
}

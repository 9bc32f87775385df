//! Certificates with too little weight for a receipt, in the log, after its compaction, and in the archive.

use nilvara_storage::{ArchiveOptions, StoreOptions, allow_archive_reads};
use nilvara_types::TableBounds;

use crate::{
    common::*,
    compaction::{COMPACTED, UNCOMPACTED, commit_signed_heights, wait_for_compaction},
};

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::with_certificates(142, 2, UNCOMPACTED);
    // The threshold is 83%, and these heights have 75% of the commits.
    fixture.bounds = Some(TableBounds { attacker_share: TableBounds::SCALE / 2, ..TableBounds::default() });
    fixture.partly_signed_heights = Vec::from_iter((22..=38).chain(42..=60));
    fixture
}

#[test]
fn each_block_keeps_a_sufficient_proof_if_its_epoch_has_a_later_one() {
    for tier in ["log", "compacted", "archive"] {
        let mut fixture = create_fixture();
        let store = if tier == "archive" {
            let archive = Some(ArchiveOptions { recent_bytes: 0, ..ArchiveOptions::new(fixture.path()) }.into());
            fixture.options = StoreOptions { archive, ..COMPACTED };
            let (mut store, _) = fixture.open_store().unwrap();
            fixture.commit_heights(&mut store, 1..=100).unwrap();
            store.append_reported_block(100, fixture.get_block(100).block.hash()).unwrap();
            for height in [99, 100] {
                store.write_snapshot(fixture.create_metadata(height), create_chunks(height).into_iter()).unwrap();
                wait_until(|| store.create_reader().get_snapshot(height).is_some());
            }
            wait_until(|| store.prune_history().is_ok() && store.create_reader().get_first_recent_height() > 64);
            store
        } else {
            commit_signed_heights(&fixture, &mut fixture.open_store().unwrap().0, 1..=100);
            fixture.options = if tier == "log" { UNCOMPACTED } else { COMPACTED };
            let (mut store, _) = fixture.open_store().unwrap();
            assert!(tier == "log" || wait_for_compaction(&fixture, &mut store) > 60);
            store
        };
        for height in 1..=64 {
            let proof = allow_archive_reads(|| store.create_reader().read_sufficient_proof(height))
                .unwrap()
                .into_option()
                .unwrap();
            let heights = height..=proof.certificate.statement.height;
            assert!(proof.headers.iter().eq(heights.map(|height| fixture.get_block(height).block.header())));
            let expected_count = if (42..=60).contains(&height) { 18 } else { 24 };
            assert_eq!(proof.certificate.signatures.len(), expected_count, "{tier}, height {height}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn each_block_has_a_sufficient_proof_if_a_later_epoch_has_one() {
    let fixture = create_fixture();
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=64).unwrap();
    let proof = store.create_reader().read_sufficient_proof(60).unwrap().into_option().unwrap();
    assert!(proof.certificate.signatures.len() == 24, "known issue: a proof ends in the epoch of its block");
}

//! Which data directories are trusted after real copies and restores.

mod common;

use std::process::Command;

use common::*;
use nilvara_storage::{Recovered, Store, StoreOptions, initialize_signing_state};

/// `sign` starts the node and stores a signing state. Every other step is a shell command in the parent of `data`.
const TRUSTED_CASES: &[&[&str]] = &[
    &[],
    &["sign", "sign"],
    &["sign", "cp -a data backup; tar cf backup.tar data"],
    &["sign", "rm -r data/index/* data/network/* 2>/dev/null; true"],
    // A power loss undoes the last rename of the marker.
    &["sign", "ls data/identity > name", "sign", "mv data/identity/* data/identity/$(cat name)"],
    // The engine's signing state records that the copy may have forgotten signatures.
    &["sign", "cp -a data backup; rm -r data; mv backup data", "sign"],
];

const UNTRUSTED_CASES: &[&[&str]] = &[
    &["rm -r data"],
    &["sign", "cp -a data backup; rm -r data; mv backup data"],
    &["sign", "tar cf backup.tar data; rm -r data; tar xf backup.tar"],
    &["sign", "cp -al data backup; rm -r data; mv backup data"],
    // A backup from before the first start contains the mark of a new key.
    &["cp -a data backup", "sign", "rm -r data; cp -a backup data"],
    &["cp -a data backup", "sign", "rm -r data/log data/format; cp -a backup/. data"],
    // Restores over the existing files, which keep their inodes with `cp`.
    &["sign", "cp -a data backup", "sign", "cp -a backup/. data"],
    &["sign", "cp -a data backup; sleep 0.05; cp -a backup/. data"],
    &["sign", "tar cf backup.tar data", "sign", "tar xf backup.tar"],
    &["sign", "cp -a data backup", "sign", "cp -a backup/log/. data/log"],
    &["sign", "cp -a data backup", "sign", "cp backup/log/* data/log"],
    &["sign", "cp -a data backup", "sign", "rm data/identity/*; cp -a backup/log backup/identity data"],
    // The original returns after a copy has run.
    &["sign", "mv data original; cp -a original data", "sign", "rm -r data; mv original data"],
    &["sign", "mkdir original; mv data/* original; cp -a original/. data", "sign", "rm -r data/*; mv original/* data"],
    &["sign", "mkdir original; mv data/log/* original; cp -a original/. data/log", "sign", "mv original/* data/log"],
];

fn open_store(fixture: &Fixture) -> (Store, Recovered) {
    let key = create_key().public_key();
    Store::open(&fixture.path().join("data"), &fixture.genesis, &key, StoreOptions::default()).unwrap()
}

#[test]
fn only_the_disk_that_stored_the_last_signing_state_is_trusted() {
    for (cases, expected) in [(TRUSTED_CASES, true), (UNTRUSTED_CASES, false)] {
        for &steps in cases {
            let fixture = Fixture::new(0, 0, SMALL_FILES);
            initialize_signing_state(&fixture.path().join("data"), &create_key().public_key()).unwrap();
            for (index, &step) in (0..).zip(steps) {
                if step == "sign" {
                    let (mut store, _) = open_store(&fixture);
                    store.append_signing_state(&[index]).and_then(|()| store.commit()).unwrap();
                } else {
                    let status = Command::new("sh").args(["-c", step]).current_dir(fixture.path()).status().unwrap();
                    assert!(status.success(), "{step}");
                }
            }
            // A start without a signature must not change the result.
            for _ in 0..2 {
                assert_eq!(open_store(&fixture).1.is_disk_trusted, expected, "{steps:?}");
            }
        }
    }
}

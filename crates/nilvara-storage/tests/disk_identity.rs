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
    &["sign", "tar --atime-preserve -cf backup.tar data keys; chmod -R go-rwx data keys"],
    // A crash precedes the last rename of the marker.
    &["sign", "ls keys/*/* > name", "sign", "mv keys/*/* $(cat name)"],
    // These copies have every signature.
    &["sign", "cp -a data backup; rm -r data; mv backup data"],
    &["sign", "tar cf backup.tar data; rm -r data; tar xf backup.tar"],
    &["sign", "cp -al data backup; rm -r data; mv backup data"],
    &["sign", "cp -a data backup; sleep 0.05; cp -a backup/. data"],
    // The engine's signing state records that the copy may have forgotten signatures.
    &["sign", "cp -a data backup", "sign", "rm -r data; mv backup data", "sign"],
];

const UNTRUSTED_CASES: &[&[&str]] = &[
    &["rm -r data"],
    &["sign", "cp -a data backup", "sign", "rm -r data; mv backup data"],
    // The key has signed from another directory, and this one is untouched.
    &["mv data old; ln -s old data", "sign", "mkdir new; ln -sfn new data", "sign", "ln -sfn old data"],
    // Restores that include the marker.
    &["sign", "tar cf backup.tar data keys", "sign", "rm -r data keys; sleep 0.05; tar xf backup.tar"],
    &["sign", "mkdir backup; cp -a data keys backup", "sign", "cp -a backup/. ."],
    &["sign", "mkdir backup; cp -a data backup; cp -al keys backup", "sign", "rm -r data keys; mv backup/* ."],
    &["cp -al data backup", "sign", "rm -r data keys; mv backup data"],
    // A backup from before the first start contains the mark of a new key.
    &["cp -a data backup", "sign", "rm -r data; cp -a backup data"],
    &["cp -a data backup", "sign", "rm -r data/log data/format; cp -a backup/. data"],
    // Restores over the existing files, which keep their inodes with `cp`.
    &["sign", "cp -a data backup", "sign", "cp -a backup/. data"],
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
    let directories = [fixture.path().join("keys")];
    Store::open_with_key_state(
        &directories,
        &fixture.path().join("data"),
        &fixture.genesis,
        &key,
        StoreOptions::default(),
    )
    .unwrap()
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

#[test]
fn a_retirement_outlasts_the_data_directory() {
    let fixture = Fixture::new(0, 0, SMALL_FILES);
    open_store(&fixture).0.retire_key().unwrap();
    std::fs::remove_dir_all(fixture.path().join("data")).unwrap();
    assert!(open_store(&fixture).1.is_retired);
}

#[test]
fn a_signing_state_that_is_discarded_as_a_torn_write_makes_the_disk_untrusted() {
    let fixture = Fixture::new(0, 0, SMALL_FILES);
    let (mut store, _) = open_store(&fixture);
    store.append_signing_state(&[1]).and_then(|()| store.commit()).unwrap();
    let path = &fixture.list_files("data/log", "log")[0];
    let earlier_bytes = std::fs::read(path).unwrap();
    store.append_signing_state(&[2]).and_then(|()| store.commit()).unwrap();
    drop(store);
    // The watermarks are those before the last commit, whose end is corrupt.
    let mut bytes = std::fs::read(path).unwrap();
    bytes[..8_192].copy_from_slice(&earlier_bytes[..8_192]);
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(path, bytes).unwrap();
    let recovered = open_store(&fixture).1;
    assert_eq!((recovered.signing_state, recovered.is_disk_trusted), (Some(vec![1]), false));
}

#[test]
fn a_running_store_keeps_its_trust_beside_a_second_process_and_without_its_marker() {
    let fixture = Fixture::new(0, 0, SMALL_FILES);
    let sign = |store: &mut Store| store.append_signing_state(&[1]).and_then(|()| store.commit()).unwrap();
    let open_other = || {
        let (directories, path) = ([fixture.path().join("keys")], fixture.path().join("other"));
        Store::open_with_key_state(&directories, &path, &fixture.genesis, &create_key().public_key(), SMALL_FILES)
            .unwrap()
    };
    let (mut store, _) = open_store(&fixture);
    sign(&mut store);
    std::fs::remove_dir_all(fixture.path().join("keys")).unwrap();
    sign(&mut store);
    sign(&mut open_other().0);
    drop(store);
    let (store, recovered) = open_store(&fixture);
    let (mut other_store, other_recovered) = open_other();
    assert_eq!((recovered.is_disk_trusted, other_recovered.is_disk_trusted), (true, false));

    // The second process takes the marker once the first has ended.
    drop(store);
    sign(&mut other_store);
    drop(other_store);
    assert!(!open_store(&fixture).1.is_disk_trusted);
    assert!(open_other().1.is_disk_trusted);
}

//! A write that the kernel cuts short, as on a full disk.

mod common;

use std::{env, fs, process::Command, sync::mpsc};

use common::*;
use nilvara_storage::{StorageError, StoreOptions};

const CHILD_VARIABLE: &str = "NILVARA_TEST_FILE_SIZE_LIMITED";

#[test]
fn only_a_failed_log_write_stops_all_writes_and_loses_nothing_committed() {
    if env::var_os(CHILD_VARIABLE).is_none() {
        let mut child = Command::new("sh");
        child.args(["-c", r#"trap "" XFSZ; ulimit -f 64; exec "$0""#]).arg(env::current_exe().unwrap());
        let output = child.env(CHILD_VARIABLE, "1").output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success() && report.contains("1 passed"), "{report}");
        return;
    }
    let fixture = Fixture::new(100, 6, StoreOptions::default());
    let (mut store, _) = fixture.open_store().unwrap();
    fixture.commit_heights(&mut store, 1..=2).unwrap();
    let (started_sender, started_receiver) = mpsc::channel();
    let oversized_chunks = [vec![0; 1 << 20]].into_iter().inspect(move |_| started_sender.send(()).unwrap());
    store.write_snapshot(fixture.create_metadata(1), oversized_chunks).unwrap();
    started_receiver.recv().unwrap();
    store.write_snapshot(fixture.create_metadata(2), create_chunks(2).into_iter()).unwrap();
    wait_until(|| store.create_reader().get_snapshot(2).is_some());
    assert_eq!(fs::read_dir(fixture.path().join("snapshots")).unwrap().count(), 1);

    let error = fixture.commit_heights(&mut store, 3..=100).unwrap_err();
    assert!(matches!(&error, StorageError::Io { path, .. } if path.starts_with(fixture.path())), "{error}");
    let reader = store.create_reader();
    let stored_height = reader.get_stored_height();
    assert!(stored_height > 0);
    for result in [
        store.append_block(fixture.get_block(99)),
        store.append_signing_state(b"state"),
        fixture.append_finalization(&mut store, 1..=1),
        store.write_snapshot(fixture.create_metadata(1), std::iter::empty()),
        fixture.install_snapshot(&mut store, 99, 4),
        store.prune_below(1),
        store.commit(),
    ] {
        assert!(matches!(result, Err(StorageError::Poisoned(_))), "{result:?}");
    }
    fixture.assert_held(&reader, 1..=stored_height);
    drop(store);

    let (store, recovered) = fixture.open_store().unwrap();
    assert_eq!((recovered.stored_height, recovered.signing_state), (stored_height, None));
    fixture.assert_held(&store.create_reader(), 1..=stored_height);
}

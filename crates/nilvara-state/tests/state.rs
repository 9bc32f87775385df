//! Compares a record set, on disk and behind a small cache, with a map, and damages its files.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use nilvara_state::*;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

/// The group and the member.
type ModelKey = (u32, u32);
type Model = BTreeMap<ModelKey, Vec<u8>>;

fn create_key((group, member): ModelKey) -> Key {
    Key::new(1, &group.to_le_bytes(), member)
}

fn open_backend(directory: &Path, reserved_bytes: u64) -> DiskBackend {
    DiskBackend::open(DiskOptions {
        directory: directory.into(),
        cache_bytes: 1 << 20,
        reserved_bytes,
        read_available_bytes: |_| 1 << 40,
        initialize_thread: || {},
    })
    .unwrap()
}

fn load_model(backend: &dyn Backend, model: &Model) -> RecordSet {
    let mut loader = BulkLoader::new(backend);
    loader.append_node(Node::ROOT, model.iter().map(|(&key, value)| Record::new(&create_key(key), value)));
    loader.finish().unwrap()
}

fn compute_manifest(model: &Model) -> Manifest {
    load_model(&MemoryBackend::default(), model).build_manifest(&Overlay::default())
}

/// An empty value removes its key.
fn change_model(model: &mut Model, values: impl IntoIterator<Item = (ModelKey, Vec<u8>)>) -> Arc<ChangeList> {
    let change_value = |(key, value): (ModelKey, Vec<u8>)| {
        let new = Record::new(&create_key(key), &value);
        let old = if value.is_empty() { model.remove(&key) } else { model.insert(key, value) };
        Change { old: Record::new(&create_key(key), &old.unwrap_or_default()), new }
    };
    ChangeList::new(BTreeMap::from_iter(values).into_iter().map(change_value).collect())
}

fn apply_changes(records: &mut RecordSet, changes: &Arc<ChangeList>) {
    records.apply_changes(std::slice::from_ref(changes), |write_records| write_records());
}

/// Half of the keys are in group 0, as if they were ground into one range.
fn generate_changes(model: &mut Model, rng: &mut ChaCha8Rng, removal_probability: f64) -> Arc<ChangeList> {
    let generate_value = |_| {
        let key = if rng.random() { (0, rng.random_range(0..400)) } else { (rng.random_range(1..400), 0) };
        let length = if rng.random_bool(removal_probability) { 0 } else { rng.random_range(1..MAX_VALUE_BYTES) };
        (key, vec![rng.random(); length])
    };
    change_model(model, (0..150).map(generate_value).collect::<Vec<_>>())
}

fn read_chunks(manifest: &Manifest, checkpoint: &dyn Checkpoint) -> Vec<Vec<u8>> {
    (0..manifest.count_chunks()).map(|index| manifest.read_chunk(checkpoint, index).unwrap().unwrap()).collect()
}

fn assert_records(records: &RecordSet, model: &Model) {
    for key in (0..400).flat_map(|index| [(0, index), (index, 0)]) {
        assert!(
            records.cache().read_record(&create_key(key)).value() == model.get(&key).map_or(&[][..], Vec::as_slice),
            "{key:?}"
        );
    }
    let members = records.cache().scan_group(&create_key((0, 0))).into_iter().map(|record| (0, record.member()));
    assert!(members.eq(model.range(..(1, 0)).map(|entry| *entry.0)));
}

#[test]
fn the_manifest_depends_only_on_the_records_through_growth_forks_restarts_and_imports() {
    let (directory, mut rng, mut model) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1), Model::new());
    let backend = open_backend(directory.path(), 0);
    let (mut records, mut chunk_counts) = (load_model(&backend, &model), Vec::new());
    for (round, removal_probability) in [0.0, 0.1, 0.1, 0.5, 1.0, 1.0, 0.0].into_iter().enumerate() {
        let mut overlay = Overlay::default();
        let blocks = [(); 3].map(|()| generate_changes(&mut model, &mut rng, removal_probability));
        for changes in &blocks {
            overlay.apply_changes(changes);
            records.prepare_manifest(&overlay);
        }
        let rival = generate_changes(&mut model.clone(), &mut rng, 0.0);
        overlay.apply_changes(&rival);
        records.build_manifest(&overlay);
        overlay.revert_changes(&rival);
        let manifest = compute_manifest(&model);
        for changes in &blocks {
            assert_eq!(records.build_manifest(&overlay), manifest);
            apply_changes(&mut records, changes);
            overlay.finalize_changes(changes);
        }
        assert_records(&records, &model);

        overlay.apply_changes(&rival);
        records.prepare_manifest(&overlay);
        let checkpoint = records.create_checkpoint("test");
        apply_changes(&mut records, &rival);
        let mut chunks = Vec::from_iter(read_chunks(&manifest, &*checkpoint).into_iter().enumerate());
        assert!(chunks.iter().all(|chunk| chunk.1.len() <= MAX_CHUNK_BYTES));
        chunk_counts.push(chunks.len());
        records = if round % 2 == 0 {
            backend.restore_checkpoint(&backend.list_checkpoints().unwrap()[0].1, &manifest).unwrap()
        } else {
            let mut importer = ChunkImporter::new(manifest, &backend);
            chunks.shuffle(&mut rng);
            chunks.iter().for_each(|(index, bytes)| importer.add_chunk(*index, bytes, |_| true).unwrap());
            importer.finish().unwrap()
        };
        assert_records(&records, &model);
    }
    assert!(chunk_counts[2] > 80 && chunk_counts[5] < 4, "{chunk_counts:?}");
}

#[test]
fn a_chunk_with_a_missing_repeated_or_moved_record_is_refused() {
    let model = Model::from_iter((0..3).map(|member| ((0, member + 1), vec![7])));
    let (manifest, checkpoint) =
        (compute_manifest(&model), load_model(&MemoryBackend::default(), &model).create_checkpoint(""));
    let chunk = read_chunks(&manifest, &*checkpoint).concat();
    let records = Vec::from_iter(chunk.chunks(chunk.len() / 3));
    for indexes in [&[0, 1][..], &[0, 1, 1], &[0, 2, 1], &[0, 1, 2, 2], &[]] {
        assert!(
            !manifest.verify_chunk(0, &Vec::from_iter(indexes.iter().map(|&index| records[index])).concat()),
            "{indexes:?}"
        );
    }
    for index in 0..chunk.len() {
        let mut altered = chunk.clone();
        altered[index] ^= 1;
        assert!(!manifest.verify_chunk(0, &altered), "{index}");
    }
    let mut importer = ChunkImporter::new(manifest, &MemoryBackend::default());
    assert_eq!(importer.add_chunk(0, &chunk, |record| record.member() != 2), Err(InvalidChunk));
    assert_eq!(importer.add_chunk(0, &chunk, |_| true), Ok(()));
}

#[test]
fn concurrent_prefetches_never_cache_an_outdated_record() {
    let (directory, mut model) = (tempfile::tempdir().unwrap(), Model::new());
    let mut records = load_model(&open_backend(directory.path(), 0), &model);
    let (cache, is_stopped) = (records.cache().clone(), AtomicBool::new(false));
    let keys = Vec::from_iter((0..400).map(|group| create_key((group, 0))));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_stopped.load(Ordering::Relaxed) {
                cache.read_records(&keys);
            }
        });
        let is_current = (0..60).all(|round| {
            let groups = (round % 4..400).step_by(4);
            apply_changes(
                &mut records,
                &change_model(&mut model, groups.map(|group| ((group, 0), vec![round as u8; 4_000]))),
            );
            model.iter().all(|(&key, value)| cache.read_record(&create_key(key)).value() == value)
        });
        is_stopped.store(true, Ordering::Relaxed);
        assert!(is_current);
    });
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// Leaves one retained checkpoint with several tables in `directory`.
fn write_checkpoint(directory: &Path) -> (Model, Arc<dyn Checkpoint>) {
    let mut model = Model::from_iter((0..400).map(|group| ((group, 0), vec![1; 20])));
    let mut records = load_model(&open_backend(directory, 0), &model);
    apply_changes(
        &mut records,
        &change_model(&mut model, (0..100).map(|group| ((group, 0), vec![2; group as usize % 2]))),
    );
    let checkpoint = records.create_checkpoint("test");
    checkpoint.wait_for_result().unwrap();
    checkpoint.set_retained(true);
    (model, checkpoint)
}

#[test]
fn a_damaged_file_gives_an_error_and_never_a_wrong_record() {
    let (source, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let model = write_checkpoint(source.path()).0;
    let mut entries = fs::read_dir(source.path()).unwrap().map(|entry| entry.unwrap());
    let name = entries.find(|entry| entry.file_name().to_str().unwrap().starts_with("test")).unwrap().file_name();
    let paths = list_files(&source.path().join(&name));
    let (manifest, mut read_failure_count) = (compute_manifest(&model), 0);
    for (damaged_path, trial) in paths.iter().flat_map(|path| (0..40).map(move |trial| (path, trial))) {
        let directory = tempfile::tempdir().unwrap();
        for path in paths.iter().filter(|&path| path != damaged_path || trial > 0) {
            let (target, mut bytes) =
                (directory.path().join(path.strip_prefix(source.path()).unwrap()), fs::read(path).unwrap());
            // The metadata of a table is at its end.
            let index =
                rng.random_range(if trial % 2 == 0 { 0 } else { bytes.len().saturating_sub(1_500) }..bytes.len());
            match trial {
                _ if path != damaged_path => {}
                1..4 => bytes.truncate(index),
                _ => bytes[index] ^= 1 << rng.random_range(0..8),
            }
            fs::create_dir_all(target.parent().unwrap()).unwrap();
            fs::write(target, bytes).unwrap();
        }
        let backend = open_backend(directory.path(), 0);
        let checkpoint = backend.list_checkpoints().unwrap().remove(0).1;
        let result = checkpoint.verify_records(&manifest);
        assert!(matches!(result, Err(StoreError::Damaged(_))), "{damaged_path:?}, {trial}: {result:?}");
        backend.clear_damage();
        // A large state starts without that verification.
        let Ok(records) = backend.restore_checkpoint(&checkpoint, &manifest) else { continue };
        let read_values = || {
            Vec::from_iter((0..400).map(|group| records.cache().read_record(&create_key((group, 0))).value().to_vec()))
        };
        if let Ok(values) = std::panic::catch_unwind(std::panic::AssertUnwindSafe(read_values)) {
            assert!(
                (0..400).map(|group| model.get(&(group, 0)).cloned().unwrap_or_default()).eq(values),
                "{damaged_path:?}"
            );
        } else {
            assert!(backend.has_damage());
            read_failure_count += 1;
        }
    }
    assert!(read_failure_count > 10, "{read_failure_count}");
}

#[test]
fn without_space_a_checkpoint_fails_and_the_changes_stay_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let (mut model, _) = write_checkpoint(directory.path());
    let backend = open_backend(directory.path(), u64::MAX / 2);
    let mut records =
        backend.restore_checkpoint(&backend.list_checkpoints().unwrap()[0].1, &compute_manifest(&model)).unwrap();
    for round in 1..4 {
        apply_changes(
            &mut records,
            &change_model(&mut model, (0..50).map(|member| ((0, member * round), vec![round as u8; 30]))),
        );
        assert_eq!(records.create_checkpoint("next").wait_for_result(), Err(StoreError::OutOfSpace));
        assert_records(&records, &model);
    }
    assert_eq!((backend.list_checkpoints().unwrap().len(), records.check_writes()), (1, Ok(())));
    for member in 0..40 {
        apply_changes(&mut records, &change_model(&mut model, [((0, member), vec![9; MAX_VALUE_BYTES])]));
    }
    assert_eq!(records.check_writes(), Err(StoreError::OutOfSpace));
    assert_records(&records, &model);
}

#[test]
fn the_working_space_covers_a_compaction_of_the_whole_tree() {
    let directory = tempfile::tempdir().unwrap();
    let (backend, model) =
        (open_backend(directory.path(), 0), Model::from_iter((0..100).map(|group| ((group, 0), vec![1; 10_000]))));
    load_model(&backend, &model).create_checkpoint("test").wait_for_result().unwrap();
    assert!((2_000_000..2_200_000).contains(&backend.get_working_bytes()), "{}", backend.get_working_bytes());
}

#[test]
fn concurrent_reads_of_a_large_tree_keep_the_order_of_their_keys() {
    let directory = tempfile::tempdir().unwrap();
    let model = Model::from_iter((0..1_200).map(|group| ((group, 0), vec![group as u8; 30_000])));
    let records = load_model(&open_backend(directory.path(), 0), &model);
    for groups in [0..17, 17..50, 0..1_300] {
        let values = records.cache().read_records(&Vec::from_iter(groups.clone().map(|group| create_key((group, 0)))));
        let expected = groups.map(|group| model.get(&(group, 0)).map_or(&[][..], Vec::as_slice));
        assert!(values.iter().map(Record::value).eq(expected));
    }
}

/// Blocks hold many records, a group spans many blocks, and the filters of the upper tables have false positives.
#[test]
fn reads_from_the_disk_find_the_newest_value_or_removal_of_every_key() {
    let (directory, mut rng) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(1));
    let keys = Vec::from_iter((0..10_000).flat_map(|index| [(0, index), (index + 1, 0)]));
    let mut model = Model::from_iter(keys.iter().step_by(3).map(|&key| (key, vec![0; 40])));
    let backend = open_backend(directory.path(), 0);
    let mut records = load_model(&backend, &model);
    for round in 1..8 {
        let generate_value = |_| (keys[rng.random_range(0..keys.len())], vec![round; 40 * rng.random_range(0..2)]);
        apply_changes(&mut records, &change_model(&mut model, (0..3_000).map(generate_value)));
        let (manifest, checkpoint) = (records.build_manifest(&Overlay::default()), records.create_checkpoint("test"));
        checkpoint.wait_for_result().unwrap();
        let restored = backend.restore_checkpoint(&backend.list_checkpoints().unwrap()[0].1, &manifest).unwrap();
        for records in [&restored, &records] {
            let values = records.cache().read_records(&Vec::from_iter(keys.iter().copied().map(create_key)));
            let expected = keys.iter().map(|key| model.get(key).map_or(&[][..], Vec::as_slice));
            assert!(values.iter().map(Record::value).eq(expected), "round {round}");
        }
    }
}

#[test]
fn opening_deletes_only_the_stores_of_other_processes() {
    let directory = tempfile::tempdir().unwrap();
    let (mut records, other_path) =
        (load_model(&open_backend(directory.path(), 0), &Model::new()), directory.path().join("temporary-0"));
    fs::create_dir(&other_path).unwrap();
    open_backend(directory.path(), 0);
    assert_eq!((other_path.exists(), records.create_checkpoint("test").wait_for_result()), (false, Ok(())));
}

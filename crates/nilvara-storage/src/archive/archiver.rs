//! The one thread that writes the archive and the catalog. No failure of it affects the log.

use std::{
    sync::{Arc, atomic::Ordering},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, RecvTimeoutError, TryRecvError};
use nilvara_types::Genesis;

use super::{
    Archive,
    access::allow_archive_reads,
    bucket::{Bucket, BucketError},
    import::ImportState,
    inspection::InspectionState,
    packing::PackingState,
    relocation::Relocation,
    served_history::Extractor,
};
use crate::{Result, StorageError, StoreReader};

pub const POLL_INTERVAL: Duration = Duration::from_millis(250);
pub const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Dropping it waits for the threads, which end once their `close_signal` is disconnected.
pub struct ArchiverThread(Vec<JoinHandle<()>>);

impl ArchiverThread {
    fn spawn_thread(reader: &StoreReader, run_steps: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
        let initialize_thread = reader.options.initialize_thread;
        let thread = thread::Builder::new().name("archive".into()).spawn(move || {
            initialize_thread();
            allow_archive_reads(run_steps)
        });
        thread.expect("the process can start a thread")
    }

    /// Without an archive, threads only keep the history of served accounts, and watch the packs of an earlier run.
    pub fn spawn(reader: &StoreReader, genesis: &Genesis, close_signal: Receiver<()>) -> Self {
        let extractor_thread = reader.find_written_extracts().map(|history| {
            let extractor = Extractor::new(reader.clone(), history.clone(), close_signal.clone());
            Self::spawn_thread(reader, || extractor.run_steps())
        });
        let archive_thread = reader.archive.clone().map(|archive| {
            if reader.options.archive.is_none() {
                let own_reader = reader.clone();
                return Self::spawn_thread(reader, move || own_reader.inspect_unused_archive(&archive, &close_signal));
            }
            let add_signal = |bucket: &Bucket| bucket.with_close_signal(close_signal.clone());
            let archiver = Archiver {
                reader: reader.clone(),
                genesis: genesis.clone(),
                bucket: add_signal(&archive.bucket),
                import_buckets: [&archive.bucket].into_iter().chain(&archive.sources).map(add_signal).collect(),
                relocation: (archive.earlier_bucket.as_ref()).map(|bucket| Relocation {
                    earlier_bucket: add_signal(bucket),
                    next_height: 0,
                    skipped_height: None,
                }),
                archive,
                close_signal,
                packing: PackingState::default(),
                import: ImportState::default(),
                inspection: InspectionState::default(),
            };
            Self::spawn_thread(reader, || archiver.run_steps())
        });
        Self(extractor_thread.into_iter().chain(archive_thread).collect())
    }
}

impl Drop for ArchiverThread {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| drop(thread.join()));
    }
}

pub struct Archiver {
    pub reader: StoreReader,
    pub archive: Arc<Archive>,
    pub genesis: Genesis,
    pub bucket: Bucket,
    /// The own archive, and then the sources.
    pub import_buckets: Vec<Bucket>,
    close_signal: Receiver<()>,
    pub packing: PackingState,
    pub import: ImportState,
    pub inspection: InspectionState,
    pub relocation: Option<Relocation>,
}

/// Returns whether it has made progress, so that it may have more to do at once.
type Step = fn(&mut Archiver) -> Result<bool>;

impl Archiver {
    fn run_steps(mut self) {
        let steps: [(&str, Step); 9] = [
            ("inspect the archive", Self::inspect_next_pack),
            ("archive blocks", Self::pack_next_heights),
            ("delete archived blocks from the local disk", Self::release_local_blocks),
            ("copy blocks from an archive", Self::import_next_pack),
            ("repair the archive", Self::repair_next_pack),
            ("update the history of served accounts", Self::update_next_extract),
            ("delete the replaced history of served accounts", Self::clean_next_epoch),
            ("copy the archive to its configured location", Self::relocate_next_pack),
            ("record the stored heights", |archiver| archiver.reader.update_expected_heights().map(|()| false)),
        ];
        let (mut retry_times, mut delay) = ([None; 9], POLL_INTERVAL);
        while self.close_signal.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
            delay = POLL_INTERVAL;
            for ((description, run_step), retry_time) in steps.iter().zip(&mut retry_times) {
                if retry_time.is_some_and(|time| Instant::now() < time) {
                    continue;
                }
                match run_step(&mut self) {
                    Ok(has_progress) => {
                        (*retry_time, delay) = (None, if has_progress { Duration::ZERO } else { delay })
                    }
                    Err(_) if self.require_open().is_err() => return,
                    Err(error) => {
                        tracing::warn!(%error, "cannot {description}");
                        *retry_time = Some(Instant::now() + RETRY_INTERVAL);
                    }
                }
            }
            self.archive.is_failing.store(retry_times[..3].iter().any(Option::is_some), Ordering::SeqCst);
        }
    }

    pub fn require_open(&self) -> Result<()> {
        match self.close_signal.try_recv() {
            Err(TryRecvError::Empty) => Ok(()),
            _ => Err(StorageError::Archive("the store is closing".into())),
        }
    }
}

/// Names the location, so it is only for the log.
pub fn create_bucket_error(bucket: &Bucket, name: &str, error: BucketError) -> StorageError {
    StorageError::Archive(format!("{name} in {:?}: {error}", bucket.location))
}

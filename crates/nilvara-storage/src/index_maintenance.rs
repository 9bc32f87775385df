//! Writes, merges, prunes and repairs the runs of an [`Index`].

use std::{
    cell::Cell,
    io,
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering},
};

use itertools::Itertools;
use nilvara_types::Payload;
use rangemap::RangeSet;

use crate::{
    Lookup, Result, StoreOptions, StoreReader, allow_archive_reads,
    directory::{read_available_bytes, require_available_bytes},
    error::PathContext,
    history::History,
    index::Index,
    index_merge_policy::list_merge_ranges,
    index_run::{Entry, Run, RunHeader, merge_entries},
    worker::{Worker, WriteFailure},
};

/// Limits the arrays that a look-up searches, and the blocks that recovery reads again.
const MAX_UNFLUSHED_BLOCKS: usize = 256;
const MAX_QUEUED_BLOCKS: usize = 16;

fn sum_run_bytes(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.header.entry_count * size_of::<Entry>() as u64).sum()
}

impl Index {
    fn write_run(&self, heights: RangeInclusive<u64>, blocks: &[impl AsRef<[Entry]>]) -> Result<Arc<Run>> {
        let (first_height, last_height) = heights.into_inner();
        let entry_count = blocks.iter().map(|entries| entries.as_ref().len() as u64).sum();
        let header = RunHeader { index_key: self.get_key(), first_height, last_height, level: 0, entry_count };
        let entries = merge_entries(blocks.iter().map(|entries| entries.as_ref().iter().copied()));
        Run::create(&self.directory, header, entries, || Ok(())).map(Arc::new)
    }

    /// Writes the blocks up to `last_height` to a run if they have reached a limit.
    fn flush_blocks(&self, last_height: u64, flush_entry_count: usize) -> Result<()> {
        let view = self.get_view();
        let blocks = view.blocks.iter().take_while(|block| block.height <= last_height);
        let blocks: Vec<_> = blocks.map(|block| &*block.entries).collect();
        let entry_count: usize = blocks.iter().map(|entries| entries.len()).sum();
        if entry_count >= flush_entry_count || blocks.len() >= MAX_UNFLUSHED_BLOCKS {
            let run = self.write_run(view.flushed_height + 1..=last_height, &blocks)?;
            self.update_view(|view| {
                view.runs.push(run);
                view.blocks.drain(..blocks.len());
                view.flushed_height = last_height;
            });
        }
        Ok(())
    }

    /// Indexes the log's blocks that no run covers. A placeholder covers damaged ones until peers have replaced them.
    pub fn add_unflushed_blocks(&self, history: &History, options: &StoreOptions) -> Result<()> {
        let heights = history.list_log_heights(self.get_flushed_height() + 1);
        for height in heights.filter(|height| *height > self.get_flushed_height()) {
            match history.read_executed_block(height) {
                Ok(Lookup::Found((executed, _))) => {
                    self.push_block(height, executed.payload);
                    self.flush_blocks(height, options.index_flush_entry_count)?;
                }
                Ok(_) => {}
                Err(error) if error.is_damage() => {
                    let last_height = history.view.read().get_stored_height().min(height + MAX_UNFLUSHED_BLOCKS as u64);
                    let run = Run::create_placeholder(
                        &self.directory,
                        self.get_key(),
                        self.get_flushed_height() + 1..=last_height,
                    )?;
                    self.update_view(|view| {
                        view.runs.push(run.into());
                        view.blocks.clear();
                        view.flushed_height = last_height;
                    });
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Writes runs that cover `range`, from the stored blocks at `heights`. In an index with gaps, no run covers a block
    /// that is not held, so that it is indexed once it is fetched.
    fn build_runs(
        &self,
        reader: &StoreReader,
        range: RangeInclusive<u64>,
        heights: impl Iterator<Item = u64>,
        options: &StoreOptions,
    ) -> Result<Vec<Arc<Run>>> {
        let (mut first_height, last_height) = range.into_inner();
        let (mut runs, mut blocks, mut entry_count) = (Vec::new(), Vec::new(), 0);
        for height in heights.take_while(|height| *height <= last_height) {
            self.require_open()?;
            if entry_count >= options.index_flush_entry_count && first_height < height {
                runs.push(self.write_run(first_height..=height - 1, &std::mem::take(&mut blocks))?);
                (first_height, entry_count) = (height, 0);
            }
            let lookup = reader.history.read_executed_block(height).or_else(|error| match error.is_damage() {
                // Its pack may be intact.
                true => allow_archive_reads(|| reader.read_executed_block(height)).map_err(|_| error),
                false => Err(error),
            });
            if let Lookup::Found((executed, _)) = lookup? {
                let entries = self.build_entries(height, &executed.payload);
                entry_count += entries.len();
                blocks.push(entries);
            } else if self.allows_gaps {
                if first_height < height {
                    runs.push(self.write_run(first_height..=height - 1, &std::mem::take(&mut blocks))?);
                }
                (first_height, entry_count) = (height + 1, 0);
            }
        }
        if first_height <= last_height {
            runs.push(self.write_run(first_height..=last_height, &blocks)?);
        }
        Ok(runs)
    }

    /// Indexes the part of the fetched tier's `heights` that no run covers.
    pub fn add_heights(
        &self,
        reader: &StoreReader,
        heights: RangeInclusive<u64>,
        options: &StoreOptions,
    ) -> Result<()> {
        let first_height = self.get_view().runs.iter().fold(*heights.start(), |height, run| {
            if run.header.get_heights().contains(&height) { run.header.last_height + 1 } else { height }
        });
        let next_run_height =
            self.get_view().runs.iter().map(|run| run.header.first_height).find(|next| *next > first_height);
        let range = first_height..=next_run_height.map_or(u64::MAX, |height| height - 1).min(*heights.end());
        if range.is_empty() {
            return Ok(());
        }
        self.replace_runs(&[], self.build_runs(reader, range.clone(), range.clone(), options)?)?;
        self.add_heights(reader, range.end() + 1..=*heights.end(), options)
    }

    /// Rebuilds the log's runs that overlap `heights`. Look-ups fail in those that cannot be rebuilt yet.
    pub fn rebuild_runs(&self, reader: &StoreReader, heights: &RangeSet<u64>, options: &StoreOptions) -> Result<()> {
        let mut runs = self.get_view().runs.clone();
        runs.retain(|run| heights.overlaps(&(run.header.first_height..run.header.last_height + 1)));
        if runs.is_empty() {
            return Ok(());
        }
        tracing::info!(?heights, "indexing the blocks of restored log segments");
        for run in runs {
            let placeholder = Run::create_placeholder(&self.directory, self.get_key(), run.header.get_heights())?;
            self.replace_runs(&[run], vec![placeholder.into()])?;
        }
        postpone_failure(self.repair_runs(reader, |height| reader.history.list_log_heights(height), options))
    }

    /// Replaces the damaged runs. `list_heights` gives the held heights of this index from its argument on.
    fn repair_runs<Heights: Iterator<Item = u64>>(
        &self,
        reader: &StoreReader,
        list_heights: impl Fn(u64) -> Heights,
        options: &StoreOptions,
    ) -> Result<()> {
        for run in self.get_view().runs.iter().filter(|run| run.is_damaged.load(Ordering::Relaxed)) {
            let heights = run.header.get_heights();
            tracing::warn!(?heights, "rebuilding a damaged index run from the stored blocks");
            let runs = self.build_runs(reader, heights, list_heights(run.header.first_height), options)?;
            self.replace_runs(std::slice::from_ref(run), runs)?;
        }
        Ok(())
    }

    /// Deletes the runs that satisfy `is_unused`, and performs every merge of intact runs that fits on the disk.
    fn compact_runs(&self, is_unused: impl Fn(&RunHeader) -> bool, options: &StoreOptions) -> Result<()> {
        let unused_runs = self.get_view().runs.iter().filter(|run| is_unused(&run.header)).cloned().collect_vec();
        self.replace_runs(&unused_runs, Vec::new())?;
        drop(unused_runs);
        loop {
            let usable_bytes = read_available_bytes(&self.directory)?.saturating_sub(options.reserved_bytes);
            let runs = self.get_view().runs.clone();
            let headers = runs.iter().map(|run| run.header).collect_vec();
            // Only the fetched tier's index allows gaps, and the backfill extends it downward.
            let ranges = list_merge_ranges(&headers, options.max_index_level, self.allows_gaps);
            let inputs = ranges.into_iter().map(|range| &runs[range]).find(|inputs| {
                sum_run_bytes(inputs) < usable_bytes && !inputs.iter().any(|run| run.is_damaged.load(Ordering::Relaxed))
            });
            let Some(inputs) = inputs else { return Ok(()) };
            self.merging_bytes.store(sum_run_bytes(inputs), Ordering::SeqCst);
            let result = self
                .merge_runs(inputs, options.reserved_bytes)
                .and_then(|run| self.replace_runs(inputs, vec![run.into()]));
            drop(runs);
            self.merging_bytes.store(0, Ordering::SeqCst);
            result?;
        }
    }

    fn merge_runs(&self, inputs: &[Arc<Run>], reserved_bytes: u64) -> Result<Run> {
        let header = RunHeader {
            last_height: inputs[inputs.len() - 1].header.last_height,
            level: inputs[0].header.level + 1,
            entry_count: inputs.iter().map(|run| run.header.entry_count).sum(),
            ..inputs[0].header
        };
        let read_error = Cell::new(None);
        let unwrap_batch = |batch: Result<Vec<Entry>>| batch.map_err(|error| read_error.set(Some(error))).ok();
        let entries = merge_entries(inputs.iter().map(|run| run.read_batches().map_while(unwrap_batch).flatten()));
        Run::create(&self.directory, header, entries, || {
            self.require_open()?;
            require_available_bytes(&self.directory, reserved_bytes)?;
            read_error.take().map_or(Ok(()), Err)
        })
    }

    fn require_open(&self) -> Result<()> {
        if self.is_closing.load(Ordering::SeqCst) {
            return Err(io::Error::other("the store is closing")).with_path(&self.directory);
        }
        Ok(())
    }

    fn replace_runs(&self, removed: &[Arc<Run>], added: Vec<Arc<Run>>) -> Result<()> {
        self.update_view(|view| {
            view.runs.retain(|run| !removed.iter().any(|other| Arc::ptr_eq(run, other)));
            view.runs.extend(added.iter().cloned());
            view.runs.sort_by_key(|run| run.header.first_height);
        });
        // A run of the same heights has replaced the file already.
        let has_file =
            |run: &&Arc<Run>| added.iter().all(|other| other.header.get_heights() != run.header.get_heights());
        removed.iter().filter(has_file).try_for_each(|run| run.file.remove_file())
    }
}

/// The next block repeats a failed step, by when the damaged run or block may have been replaced.
fn postpone_failure(result: Result<()>) -> Result<()> {
    match result {
        Err(error) if error.is_out_of_space() || error.is_damage() => {
            tracing::warn!(%error, "postponed the maintenance of the index");
            Ok(())
        }
        result => result,
    }
}

fn maintain_indexes(reader: &StoreReader) -> Result<()> {
    let StoreReader { history, index, fetched_index, options, .. } = reader;
    let first_height = history.view.read().get_first_height();
    postpone_failure(index.repair_runs(reader, |height| history.list_log_heights(height), options))?;
    if fetched_index.get_view().runs.iter().any(|run| run.is_damaged.load(Ordering::Relaxed)) {
        let _guard = fetched_index.coverage_lock.lock();
        postpone_failure(fetched_index.repair_runs(reader, |height| height.., options))?;
    }
    postpone_failure(index.compact_runs(|run| run.last_height < first_height, options))?;
    let is_unused = |run: &RunHeader| {
        let view = history.view.read();
        let is_packed = view.packed_heights.gaps(&(run.first_height..run.last_height + 1)).next().is_none();
        let last_segment = view.fetched_segments.range(..=run.last_height).next_back();
        run.last_height < view.get_min_height().max(view.min_fetched_height.min(first_height))
            || is_packed && last_segment.is_none_or(|(_, segment)| segment.number < run.first_height)
    };
    postpone_failure(fetched_index.compact_runs(is_unused, options))
}

/// Adds blocks to the log's [`Index`], and owns the threads of both indexes.
pub struct IndexWriter {
    reader: StoreReader,
    flusher: Worker<u64>,
}

impl IndexWriter {
    pub fn spawn(reader: &StoreReader, failure: &WriteFailure) -> Self {
        let (merged, flushed, options) = (reader.clone(), reader.clone(), &reader.options);
        let merger =
            Worker::spawn("index-merge", 1, options, failure.clone(), move |()| match maintain_indexes(&merged) {
                Err(_) if merged.index.require_open().is_err() => Ok(()),
                result => result,
            });
        merger.replace_job(());
        let flusher = Worker::spawn("index-flush", MAX_QUEUED_BLOCKS, options, failure.clone(), move |height| {
            flushed.index.flush_blocks(height, flushed.options.index_flush_entry_count)?;
            merger.replace_job(());
            Ok(())
        });
        Self { reader: reader.clone(), flusher }
    }

    /// Makes a durable final block searchable at once. Heights must ascend.
    pub fn add_block(&self, height: u64, payload: Payload) {
        self.reader.index.push_block(height, payload);
        self.flusher.enqueue_job(height);
    }
}

impl Drop for IndexWriter {
    fn drop(&mut self) {
        for index in [&self.reader.index, &self.reader.fetched_index] {
            index.is_closing.store(true, Ordering::SeqCst);
        }
    }
}

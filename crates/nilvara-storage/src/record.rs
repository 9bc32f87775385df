//! Files of checksummed records.
//!
//! A record is a header (kind and length) and a content. Both are stored as pages of at most [`PAGE_BYTES`], each
//! followed by a CRC-32, so any byte range of a record can be verified without reading the rest.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::encode;

use crate::{
    Result, StorageError,
    directory::{TEMPORARY_EXTENSION, remove_file, sync_parent_directory},
    error::{PathContext, repeat_failed_read},
    mount_guard::check_mount,
};

pub const PAGE_BYTES: usize = 1024;
const CHECKSUM_BYTES: usize = 4;
const STORED_PAGE_BYTES: usize = PAGE_BYTES + CHECKSUM_BYTES;
const HEADER_BYTES: u64 = 9;
const BUFFER_BYTES: usize = 256 << 10;

/// Limits the dirty pages of a large background file, behind which an fsync of the log may have to wait.
const BACKGROUND_SYNC_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecordKind {
    LogState,
    Block,
    Finalization,
    /// Written only in storage format 1.
    LegacySigningState,
    Evidence,
    Commit,
    /// A record outside the log, whose position in its file determines its type.
    Value,
    /// Of storage format 2.
    Signer,
    Reporting,
    /// The `LogState` of a compacted segment.
    CompactedLogState,
    RecordTable,
    Signing,
    UnsignedState,
    /// No longer written, and ignored.
    UnboundedHeight,
    /// Of storage format 5.
    Payload,
}

#[cfg(test)]
thread_local! {
    /// What a power loss leaves of the file that this thread has synced last.
    pub static SYNCED_IMAGE: std::cell::Cell<Vec<u8>> = const { std::cell::Cell::new(Vec::new()) };
}

/// Paged bytes in a file. `length` excludes the checksums.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub offset: u64,
    pub length: u64,
}

impl Extent {
    pub fn get_end_offset(&self) -> u64 {
        self.offset + self.length + self.length.div_ceil(PAGE_BYTES as u64) * CHECKSUM_BYTES as u64
    }
}

/// The checksum depends on `offset`, so that a page written at the wrong offset is invalid.
fn compute_checksum(offset: u64, page: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new_with_initial(offset as u32);
    hasher.update(page);
    hasher.finalize().to_le_bytes()
}

pub struct RecordFile {
    pub path: PathBuf,
    file: File,
}

impl RecordFile {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self { path: path.to_owned(), file: repeat_failed_read(|| File::open(path)).with_path(path)? })
    }

    pub fn open_writable(path: &Path) -> Result<Self> {
        let file = repeat_failed_read(|| File::options().read(true).write(true).open(path));
        check_mount(path)?;
        Ok(Self { path: path.to_owned(), file: file.with_path(path)? })
    }

    pub fn create_corruption_error(&self, offset: u64, cause: impl ToString) -> StorageError {
        StorageError::Corrupt { path: self.path.clone(), offset, cause: cause.to_string() }
    }

    fn read_unverified(&self, offsets: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        match repeat_failed_read(|| self.file.read_exact_at(&mut bytes, offsets.start)) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(self.create_corruption_error(offsets.start, format!("the file ends before offset {}", offsets.end)))
            }
            result => result.map(|()| bytes).with_path(&self.path),
        }
    }

    /// Reads and verifies the bytes of `extent` in `range`.
    pub fn read_range(&self, extent: Extent, range: Range<u64>) -> Result<Vec<u8>> {
        if range.start > range.end || range.end > extent.length {
            let cause = format!("range {range:?} lies outside the record of {} bytes", extent.length);
            return Err(self.create_corruption_error(extent.offset, cause));
        }
        let (first_page, end_page) = (range.start / PAGE_BYTES as u64, range.end.div_ceil(PAGE_BYTES as u64));
        let start_offset = extent.offset + first_page * STORED_PAGE_BYTES as u64;
        let end_offset = extent.get_end_offset().min(extent.offset + end_page * STORED_PAGE_BYTES as u64);
        let mut bytes = self.read_unverified(start_offset..end_offset)?;
        let (mut skipped_length, mut output_length) = (range.start as usize % PAGE_BYTES, 0);
        for page_start in (0..bytes.len()).step_by(STORED_PAGE_BYTES) {
            let page_end = bytes.len().min(page_start + STORED_PAGE_BYTES) - CHECKSUM_BYTES;
            let offset = start_offset + page_start as u64;
            if bytes[page_end..][..CHECKSUM_BYTES] != compute_checksum(offset, &bytes[page_start..page_end]) {
                return Err(self.create_corruption_error(offset, "checksum mismatch"));
            }
            let source = page_start + std::mem::take(&mut skipped_length)..page_end;
            bytes.copy_within(source.clone(), output_length);
            output_length += source.len();
        }
        bytes.truncate((range.end - range.start) as usize);
        Ok(bytes)
    }

    pub fn read_extent(&self, extent: Extent) -> Result<Vec<u8>> {
        self.read_range(extent, 0..extent.length)
    }

    pub fn decode_range<T: BorshDeserialize>(&self, extent: Extent, range: Range<u64>) -> Result<T> {
        borsh::from_slice(&self.read_range(extent, range)?)
            .map_err(|error| self.create_corruption_error(extent.offset, error))
    }

    pub fn decode_extent<T: BorshDeserialize>(&self, extent: Extent) -> Result<T> {
        self.decode_range(extent, 0..extent.length)
    }

    pub fn read_length(&self) -> Result<u64> {
        Ok(repeat_failed_read(|| self.file.metadata()).with_path(&self.path)?.len())
    }

    pub fn check_min_length(&self, min_length: u64) -> Result<()> {
        match self.read_length()? {
            length if length < min_length => {
                Err(self.create_corruption_error(length, format!("the file ends before offset {min_length}")))
            }
            _ => Ok(()),
        }
    }

    /// Returns the kind and the content's extent of the record at `offset`.
    pub fn read_header(&self, offset: u64) -> Result<(RecordKind, Extent)> {
        let header = Extent { offset, length: HEADER_BYTES };
        let (kind, length) = self.decode_extent(header)?;
        let content = Extent { offset: header.get_end_offset(), length };
        let file_length = self.read_length()?;
        if length > file_length || content.get_end_offset() > file_length {
            let cause = format!("the record of {length} bytes extends past the file's end at {file_length}");
            return Err(self.create_corruption_error(offset, cause));
        }
        Ok((kind, content))
    }

    pub fn write_page(&self, offset: u64, page: &[u8]) -> Result<()> {
        self.write_padded_page(offset, page, 0)
    }

    /// Appends zeros to the page and its checksum, up to `min_length` bytes.
    pub fn write_padded_page(&self, offset: u64, page: &[u8], min_length: usize) -> Result<()> {
        let mut bytes = [page, &compute_checksum(offset, page)].concat();
        bytes.resize(bytes.len().max(min_length), 0);
        self.file.write_all_at(&bytes, offset).with_path(&self.path)
    }

    /// Truncates the file to `tail.end`, and makes `tail` durable. A failed fsync in an earlier process may have left
    /// those pages clean in the page cache but absent from the disk, so they are written again.
    pub fn rewrite_tail(&self, tail: Range<u64>) -> Result<()> {
        self.file.write_all_at(&self.read_unverified(tail.clone())?, tail.start).with_path(&self.path)?;
        self.file.set_len(tail.end).with_path(&self.path)?;
        self.sync_data()
    }

    pub fn sync_data(&self) -> Result<()> {
        #[cfg(test)]
        SYNCED_IMAGE.set(fs::read(&self.path).unwrap_or_default());
        self.file.sync_data().with_path(&self.path)
    }

    /// Unlinks the file, which stays readable through this value.
    pub fn remove_file(&self) -> Result<()> {
        remove_file(&self.path)
    }
}

/// Appends records through a buffer.
pub struct RecordWriter {
    file: RecordFile,
    buffer: Vec<u8>,
    buffer_offset: u64,
    synced_offset: u64,
    max_unsynced_bytes: u64,
}

impl RecordWriter {
    pub fn new(file: RecordFile, offset: u64) -> Self {
        Self { file, buffer: Vec::new(), buffer_offset: offset, synced_offset: offset, max_unsynced_bytes: u64::MAX }
    }

    pub fn file(&self) -> &RecordFile {
        &self.file
    }

    pub fn get_end_offset(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }

    pub fn has_unsynced_records(&self) -> bool {
        self.get_end_offset() > self.synced_offset
    }

    /// Leaves a hole of `length` bytes.
    pub fn skip_bytes(&mut self, length: u64) -> Result<()> {
        self.flush_buffer()?;
        self.buffer_offset += length;
        Ok(())
    }

    pub fn append_record(&mut self, kind: RecordKind, content: &[u8]) -> Result<Extent> {
        let extent = self.append_header(kind, content.len() as u64)?;
        self.append_pages(content)?;
        Ok(extent)
    }

    /// Starts a record whose `length` bytes follow through [`Self::append_pages`].
    pub fn append_header(&mut self, kind: RecordKind, length: u64) -> Result<Extent> {
        self.append_pages(&encode(&(kind, length)))?;
        Ok(Extent { offset: self.get_end_offset(), length })
    }

    /// The length of `bytes` must be a multiple of [`PAGE_BYTES`], except at the end of a record.
    pub fn append_pages(&mut self, bytes: &[u8]) -> Result<()> {
        for page in bytes.chunks(PAGE_BYTES) {
            let checksum = compute_checksum(self.get_end_offset(), page);
            self.buffer.extend_from_slice(page);
            self.buffer.extend_from_slice(&checksum);
            if self.get_end_offset() - self.synced_offset >= self.max_unsynced_bytes {
                self.sync_data()?;
            } else if self.buffer.len() >= BUFFER_BYTES {
                self.flush_buffer()?;
            }
        }
        Ok(())
    }

    pub fn flush_buffer(&mut self) -> Result<()> {
        self.file.file.write_all_at(&self.buffer, self.buffer_offset).with_path(&self.file.path)?;
        self.buffer_offset = self.get_end_offset();
        self.buffer.clear();
        Ok(())
    }

    pub fn sync_data(&mut self) -> Result<()> {
        self.flush_buffer()?;
        self.file.sync_data()?;
        self.synced_offset = self.buffer_offset;
        Ok(())
    }
}

/// Creates or replaces a file durably. A crash or a drop leaves either the complete file or the previous state.
pub struct AtomicFile {
    pub writer: RecordWriter,
    path: PathBuf,
}

impl AtomicFile {
    pub fn create(path: &Path) -> Result<Self> {
        check_mount(path)?;
        let temporary_path = path.with_added_extension(TEMPORARY_EXTENSION);
        let file = RecordFile { file: File::create(&temporary_path).with_path(&temporary_path)?, path: temporary_path };
        let writer = RecordWriter { max_unsynced_bytes: BACKGROUND_SYNC_BYTES, ..RecordWriter::new(file, 0) };
        Ok(Self { writer, path: path.to_owned() })
    }

    pub fn commit(mut self) -> Result<()> {
        self.writer.sync_data()?;
        check_mount(&self.path)?;
        fs::rename(&self.writer.file.path, &self.path).with_path(&self.path)?;
        sync_parent_directory(&self.path)
    }
}

impl Drop for AtomicFile {
    /// The temporary file is gone after a commit. If its removal fails otherwise, the next start-up repeats it.
    fn drop(&mut self) {
        self.writer.file.remove_file().ok();
    }
}

pub fn write_atomically(path: &Path, write: impl FnOnce(&mut RecordWriter) -> Result<()>) -> Result<()> {
    let mut file = AtomicFile::create(path)?;
    write(&mut file.writer)?;
    file.commit()
}

/// Like [`write_atomically`]. Opens the file before it is renamed to `path`, from where it may be deleted at once.
pub fn write_and_open_file(path: &Path, write: impl FnOnce(&mut RecordWriter) -> Result<()>) -> Result<RecordFile> {
    let mut file = AtomicFile::create(path)?;
    write(&mut file.writer)?;
    let reader = RecordFile { path: path.to_owned(), ..RecordFile::open(&file.writer.file.path)? };
    file.commit().map(|()| reader)
}

/// Replaces the file at `path` atomically and durably with the checksummed encoding of `value`.
pub fn write_value_file(path: &Path, value: &impl BorshSerialize) -> Result<()> {
    write_atomically(path, |writer| writer.append_record(RecordKind::Value, &encode(value)).map(drop))
}

pub fn read_value_file<T: BorshDeserialize>(path: &Path) -> Result<T> {
    let file = RecordFile::open(path)?;
    file.decode_extent(file.read_header(0)?.1)
}

/// Reads what [`write_value_file`] has written. Returns `None` if `path` does not exist.
pub fn read_optional_value_file<T: BorshDeserialize>(path: &Path) -> Result<Option<T>> {
    repeat_failed_read(|| path.try_exists()).with_path(path)?.then(|| read_value_file(path)).transpose()
}

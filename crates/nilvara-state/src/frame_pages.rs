//! Immutable records in pages. Pages of one size let the allocator reuse freed memory, and a write batch shares those of a block.

use std::sync::Arc;

use crate::{
    RecordView,
    memory_prefetch::prefetch_bytes,
    record::{FRAME_BYTES, append_frame, read_frame},
};

const OFFSET_BITS: u32 = 16;
/// Leaves space for the reference counts, and holds the longest frame.
const MAX_PAGE_BYTES: usize = (1 << OFFSET_BITS) - 64;
/// The frame of an ordinary account has fewer bytes.
const PREFETCHED_FRAME_BYTES: usize = 100;

/// The index of a frame's page, and then its offset there.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct FrameAddress(u32);

/// Concatenated [frames](append_frame).
pub type Page = Arc<[u8]>;

#[derive(Default)]
pub struct PageWriter {
    pages: Vec<Page>,
    open_page: Vec<u8>,
}

impl PageWriter {
    /// Appends the record whose bytes are `prefix` and `value`.
    #[inline]
    pub fn push_record(&mut self, prefix: &[u8], value: &[u8]) -> FrameAddress {
        if self.open_page.len() + FRAME_BYTES + prefix.len() + value.len() > MAX_PAGE_BYTES {
            self.close_page();
        }
        let address = u32::try_from(self.pages.len() << OFFSET_BITS | self.open_page.len());
        append_frame(&mut self.open_page, prefix, value);
        FrameAddress(address.expect("the pages have less than 4 GiB"))
    }

    pub fn finish(mut self) -> Vec<Page> {
        self.close_page();
        self.pages
    }

    fn close_page(&mut self) {
        self.pages.push(self.open_page.as_slice().into());
        self.open_page.clear();
    }
}

impl FrameAddress {
    #[inline]
    pub fn get_record(self, pages: &[Page]) -> RecordView<'_> {
        read_frame(self.get_bytes(pages))
    }

    #[inline]
    pub fn prefetch_record(self, pages: &[Page]) {
        prefetch_bytes(self.get_bytes(pages).as_ptr(), PREFETCHED_FRAME_BYTES);
    }

    #[inline]
    fn get_bytes(self, pages: &[Page]) -> &[u8] {
        &pages[(self.0 >> OFFSET_BITS) as usize][usize::from(self.0 as u16)..]
    }
}

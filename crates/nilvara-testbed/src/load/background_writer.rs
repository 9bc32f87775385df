//! Writes on a thread of its own, so that a slow disk does not delay the schedule.

use std::{
    io::{self, Write},
    sync::mpsc::{SyncSender, sync_channel},
    thread::{self, JoinHandle},
};

/// Beyond this many queued buffers, a write waits. With buffers of 1 MiB, that is 25 s of history at 30,000 transfers/s.
const MAX_BUFFER_COUNT: usize = 1_024;

type OutputThread = JoinHandle<io::Result<()>>;

/// Each write queues a copy of its buffer, so wrap it in a [`io::BufWriter`].
pub(super) struct BackgroundWriter(Option<(SyncSender<Vec<u8>>, OutputThread)>);

impl BackgroundWriter {
    pub fn new(mut output: impl Write + Send + 'static) -> Self {
        let (sender, buffers) = sync_channel::<Vec<u8>>(MAX_BUFFER_COUNT);
        let write_buffers = move || buffers.into_iter().try_for_each(|buffer| output.write_all(&buffer));
        Self(Some((sender, thread::spawn(write_buffers))))
    }

    /// Waits for the queued buffers, and returns the first error. Later writes fail.
    pub fn close_output(&mut self) -> io::Result<()> {
        let (sender, thread) = self.0.take().ok_or(io::ErrorKind::BrokenPipe)?;
        drop(sender);
        thread.join().expect("the writer's thread does not panic")
    }
}

impl Write for BackgroundWriter {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        if self.0.as_ref().is_none_or(|(sender, _)| sender.send(buffer.to_vec()).is_err()) {
            self.close_output()?;
        }
        Ok(buffer.len())
    }

    /// Does not wait. See [`Self::close_output`].
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for BackgroundWriter {
    fn drop(&mut self) {
        self.close_output().ok();
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Cursor, Read};

    use super::*;

    #[test]
    fn writes_do_not_wait_for_the_output_and_keep_their_order() {
        let (mut reader, output) = io::pipe().unwrap();
        let (mut writer, expected) =
            (BackgroundWriter::new(output), Vec::from_iter((0..100).map(|byte| [byte; 50_000])));
        expected.iter().for_each(|buffer| writer.write_all(buffer).unwrap());
        let mut actual = Vec::new();
        thread::scope(|scope| {
            scope.spawn(|| writer.close_output().unwrap());
            reader.read_to_end(&mut actual).unwrap();
        });
        assert!(actual == expected.as_flattened());
    }

    #[test]
    fn an_error_of_the_output_reaches_a_later_write_or_the_close() {
        for write_count in [1, 2 * MAX_BUFFER_COUNT] {
            let mut writer = BackgroundWriter::new(Cursor::new([0; 0]));
            let result = (0..write_count).try_for_each(|_| writer.write_all(&[1])).and_then(|()| writer.close_output());
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::WriteZero);
        }
    }
}

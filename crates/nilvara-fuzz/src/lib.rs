//! Seeded mutation tests. `NILVARA_FUZZ_ITERATIONS` sets the number of inputs per decoder.

mod mutator;

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
pub use mutator::{Format, Mutator};
use rustix::time::{ClockId, clock_gettime};

const DEFAULT_ITERATION_COUNT: usize = 3_000;
/// Borsh reserves up to 1 MiB for a byte string before it has read the content.
const BASE_ALLOCATION_BYTES: usize = 2 << 20;
const ALLOCATION_PER_INPUT_BYTE: usize = 64;

pub fn get_iteration_count() -> usize {
    let parse_count = |text: String| text.parse().expect("NILVARA_FUZZ_ITERATIONS is an integer");
    std::env::var("NILVARA_FUZZ_ITERATIONS").map_or(DEFAULT_ITERATION_COUNT, parse_count)
}

/// Passes `samples`, and then mutations of them, to `check_input`, which returns whether the input was accepted.
///
/// Panics with the input if `check_input` panics or allocates too much on this thread. Also panics if it refuses a
/// sample or accepts every mutation, since the test then does not reach the decoder.
pub fn fuzz_decoder(
    name: &str,
    format: Format,
    samples: &[impl AsRef<[u8]>],
    mut check_input: impl FnMut(&[u8]) -> bool,
) {
    assert!(samples.iter().all(|sample| check_input(sample.as_ref())), "{name} refuses an unmodified sample");
    let (mut mutator, iteration_count, mut accepted_count) = (Mutator::new(0), get_iteration_count(), 0);
    for sample in samples.iter().cycle().take(iteration_count) {
        let input = mutator.mutate_input(format, sample.as_ref());
        let run_check = || allocation_counter::measure(|| accepted_count += usize::from(check_input(&input)));
        let max_bytes = BASE_ALLOCATION_BYTES + ALLOCATION_PER_INPUT_BYTE * input.len();
        match catch_unwind(AssertUnwindSafe(run_check)).map(|usage| usage.bytes_max as usize) {
            Ok(bytes) => assert!(bytes <= max_bytes, "{name} allocates {bytes} bytes for {}", input.escape_ascii()),
            Err(_) => panic!("{name} panics on {}", input.escape_ascii()),
        }
    }
    println!("{name}: {accepted_count} of {iteration_count} mutations accepted");
    assert!(accepted_count < iteration_count, "{name} accepts every mutation");
}

/// Returns the peak of the bytes that `run_task` allocates on this thread, and its CPU time.
pub fn measure_usage(run_task: impl FnOnce()) -> (u64, Duration) {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is positive");
    let start_time = read_clock();
    (allocation_counter::measure(run_task).bytes_max, read_clock() - start_time)
}

/// Decodes `bytes`, and asserts that they are the only encoding of the value.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let value = borsh::from_slice(bytes).ok()?;
    assert!(borsh::to_vec(&value).is_ok_and(|encoding| encoding == bytes), "the value has another encoding");
    Some(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fuzz_length(handle_length: fn(usize)) {
        fuzz_decoder("length", Format::Binary, &[[0; 4]], |bytes| {
            decode_canonical::<u32>(bytes).map(|length| handle_length(length as usize)).is_some()
        });
    }

    #[test]
    #[should_panic = "length panics on"]
    fn a_panic_at_one_boundary_value_is_found() {
        fuzz_length(|length| assert_ne!(length, u32::MAX as usize));
    }

    #[test]
    #[should_panic = "length allocates"]
    fn an_allocation_of_an_unchecked_length_is_found() {
        fuzz_length(|length| drop(std::hint::black_box(Vec::<u8>::with_capacity(length.min(64 << 20)))));
    }
}

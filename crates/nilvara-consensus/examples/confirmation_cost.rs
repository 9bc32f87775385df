//! Measures `Confirmation::update_confirmations`, called after every vote, with finality advancing and through a
//! one-hour stall.

#[expect(dead_code, reason = "the tests use the rest of the module")]
#[path = "../tests/confirmation/observer.rs"]
mod observer;

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use nilvara_types::Profile;
use observer::Observer;

fn main() {
    for is_stalled in [false, true] {
        let mut observer = Observer::new(Profile::Fast.to_parameters());
        let (mut update_time, mut timer_overhead) = (Duration::ZERO, Duration::ZERO);
        while observer.now < Duration::from_hours(1) {
            if observer.mine_vote().is_some() && !is_stalled {
                observer.finalize_block(observer.confirmation.get_confirmed_tip());
            }
            timer_overhead += Instant::now().elapsed();
            let start = Instant::now();
            observer.confirmation.update_confirmations(observer.now, &observer.tree);
            update_time += start.elapsed();
        }
        let start = Instant::now();
        for _ in 0..1_000_000 {
            observer.confirmation.update_confirmations(observer.now, black_box(&observer.tree));
        }
        let vote_time = update_time.saturating_sub(timer_overhead) / observer.vote_count as u32;
        println!(
            "stalled: {is_stalled}, {vote_time:?} per vote, of which idle call: {:?}",
            start.elapsed() / 1_000_000
        );
    }
}

//! The thread that finds the settlement sets which the node proposes when it leads.

use std::{
    thread,
    time::{Duration, Instant},
};

use nilvara_ledger::{LedgerReader, SearchReport, SetFinder};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A longer pause would delay the set that a pay-in has completed.
const MAX_PAUSE: Duration = Duration::from_millis(200);

/// Searches after each final block. It pauses as long as it has worked, within these bounds.
pub fn run_solver(ledger: &LedgerReader) -> ! {
    let mut finder = SetFinder::new(ledger.clone());
    loop {
        let start_time = Instant::now();
        if let Some(SearchReport { candidate_count, set_length }) = finder.update_proposal() {
            tracing::debug!(candidate_count, set_length, duration = ?start_time.elapsed(), "searched for a settlement set");
        }
        thread::sleep(start_time.elapsed().clamp(POLL_INTERVAL, MAX_PAUSE));
    }
}

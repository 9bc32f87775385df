//! Divides a miner's vote rewards by day, so that every statement with a whole day has the same entry for it.

use std::{io::Write, ops::RangeInclusive};

use anyhow::{Context, Result, ensure};
use jiff::{civil::Date, tz::TimeZone};
use nilvara_api::Event;
use nilvara_client::Client;
use nilvara_types::Genesis;

use crate::{
    statement::{EntryWriter, Statement, StatementSummary},
    statement_entry::Entry,
};

/// The rewards of the heights that a statement has of one day.
pub(crate) struct DailyRewards {
    pub date: Date,
    pub heights: RangeInclusive<u64>,
    pub amount: i128,
}

struct NullWriter;

impl EntryWriter for NullWriter {
    fn write_entries(&mut self, _: &Genesis, _: &Event, _: &[Entry]) -> Result<()> {
        Ok(())
    }

    fn write_document(self, _: &StatementSummary, _: &mut dyn Write) -> Result<()> {
        Ok(())
    }
}

/// Returns the days with rewards, ascending. No height of `summary` precedes `first_date`. Reads the history of all but the
/// last day again.
pub(crate) async fn read_daily_rewards(
    client: &Client,
    summary: &StatementSummary,
    first_date: Date,
    time_zone: &TimeZone,
) -> Result<Vec<DailyRewards>> {
    let ((mut first_height, last_height), mut days) = (summary.heights.clone().into_inner(), Vec::new());
    let (mut date, mut remainder) = (first_date, summary.vote_rewards);
    while remainder > 0 {
        let end_time_ms = date.tomorrow()?.to_zoned(time_zone.clone())?.timestamp().as_millisecond();
        let view = client.find_height(end_time_ms.try_into()?).await.context("cannot read the end of a day")?;
        let ends_day = view.is_closed && view.height <= last_height;
        let heights = first_height..=if ends_day { view.height } else { last_height };
        let amount = match *heights.end() {
            _ if heights.is_empty() => 0,
            height if height == last_height => remainder,
            _ => Statement::read(client, summary.address, heights.clone(), NullWriter).await?.summary.vote_rewards,
        };
        ensure!(amount <= remainder, "the vote rewards of {date} exceed those of the statement");
        (first_height, remainder) = (first_height.max(heights.end() + 1), remainder - amount);
        days.extend((amount > 0).then_some(DailyRewards { date, heights, amount }));
        date = date.tomorrow()?;
    }
    Ok(days)
}

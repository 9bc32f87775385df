//! The names of months, weekdays and day periods in every locale of CLDR.

use std::{collections::BTreeSet, sync::LazyLock};

use icu_datetime::provider::names::{
    DatetimeNamesDayperiodV1, DatetimeNamesMonthGregorianV1, DatetimeNamesWeekdayV1, MonthNames,
};
use icu_datetime_data::*;
use icu_provider::{DataMarker, DataPayload, DataRequest, IterableDataProvider};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

/// A spreadsheet reads any prefix of a month's name as that month, from this length on.
const MIN_PREFIX_LENGTH: usize = 3;
/// March in German spreadsheets on Windows, which CLDR lacks.
const WINDOWS_MONTH_NAME: &str = "mrz";
/// November in Asturian, and too common in keys to refuse. A spreadsheet that reads it as a date saves a form that is refused.
const EXEMPT_MONTH_NAME: &str = "pay";

/// Unlike the provider of `icu_datetime`, this one lists its locales.
struct CldrProvider;

const _: () = {
    mod icu {
        pub use icu_datetime as datetime;
    }
    make_provider!(CldrProvider);
    impl_datetime_names_dayperiod_v1!(CldrProvider, ITER);
    impl_datetime_names_month_gregorian_v1!(CldrProvider, ITER);
    impl_datetime_names_weekday_v1!(CldrProvider, ITER);
};

/// Each word with the number of its month. Some name several months.
static MONTH_WORDS: LazyLock<BTreeSet<(String, i8)>> = LazyLock::new(|| {
    let payloads = load_all_locales::<DatetimeNamesMonthGregorianV1>();
    let lists = payloads.iter().filter_map(|payload| match payload.get() {
        MonthNames::Linear(names) => Some(names),
        _ => None,
    });
    let names = lists.flat_map(|names| names.iter().zip(1..)).chain([(WINDOWS_MONTH_NAME, 3)]);
    names.flat_map(|(name, month)| list_words(name).into_iter().map(move |word| (word, month))).collect()
});

static WEEKDAY_WORDS: LazyLock<BTreeSet<String>> = LazyLock::new(|| {
    collect_words(load_all_locales::<DatetimeNamesWeekdayV1>().iter().flat_map(|payload| payload.get().names.iter()))
});

static DAY_PERIOD_WORDS: LazyLock<BTreeSet<String>> = LazyLock::new(|| {
    // The first two names are those of AM and PM.
    let payloads = load_all_locales::<DatetimeNamesDayperiodV1>();
    collect_words(payloads.iter().flat_map(|payload| payload.get().names.iter().take(2)))
});

/// `word` is in lower case, without accents.
pub(crate) fn is_day_period_name(word: &str) -> bool {
    DAY_PERIOD_WORDS.contains(word)
}

/// `word` is in lower case, without accents.
pub(crate) fn is_month_name(word: &str) -> bool {
    list_months(word).next().is_some()
}

/// Returns the numbers of the months whose name starts with `word`, which is in lower case, without accents.
pub(crate) fn list_months(word: &str) -> impl Iterator<Item = i8> {
    let is_prefix = word.len() >= MIN_PREFIX_LENGTH && word != EXEMPT_MONTH_NAME;
    let following_words = MONTH_WORDS.range((word.to_owned(), 0)..);
    following_words.take_while(move |(name, _)| is_prefix && name.starts_with(word)).map(|&(_, month)| month)
}

/// `word` is in lower case, without accents.
pub(crate) fn is_weekday_name(word: &str) -> bool {
    WEEKDAY_WORDS.contains(word)
}

/// Returns the runs of letters in `text`, in lower case and without accents.
pub fn list_words(text: &str) -> Vec<String> {
    let text = if text.is_ascii() {
        text.to_ascii_lowercase()
    } else {
        text.nfd().filter(|&character| !is_combining_mark(character)).flat_map(char::to_lowercase).collect()
    };
    text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty()).map(Into::into).collect()
}

fn collect_words<'a>(names: impl Iterator<Item = &'a str>) -> BTreeSet<String> {
    names.flat_map(list_words).collect()
}

fn load_all_locales<M: DataMarker>() -> Vec<DataPayload<M>>
where
    CldrProvider: IterableDataProvider<M>,
{
    let ids = CldrProvider.iter_ids().expect("the data is compiled in");
    let requests = ids.iter().map(|id| DataRequest { id: id.as_borrowed(), ..DataRequest::default() });
    let responses = requests.map(|request| icu_provider::DataProvider::<M>::load(&CldrProvider, request));
    responses.map(|response| response.expect("the provider has listed the id").payload).collect()
}

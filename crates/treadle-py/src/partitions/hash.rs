//! Hashes keys by their values, so that keys which any of the libraries calls equal get the same hash.
//!
//! | Key | What is hashed |
//! |---|---|
//! | A boolean, an integer, a float or a decimal | The nearest `f64`, since that is how the libraries compare an integer with a float |
//! | A date, a timestamp, a time or a duration | Its nanoseconds, which for a timestamp with a zone count from the epoch in UTC |
//! | A string or a binary of any layout | Its bytes |
//! | An entry of a dictionary | The value that it stands for |
//! | A null of any type, or any NaN | One constant, since pandas takes the two for the same |
//!
//! journal/partitioned-tables.md has the alternatives.

use std::fmt::Display;

use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{Array, ArrayAccessor, RecordBatch, downcast_integer_array, downcast_temporal_array};
use arrow_schema::{DataType, Field, TimeUnit};
use twox_hash::XxHash3_64;

const NULL: u64 = 0x7ff8_0000_0000_0000;

pub fn accepts(field: &Field) -> bool {
    // An extension type has its own idea of equality.
    field.extension_type_name().is_none() && accepts_type(field.data_type())
}

fn accepts_type(kind: &DataType) -> bool {
    use DataType::*;
    match kind {
        Null | Boolean | Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => true,
        Date32 | Date64 | Time32(_) | Time64(_) | Timestamp(..) | Duration(_) => true,
        Dictionary(_, values) => accepts_type(values),
        _ => kind.is_numeric(),
    }
}

/// Returns the hash of each row. Every column must be one that [`accepts`] accepts.
pub fn rows(keys: &RecordBatch, seed: u64) -> Vec<u64> {
    let mut hashes = vec![mix(seed); keys.num_rows()];
    for column in keys.columns() {
        hashes.iter_mut().zip(words(column)).for_each(|(hash, word)| *hash = mix(*hash ^ word));
    }
    hashes
}

/// SplitMix64's step, by which each bit of the input changes about half of the output's.
fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// Returns a word for each row, which equal values share.
fn words(column: &dyn Array) -> Vec<u64> {
    if column.logical_null_count() == column.len() {
        return vec![NULL; column.len()];
    }
    let mut words = words_of_slots(column);
    if let Some(nulls) = column.nulls() {
        words.iter_mut().zip(nulls).filter(|(_, is_valid)| !is_valid).for_each(|(word, _)| *word = NULL);
    }
    words
}

/// Does what [`words`] does, but gives a null the word of whatever lies under it.
#[allow(clippy::useless_conversion, reason = "the macro repeats the conversion for each width")]
fn words_of_slots(column: &dyn Array) -> Vec<u64> {
    use DataType::*;
    match *column.data_type() {
        Boolean => column.as_boolean().values().iter().map(|value| number(value.into())).collect(),
        Float16 => each::<Float16Type>(column, |value| number(value.into())),
        Float32 => each::<Float32Type>(column, |value| number(value.into())),
        Float64 => each::<Float64Type>(column, number),
        Decimal32(_, scale) => each::<Decimal32Type>(column, |it| decimal(it, Some(it.into()), scale)),
        Decimal64(_, scale) => each::<Decimal64Type>(column, |it| decimal(it, Some(it.into()), scale)),
        Decimal128(_, scale) => each::<Decimal128Type>(column, |it| decimal(it, Some(it), scale)),
        Decimal256(_, scale) => each::<Decimal256Type>(column, |it| decimal(it, it.to_i128(), scale)),
        Utf8 => strings(column.as_string::<i32>()),
        LargeUtf8 => strings(column.as_string::<i64>()),
        Utf8View => strings(column.as_string_view()),
        Binary => strings(column.as_binary::<i32>()),
        LargeBinary => strings(column.as_binary::<i64>()),
        BinaryView => strings(column.as_binary_view()),
        FixedSizeBinary(_) => strings(column.as_fixed_size_binary()),
        Duration(unit @ TimeUnit::Second) => each::<DurationSecondType>(column, |it| time(it, tick(unit))),
        Duration(unit @ TimeUnit::Millisecond) => each::<DurationMillisecondType>(column, |it| time(it, tick(unit))),
        Duration(unit @ TimeUnit::Microsecond) => each::<DurationMicrosecondType>(column, |it| time(it, tick(unit))),
        Duration(unit @ TimeUnit::Nanosecond) => each::<DurationNanosecondType>(column, |it| time(it, tick(unit))),
        Date32 => each::<Date32Type>(column, |days| time(days.into(), 86_400 * tick(TimeUnit::Second))),
        Date64 => each::<Date64Type>(column, |it| time(it, tick(TimeUnit::Millisecond))),
        Time32(unit) | Time64(unit) | Timestamp(unit, _) => downcast_temporal_array!(
            column => column.values().iter().map(|&ticks| time(ticks.into(), tick(unit))).collect(),
            other => unreachable!("{other} is a time")
        ),
        Dictionary(..) => {
            let dictionary = column.as_any_dictionary();
            let entries = words(dictionary.values());
            dictionary.normalized_keys().into_iter().map(|entry| entries[entry]).collect()
        }
        _ => downcast_integer_array!(
            column => column.values().iter().map(|&value| (value as f64).to_bits()).collect(),
            other => unreachable!("{other} was not accepted")
        ),
    }
}

fn each<T: ArrowPrimitiveType>(column: &dyn Array, word: impl Fn(T::Native) -> u64) -> Vec<u64> {
    column.as_primitive::<T>().values().iter().copied().map(word).collect()
}

/// The view under a null may point anywhere, so it is not followed.
fn strings(column: impl ArrayAccessor<Item: AsRef<[u8]>>) -> Vec<u64> {
    let word = |row| if column.is_null(row) { NULL } else { XxHash3_64::oneshot(column.value(row).as_ref()) };
    (0..column.len()).map(word).collect()
}

fn number(value: f64) -> u64 {
    // Adding zero turns -0.0 into 0.0.
    if value.is_nan() { NULL } else { (value + 0.0).to_bits() }
}

/// Both ways round correctly, so the word does not depend on the scale. `small` is `digits`, if that fits.
fn decimal(digits: impl Display, small: Option<i128>, scale: i8) -> u64 {
    number(match (small, scale) {
        // Both numbers are exact, and so their quotient is rounded only once.
        (Some(small), 0..=18) if small.unsigned_abs() < 1 << f64::MANTISSA_DIGITS => {
            small as i64 as f64 / 10_i64.pow(scale as u32) as f64
        }
        _ => format!("{digits}e{}", -i32::from(scale)).parse().expect("it is a number"),
    })
}

/// The nanoseconds in one of these units.
fn tick(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    }
}

/// Equal times that are too far off for 64 bits of nanoseconds still have the same low bits.
fn time(ticks: i64, tick: i64) -> u64 {
    ticks.wrapping_mul(tick) as u64
}

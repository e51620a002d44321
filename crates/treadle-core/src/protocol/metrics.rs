//! The metrics that a program records. They travel as changes, which a process and then its node add up.

use serde::{Deserialize, Serialize};

/// One time series. Python has checked that Prometheus accepts its name and its tags' keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Series {
    pub name: String,
    pub kind: MetricKind,
    /// These are in the order of their keys.
    pub tags: Vec<(String, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MetricKind {
    Gauge,
    Histogram,
    Counter,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measurement {
    pub description: String,
    pub value: MetricValue,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MetricValue {
    Counter(f64),
    Gauge(f64),
    /// Each bucket has its upper bound, and the number of observations up to that bound. The last bound is infinite.
    Histogram {
        buckets: Vec<(f64, u64)>,
        sum: f64,
    },
}

impl MetricValue {
    pub fn observation(value: f64, bounds: &[f64]) -> Self {
        let buckets = bounds.iter().chain([&f64::INFINITY]).map(|&bound| (bound, u64::from(value <= bound)));
        Self::Histogram { buckets: buckets.collect(), sum: value }
    }

    /// A change with other bounds starts the series anew.
    pub fn apply(&mut self, change: Self) {
        match (self, change) {
            (Self::Counter(total), Self::Counter(more)) => *total += more,
            (Self::Histogram { buckets, sum }, Self::Histogram { buckets: more, sum: their_sum })
                if buckets.iter().map(|it| it.0).eq(more.iter().map(|it| it.0)) =>
            {
                buckets.iter_mut().zip(more).for_each(|(bucket, (_, count))| bucket.1 += count);
                *sum += their_sum;
            }
            (value, change) => *value = change,
        }
    }
}

//! Adds up the metrics that this node's processes record, job by job, and writes them in the OpenMetrics format.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Instant;

use futures_util::{Stream, StreamExt, stream};
use tokio::sync::{mpsc, oneshot};
use treadle_core::Map;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::metrics::{Measurement, MetricKind, MetricValue, Series};

use crate::timing::KEEP_METRICS_AFTER_END;

/// A job that needs more loses the tenth of its series that have gone unchanged for longest.
const MOST_SERIES_PER_JOB: usize = 10_000;
const SERIES_PER_BATCH: usize = 8;

type Key = (Series, JobId);
type Entry = (Key, Measurement);

/// A task of its own keeps the totals, so that the core loop never waits for a scrape.
#[derive(Clone, Debug)]
pub struct ProgramMetrics(mpsc::UnboundedSender<Request>);

enum Request {
    Apply(JobId, Vec<(Series, Measurement)>),
    JobEnded(JobId),
    Entries(Bound<Key>, oneshot::Sender<Vec<Entry>>),
    /// Answered by `None` if no program has metrics.
    SeriesDropped(oneshot::Sender<Option<u64>>),
}

impl ProgramMetrics {
    pub fn start() -> Self {
        let (sender, mut requests) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut totals = Totals::default();
            while let Some(request) = requests.recv().await {
                totals.forget_ended_jobs(Instant::now());
                match request {
                    Request::Apply(job, changes) => totals.apply(job, changes),
                    Request::JobEnded(job) => totals.on_job_ended(job, Instant::now()),
                    Request::Entries(after, answer) => _ = answer.send(totals.entries(after)),
                    Request::SeriesDropped(answer) => {
                        _ = answer.send((!totals.values.is_empty()).then_some(totals.series_dropped))
                    }
                }
            }
        });
        Self(sender)
    }

    pub fn apply(&self, job: JobId, changes: Vec<(Series, Measurement)>) {
        _ = self.0.send(Request::Apply(job, changes));
    }

    pub fn on_job_ended(&self, job: JobId) {
        _ = self.0.send(Request::JobEnded(job));
    }

    pub fn render(&self) -> impl Stream<Item = String> + use<> {
        let batches = stream::unfold((self.clone(), Bound::Unbounded), async |(this, after)| {
            let entries = this.ask(|answer| Request::Entries(after, answer)).await;
            let last = entries.last()?.0.clone();
            Some((stream::iter(entries), (this, Bound::Excluded(last))))
        });
        let (mut page, this) = (Page::default(), self.clone());
        let footer = async move { this.ask(Request::SeriesDropped).await.map(Page::footer).unwrap_or_default() };
        batches.flatten().flat_map(move |entry| stream::iter(page.lines(entry))).chain(stream::once(footer))
    }

    async fn ask<T: Default>(&self, request: impl FnOnce(oneshot::Sender<T>) -> Request) -> T {
        let (answer, answered) = oneshot::channel();
        _ = self.0.send(request(answer));
        answered.await.unwrap_or_default()
    }
}

#[derive(Debug, Default)]
struct Totals {
    /// Each has the number of its last change.
    values: BTreeMap<Key, (Measurement, u64)>,
    jobs: Map<JobId, JobUsage>,
    changes: u64,
    series_dropped: u64,
}

#[derive(Debug, Default)]
struct JobUsage {
    series: usize,
    ended_at: Option<Instant>,
}

impl Totals {
    fn apply(&mut self, job: JobId, changes: Vec<(Series, Measurement)>) {
        for (series, change) in changes {
            self.changes += 1;
            let key = (series, job);
            if let Some((measurement, last_change)) = self.values.get_mut(&key) {
                measurement.value.apply(change.value);
                *last_change = self.changes;
            } else {
                self.make_room_for_series(job);
                self.values.insert(key, (change, self.changes));
            }
        }
    }

    fn entries(&self, after: Bound<Key>) -> Vec<Entry> {
        let batch = self.values.range((after, Bound::Unbounded)).take(SERIES_PER_BATCH);
        batch.map(|(key, (measurement, _))| (key.clone(), measurement.clone())).collect()
    }

    fn make_room_for_series(&mut self, job: JobId) {
        let usage = self.jobs.entry(job).or_default();
        if usage.series == MOST_SERIES_PER_JOB {
            let of_job = self.values.iter().filter(|((_, its_job), _)| *its_job == job);
            let mut last_changes: Vec<u64> = of_job.map(|(_, (_, last_change))| *last_change).collect();
            let dropped = MOST_SERIES_PER_JOB / 10;
            let oldest_kept = *last_changes.select_nth_unstable(dropped).1;
            self.values.retain(|(_, its_job), (_, last_change)| *its_job != job || *last_change >= oldest_kept);
            usage.series -= dropped;
            self.series_dropped += dropped as u64;
        }
        usage.series += 1;
    }

    fn on_job_ended(&mut self, job: JobId, now: Instant) {
        self.jobs.entry(job).and_modify(|usage| usage.ended_at = Some(now));
    }

    fn forget_ended_jobs(&mut self, now: Instant) {
        let count = self.jobs.len();
        self.jobs.retain(|_, usage| usage.ended_at.is_none_or(|at| now < at + KEEP_METRICS_AFTER_END));
        if self.jobs.len() < count {
            self.values.retain(|(_, job), _| self.jobs.contains_key(job));
        }
    }
}

/// Writes a page line by line, so that a client which does not read it costs next to no memory.
///
/// The Prometheus client that writes the node's own metrics does not escape labels' values, and these are users' text.
#[derive(Default)]
struct Page {
    last: Option<(String, MetricKind)>,
    /// A metric of another kind has had the last one's name.
    is_name_taken: bool,
}

impl Page {
    fn lines(&mut self, ((series, job), measurement): Entry) -> impl Iterator<Item = String> + use<> {
        let (Series { mut name, kind, tags }, Measurement { description, value }) = (series, measurement);
        // Each sample has the end of its name, a further label and a value.
        let plain = |suffix, value: f64| (suffix, String::new(), value.to_string());
        let (mut family_type, samples) = match value {
            MetricValue::Counter(total) => ("counter", vec![plain("_total", total)]),
            MetricValue::Gauge(value) => ("gauge", vec![plain("", value)]),
            MetricValue::Histogram { buckets, sum } => {
                let count = buckets.last().map_or(0, |it| it.1);
                let buckets = buckets.into_iter().map(|(bound, count)| {
                    let bound = if bound.is_finite() { format!("{bound:?}") } else { "+Inf".to_owned() };
                    ("_bucket", format!(",le=\"{bound}\""), count.to_string())
                });
                ("histogram", buckets.chain([plain("_count", count as f64), plain("_sum", sum)]).collect())
            }
        };
        let last = self.last.replace((name.clone(), kind));
        let is_first = last != self.last;
        if is_first {
            self.is_name_taken = last.is_some_and(|it| it.0 == name);
        }
        // One family with two types would make Prometheus refuse the whole page.
        let mut family_suffix = "";
        match kind {
            MetricKind::Counter if self.is_name_taken => (family_suffix, family_type) = ("_total", "unknown"),
            MetricKind::Histogram if self.is_name_taken => name.push_str("_histogram"),
            _ => {}
        }
        let heading = is_first.then(|| {
            let family = format!("ray_{name}{family_suffix}");
            format!("# HELP {family} {}\n# TYPE {family} {family_type}\n", escaped(&description))
        });
        let tags: String = tags.iter().map(|(key, value)| format!(",{key}=\"{}\"", escaped(value))).collect();
        let line =
            move |(suffix, label, value)| format!("ray_{name}{suffix}{{treadle_job=\"{job}\"{tags}{label}}} {value}\n");
        heading.into_iter().chain(samples.into_iter().map(line))
    }

    fn footer(series_dropped: u64) -> String {
        let name = "treadle_metric_series_dropped";
        format!(
            "# HELP {name} Series that were dropped because their job had too many.\n\
             # TYPE {name} counter\n{name}_total {series_dropped}\n"
        )
    }
}

fn escaped(text: &str) -> String {
    text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

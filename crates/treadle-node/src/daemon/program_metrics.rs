//! Adds up the metrics that this node's processes record, job by job, and writes them in the OpenMetrics format.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::mem::discriminant;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use treadle_core::Map;
use treadle_core::protocol::ids::JobId;
use treadle_core::protocol::metrics::{Measurement, MetricValue, Series};

/// A job that needs more loses the tenth of its series that have gone unchanged for longest.
const MOST_SERIES_PER_JOB: usize = 10_000;
/// An ended job's last values stay for this long, so that Prometheus sees them.
const KEEP_AFTER_END: Duration = Duration::from_secs(120);

/// A task of its own keeps the totals, so that the core loop never waits for a scrape.
#[derive(Debug)]
pub struct ProgramMetrics(mpsc::UnboundedSender<Request>);

enum Request {
    Apply(JobId, Vec<(Series, Measurement)>),
    JobEnded(JobId),
    Render(oneshot::Sender<String>),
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
                    Request::Render(answer) if totals.values.is_empty() => _ = answer.send(String::new()),
                    Request::Render(answer) => {
                        let rendering = spawn_blocking(move || (answer.send(totals.to_string()), totals));
                        let Ok((_, returned)) = rendering.await else { return };
                        totals = returned;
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

    pub async fn render(&self) -> String {
        let (answer, text) = oneshot::channel();
        _ = self.0.send(Request::Render(answer));
        text.await.unwrap_or_default()
    }
}

#[derive(Debug, Default)]
struct Totals {
    /// Each has the number of its last change.
    values: BTreeMap<(Series, JobId), (Measurement, u64)>,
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
        self.jobs.retain(|_, usage| usage.ended_at.is_none_or(|at| now < at + KEEP_AFTER_END));
        if self.jobs.len() < count {
            self.values.retain(|(_, job), _| self.jobs.contains_key(job));
        }
    }
}

/// The Prometheus client that writes the node's own metrics does not escape labels' values, and these are users' text.
impl Display for Totals {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let mut family = None;
        for ((Series { name, tags }, job), (Measurement { description, value }, _)) in &self.values {
            if family.is_none_or(|(last, _)| last != name) {
                family = Some((name, discriminant(value)));
                let kind = match value {
                    MetricValue::Counter(_) => "counter",
                    MetricValue::Gauge(_) => "gauge",
                    MetricValue::Histogram { .. } => "histogram",
                };
                writeln!(out, "# HELP ray_{name} {}\n# TYPE ray_{name} {kind}", escaped(description))?;
            } else if family != Some((name, discriminant(value))) {
                // One name with two types would make Prometheus refuse the whole page.
                continue;
            }
            let tags: String = tags.iter().map(|(key, value)| format!(",{key}=\"{}\"", escaped(value))).collect();
            let labels = format!("treadle_job=\"{job}\"{tags}");
            match value {
                MetricValue::Counter(total) => writeln!(out, "ray_{name}_total{{{labels}}} {total}")?,
                MetricValue::Gauge(value) => writeln!(out, "ray_{name}{{{labels}}} {value}")?,
                MetricValue::Histogram { buckets, sum } => {
                    for (bound, count) in buckets {
                        if bound.is_finite() {
                            writeln!(out, "ray_{name}_bucket{{{labels},le=\"{bound:?}\"}} {count}")?;
                        } else {
                            writeln!(out, "ray_{name}_bucket{{{labels},le=\"+Inf\"}} {count}")?;
                            writeln!(out, "ray_{name}_count{{{labels}}} {count}")?;
                        }
                    }
                    writeln!(out, "ray_{name}_sum{{{labels}}} {sum}")?;
                }
            }
        }
        let name = "treadle_metric_series_dropped";
        writeln!(out, "# HELP {name} Series that were dropped because their job had too many.")?;
        writeln!(out, "# TYPE {name} counter\n{name}_total {}", self.series_dropped)
    }
}

fn escaped(text: &str) -> String {
    text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

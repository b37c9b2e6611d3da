//! Progress of a long call: JSON events with `--json`, and otherwise a bar on a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use tokio::time::MissedTickBehavior;

use crate::output::{Output, print_json};

const BAR_TEMPLATE: &str = "{msg:12} [{wide_bar}] {decimal_bytes}/{decimal_total_bytes} {decimal_bytes_per_sec}";
const SPINNER_TEMPLATE: &str = "{msg:12} {spinner} {elapsed}";
const REDRAW_INTERVAL: Duration = Duration::from_millis(100);

pub struct ProgressSample {
    pub label: &'static str,
    pub done_bytes: u64,
    /// 0 if unknown.
    pub total_bytes: u64,
}

#[derive(Clone, Copy)]
pub struct ProgressDisplay {
    pub output: Output,
    /// The time between JSON events.
    pub event_interval: Duration,
    /// The JSON key of `done_bytes`.
    pub event_key: &'static str,
}

impl ProgressDisplay {
    /// Awaits `work` and shows what `take_sample` returns in the meantime.
    pub async fn show_during<T>(self, work: impl Future<Output = T>, take_sample: impl Fn() -> ProgressSample) -> T {
        tokio::select! {
            biased;
            result = work => result,
            never = self.show_forever(take_sample) => match never {},
        }
    }

    async fn show_forever(self, take_sample: impl Fn() -> ProgressSample) -> std::convert::Infallible {
        let [bar_style, spinner_style] = [BAR_TEMPLATE, SPINNER_TEMPLATE].map(|template| {
            ProgressStyle::with_template(template).expect("the template is valid").progress_chars("=> ")
        });
        let bar = ProgressBar::new(0).with_finish(ProgressFinish::AndClear);
        let period = if self.output.is_json { self.event_interval } else { REDRAW_INTERVAL };
        let mut interval = tokio::time::interval(period.max(Duration::from_millis(1)));
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            let sample = take_sample();
            if self.output.is_json {
                let (phase, total_bytes) = (sample.label, sample.total_bytes);
                print_json(&json!({
                    "event": "progress", "phase": phase, self.event_key: sample.done_bytes, "total_bytes": total_bytes
                }));
            } else {
                bar.set_style(if sample.total_bytes == 0 { &spinner_style } else { &bar_style }.clone());
                bar.set_message(sample.label);
                bar.set_length(sample.total_bytes.max(sample.done_bytes));
                bar.set_position(sample.done_bytes);
            }
        }
    }
}

//! Prints the samples of a predicted round.

use serde_json::json;
use shardfold_simulator::predict::Sample;

use crate::output::Output;

const HEADER: &str =
    "seconds ingress disk  cpu memory senders offered  sent resent masked written folded accepted drops moves\n";

/// Returns a function that prints a sample, and the header before the first.
pub fn build_sample_printer(output: Output) -> impl FnMut(&Sample) {
    let mut header = HEADER;
    move |sample| {
        let text = format!(
            "{}{:7.1} {:7.2} {:4.2} {:4.2} {:6.2} {:7} {:7.3} {:5.3} {:6.3} {:6.3} {:7.3} {:6.3} {:8.3} {:5} {:5}",
            std::mem::take(&mut header),
            sample.seconds,
            sample.ingress_utilization,
            sample.disk_utilization,
            sample.cpu_utilization,
            sample.memory_utilization,
            sample.sender_count,
            sample.offered_fraction,
            sample.sent_fraction,
            sample.resent_fraction,
            sample.masked_fraction,
            sample.written_fraction,
            sample.folded_fraction,
            sample.accepted_fraction,
            sample.drop_count,
            sample.slice_move_count,
        );
        let mut event = json!(sample);
        event["event"] = json!("sample");
        output.print_event(&event, text);
    }
}

//! Measures what the hardware allows: TLS sinks that receive and discard, and the unit costs of the data path.
//! Each command prints one JSON object. GB is 10^9 bytes.

mod sink;
mod unit_costs;

use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};

#[derive(Parser)]
enum Command {
    /// Receives from loopback connections on one core, and discards.
    Sink(sink::SinkOptions),
    /// Times each operation of the data path on one core.
    UnitCosts {
        /// Where the disk measurements create their file.
        directory: PathBuf,
    },
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn main() -> anyhow::Result<()> {
    let result = match Command::parse() {
        Command::Sink(options) => sink::measure_sink(&options)?,
        Command::UnitCosts { directory } => unit_costs::measure_unit_costs(&directory)?,
    };
    println!("{result}");
    Ok(())
}

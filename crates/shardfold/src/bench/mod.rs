//! `bench` and `demo`: timed and verified rounds of synthetic sites that use the real client.

pub(crate) mod arguments;
pub(crate) mod bound;
mod caches;
mod check;
mod driver;
mod history;
mod kept_result;
pub(crate) mod local;
mod network;
mod phases;
mod pool;
pub(crate) mod preset;
mod report;
mod site;
mod site_runtimes;
pub(crate) mod synthetic;
mod timeline;
mod update_file;
mod usage;
mod worker;
pub(crate) mod workload;

use std::ffi::OsString;
use std::path::PathBuf;

use clap::{Args, FromArgMatches};
use serde_json::json;
use shardfold_core::error::{Error, ErrorCode};

pub use self::arguments::BenchArguments;
use self::driver::Driver;
use self::local::{DEFAULT_PARENT_DIRECTORY, TemporaryCluster};
pub use self::network::LinkArguments;
use self::phases::format_phases;
pub use self::preset::expand_workload;
use self::report::Summary;
pub use self::worker::{WorkerArguments, run_worker};
use crate::context::Context;
use crate::output::CommandResult;

#[derive(Args)]
pub struct DemoArguments {
    /// Where to create the temporary cluster; it must be on a disk, because aggregators use direct I/O
    #[arg(long, value_name = "DIR", default_value = DEFAULT_PARENT_DIRECTORY)]
    directory: PathBuf,
}

/// Runs `bench` with its defaults and a download.
pub async fn run_demo(arguments: DemoArguments, context: &Context) -> CommandResult {
    let mut directory_option = OsString::from("--directory=");
    directory_option.push(arguments.directory);
    let matches = BenchArguments::augment_args(clap::Command::new("bench").no_binary_name(true))
        .try_get_matches_from(["--download=after".into(), directory_option]);
    let arguments = matches.and_then(|matches| BenchArguments::from_arg_matches(&matches));
    run_bench(arguments.expect("the demo's options are valid"), context).await
}

pub async fn run_bench(arguments: BenchArguments, context: &Context) -> CommandResult {
    let output = context.output;
    let summary = match &arguments.existing.site_profiles {
        Some(directory) => {
            run_rounds(Driver::new(&arguments, None, directory.clone(), context).await?, &arguments, context).await
        }
        None => {
            let cluster = TemporaryCluster::start(&arguments.local, arguments.workload.site_count, output).await?;
            let context = Context { profile_path: Some(cluster.local.get_operator_profile_path()), ..*context };
            let _caches = cluster.start_caches(&arguments.local, &context.create_client()?).await?;
            let driver =
                Driver::new(&arguments, Some(&cluster), cluster.get_site_profile_directory(), &context).await?;
            run_rounds(driver, &arguments, &context).await
        }
    }?;
    let problems = &summary.median.problems;
    let error = (!problems.is_empty()).then(|| Error::new(ErrorCode::VerificationFailed, problems.join("; ")));
    let mut text = summary.format_text();
    if arguments.rounds.timeline.is_some() {
        text += &format!("\n{}", format_phases(&summary.median.phases));
    }
    output.finish_command(&summary, text, error)
}

async fn run_rounds(mut driver: Driver<'_>, arguments: &BenchArguments, context: &Context) -> Result<Summary, Error> {
    let mut reports = Vec::new();
    for round_index in 0..arguments.rounds.round_count {
        let report = driver.run_round(round_index).await?;
        if arguments.rounds.round_count > 1 {
            let mut event = json!(report);
            event["event"] = json!("round");
            context.output.print_event(&event, report.format_headline());
        }
        let has_problem = !report.problems.is_empty();
        reports.push(report);
        if has_problem {
            break;
        }
    }
    Ok(Summary::new(&reports, arguments.is_download_concurrent()))
}

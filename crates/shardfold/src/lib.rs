//! The `shardfold` command line.

mod bench;
mod commands;
mod context;
pub mod deploy;
pub mod output;
mod plan;
mod progress;
mod runtime;

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use clap::{CommandFactory, Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shardfold_config::parse_duration;
use shardfold_core::error::{Error, ErrorCode};
use tokio::signal::unix::{SignalKind, signal};

pub use crate::commands::round::{resolve_interval, resolve_quorum, resolve_round_times, resolve_sample};
use crate::commands::{archive, backup, records, recover, round, server, settings, status, transfer};
pub use crate::context::{Context, build_self_command, set_self_command};
use crate::output::{CommandResult, Output};
pub use crate::runtime::start_runtime;

const GLOBAL_HEADING: &str = "Global options";

/// Averages federated training updates that are too big for one machine.
#[derive(Parser)]
#[command(
    name = "shardfold",
    version,
    after_help = "Exit codes: 0 success; 1 verification failed; 2 bad usage or input; 3 refused; 4 round aborted; \
                  5 cluster unavailable or outcome unknown."
)]
struct CommandLine {
    /// Print JSON Lines; the last line is the result or the error
    #[arg(long, global = true, help_heading = GLOBAL_HEADING)]
    json: bool,
    /// The file with the coordinator addresses and one identity's credentials
    #[arg(long, global = true, env = "SHARDFOLD_PROFILE", value_name = "FILE", help_heading = GLOBAL_HEADING)]
    profile: Option<PathBuf>,
    /// How long to wait for a leader before failing with `unavailable`
    #[arg(long, global = true, value_parser = parse_duration, value_name = "DURATION", help_heading = GLOBAL_HEADING)]
    leader_timeout: Option<Duration>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run one verified round on a temporary local cluster
    Demo(bench::DemoArguments),
    /// Open, follow and manage rounds
    #[command(subcommand)]
    Round(round::RoundCommand),
    /// Offer and upload this site's update
    Submit(transfer::SubmitArguments),
    /// Download and verify a committed round
    Fetch(transfer::FetchArguments),
    /// Publish weights without averaging
    #[command(subcommand)]
    Model(transfer::ModelCommand),
    /// Recompute a committed round from its updates and compare
    Verify(transfer::VerifyArguments),
    /// Get and check signed proof that a round includes a site's update
    #[command(subcommand)]
    Receipt(records::ReceiptCommand),
    /// Export the permanent records of rounds and operator actions
    #[command(subcommand)]
    Audit(records::AuditCommand),
    /// Open rounds automatically
    #[command(subcommand)]
    Schedule(round::ScheduleCommand),
    /// Show the leader, the nodes and the live round
    Status(status::StatusArguments),
    /// Show or change the site timeout and the retention
    #[command(subcommand)]
    Settings(settings::SettingsCommand),
    /// Write committed rounds to S3-compatible storage as safetensors (operator)
    Archive(archive::ArchiveArguments),
    /// Save or restore the coordinators' state
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// Resume a cluster whose coordinators were restored, with the later rounds that the aggregators hold
    Recover(recover::RecoverArguments),
    #[command(flatten)]
    Deploy(deploy::DeployCommand),
    /// Run a coordinator node
    Coordinator(server::CoordinatorArguments),
    /// Run an aggregator node
    Aggregator(server::AggregatorArguments),
    /// Predict the round time and the period of given hardware, and what to add if they are too long
    Plan(Box<plan::PlanArguments>),
    /// Time and verify rounds of synthetic sites
    Bench(Box<bench::BenchArguments>),
    /// Run some of the sites of `bench`, which controls this process through standard input
    #[command(hide = true)]
    BenchWorker(bench::WorkerArguments),
    /// Run a command in a private network or, from inside one, behind a link with packet delay and loss
    #[command(hide = true)]
    BenchLink(bench::LinkArguments),
}

/// Runs one command and returns its exit code. `arguments` does not include the program name.
///
/// SIGINT and SIGTERM cancel the command, which removes its temporary files, and then end the process.
pub fn run_command_line(arguments: impl IntoIterator<Item = impl Into<OsString>>) -> u8 {
    let mut arguments: Vec<OsString> = arguments.into_iter().map(Into::into).collect();
    arguments.insert(0, "shardfold".into());
    bench::expand_workload(CommandLine::command, &mut arguments);
    let is_json = arguments.iter().take_while(|argument| *argument != "--").any(|argument| argument == "--json");
    let mut output = Output { is_json };
    let result = match CommandLine::try_parse_from(arguments) {
        // The exit code of `submit` is the outcome of the update.
        Ok(command_line @ CommandLine { command: Command::Submit(_), .. }) => run_until_signal(command_line),
        Ok(command_line) => run_until_signal(command_line)
            .and_then(|()| output::check_stdout().inspect_err(|_| output.is_json = false).map_err(Into::into)),
        Err(error) if is_json && error.use_stderr() => {
            let message = error.render().to_string();
            Err(Error::new(ErrorCode::InvalidArgument, message.trim_start_matches("error: ").trim_end()).into())
        }
        Err(error) => {
            let _ = error.print();
            return error.exit_code() as u8;
        }
    };
    let Err(failure) = result else { return 0 };
    output.print_failure(&failure);
    failure.error.code.get_exit_code()
}

fn run_until_signal(command_line: CommandLine) -> CommandResult {
    let output = Output { is_json: command_line.json };
    let context = Context { output, profile_path: command_line.profile, leader_timeout: command_line.leader_timeout };
    raise_descriptor_limit();
    #[cfg(feature = "failpoints")]
    let _scenario = fail::FailScenario::setup();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    match &command_line.command {
        Command::Aggregator(arguments) => arguments.configure_runtime(&mut builder)?,
        Command::BenchWorker(arguments) => arguments.configure_runtime(&mut builder)?,
        Command::Bench(arguments) => arguments.enter_network()?,
        Command::BenchLink(arguments) => arguments.enter_network()?,
        _ => {}
    }
    let runtime = start_runtime(&mut builder)?;
    let outcome = runtime.block_on(async {
        tokio::select! {
            biased;
            signal_number = wait_for_signal() => Err(signal_number),
            result = run_command(command_line.command, &context) => Ok(result),
        }
    });
    // Cancelled tasks drop their temporary files here. A blocking read of standard input never ends by itself.
    runtime.shutdown_timeout(Duration::from_millis(500));
    outcome.unwrap_or_else(|signal_number| {
        // A shell ends a loop only if its child ends by the signal.
        let _ = signal_hook::low_level::emulate_default_handler(signal_number);
        Err(Error::new(ErrorCode::Unavailable, format!("interrupted by signal {signal_number}")).into())
    })
}

async fn run_command(command: Command, context: &Context) -> CommandResult {
    match command {
        Command::Demo(arguments) => bench::run_demo(arguments, context).await,
        Command::Round(command) => round::run_round_command(command, context).await,
        Command::Submit(arguments) => transfer::submit_update(arguments, context).await,
        Command::Fetch(arguments) => transfer::fetch_round(arguments, context).await,
        Command::Model(command) => transfer::run_model_command(command, context).await,
        Command::Verify(arguments) => transfer::verify_round(arguments, context).await,
        Command::Receipt(command) => records::run_receipt_command(command, context).await,
        Command::Audit(command) => records::run_audit_command(command, context).await,
        Command::Schedule(command) => round::run_schedule_command(command, context).await,
        Command::Status(arguments) => status::show_status(arguments, context).await,
        Command::Settings(command) => settings::run_settings_command(command, context).await,
        Command::Archive(arguments) => archive::archive_rounds(arguments, context).await,
        Command::Backup(command) => backup::run_backup_command(command, context).await,
        Command::Recover(arguments) => recover::recover_cluster(arguments, context).await,
        Command::Deploy(command) => deploy::run_deploy_command(command, context).await,
        Command::Coordinator(arguments) => server::serve_coordinator(arguments, context).await,
        Command::Aggregator(arguments) => server::serve_aggregator(arguments, context).await,
        Command::Plan(arguments) => plan::run_plan(*arguments, context).await,
        Command::Bench(arguments) => bench::run_bench(*arguments, context).await,
        Command::BenchWorker(_) => bench::run_worker().await,
        Command::BenchLink(arguments) => arguments.run_command().await,
    }
}

async fn wait_for_signal() -> i32 {
    let waits = [SignalKind::interrupt(), SignalKind::terminate()].map(|kind| {
        let mut stream = signal(kind).expect("SIGINT and SIGTERM can be handled");
        Box::pin(async move {
            stream.recv().await;
            kind.as_raw_value()
        })
    });
    futures::future::select_all(waits).await.0
}

/// Nodes and sites hold one connection for each peer, which exceeds the usual soft limit of 1,024.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn defines_consistent_arguments() {
        super::CommandLine::command().debug_assert();
    }
}

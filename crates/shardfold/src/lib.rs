//! The `shardfold` command line.

mod context;
pub mod deploy;
pub mod output;

use std::ffi::OsString;
use std::path::PathBuf;

use clap::{Parser, Subcommand};
use shardfold_core::error::{Error, ErrorCode, Result};

pub use crate::context::{Context, build_self_command, set_self_command};
use crate::output::Output;

/// Averages federated training updates that are too big for one machine.
#[derive(Parser)]
#[command(name = "shardfold", version)]
struct CommandLine {
    /// Print JSON Lines; the last line is the result or the error
    #[arg(long, global = true, help_heading = "Global options")]
    json: bool,
    /// The file with the coordinator addresses and one identity's credentials
    #[arg(long, global = true, env = "SHARDFOLD_PROFILE", value_name = "FILE", help_heading = "Global options")]
    profile: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Deploy(deploy::DeployCommand),
}

/// Runs one command and returns its exit code. `arguments` does not include the program name.
pub fn run_command_line(arguments: impl IntoIterator<Item = impl Into<OsString>>) -> u8 {
    let arguments: Vec<OsString> =
        ["shardfold".into()].into_iter().chain(arguments.into_iter().map(Into::into)).collect();
    let output = Output { is_json: arguments.iter().take_while(|argument| *argument != "--").any(|a| a == "--json") };
    let result = match CommandLine::try_parse_from(arguments) {
        Ok(command_line) => run_command(command_line),
        Err(error) if output.is_json && error.use_stderr() => {
            let message = error.render().to_string();
            Err(Error::new(ErrorCode::InvalidArgument, message.trim_start_matches("error: ").trim_end()))
        }
        Err(error) => {
            let _ = error.print();
            return error.exit_code() as u8;
        }
    };
    result.map_or_else(
        |error| {
            output.print_error(&error);
            error.code.get_exit_code()
        },
        |()| 0,
    )
}

fn run_command(command_line: CommandLine) -> Result<()> {
    let context = Context { output: Output { is_json: command_line.json }, profile_path: command_line.profile };
    let runtime = tokio::runtime::Runtime::new().expect("the runtime starts");
    runtime.block_on(async {
        match command_line.command {
            Command::Deploy(command) => deploy::run_deploy_command(command, &context).await,
        }
    })
}

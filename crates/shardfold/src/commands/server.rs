//! `coordinator` and `aggregator`: the node processes.

use std::io::IsTerminal;
use std::path::PathBuf;

use clap::Args;
use shardfold_config::{AggregatorConfig, CoordinatorConfig};
use shardfold_core::error::{Error, ErrorCode, Result};
use tracing_subscriber::EnvFilter;

use crate::context::Context;
use crate::output::CommandResult;

const DEFAULT_LOG_FILTER: &str = "info,openraft=off";

#[derive(Args)]
pub struct CoordinatorArguments {
    /// The node's configuration, as written by `init` or `node add`
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Vote without first catching up from the other coordinators. Safe only if this disk has never been restored
    /// from a backup or snapshot; `status` says when it is needed
    #[arg(long)]
    trust_disk: bool,
}

#[derive(Args)]
pub struct AggregatorArguments {
    /// The node's configuration, as written by `init` or `node add`
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl AggregatorArguments {
    pub fn configure_runtime(&self, builder: &mut tokio::runtime::Builder) -> Result<()> {
        let config = AggregatorConfig::load(&self.config)?;
        let thread_count = shardfold_aggregator::choose_thread_count(&config);
        shardfold_aggregator::limit_allocator_arenas(thread_count, config.memory_limit);
        builder.max_blocking_threads(shardfold_aggregator::BLOCKING_THREAD_LIMIT).worker_threads(thread_count);
        Ok(())
    }
}

pub async fn serve_coordinator(arguments: CoordinatorArguments, context: &Context) -> CommandResult {
    let config = CoordinatorConfig::load(&arguments.config)?;
    serve_node(shardfold_coordinator::run_coordinator(config, Some(arguments.config), arguments.trust_disk), context)
        .await
}

pub async fn serve_aggregator(arguments: AggregatorArguments, context: &Context) -> CommandResult {
    let config = AggregatorConfig::load(&arguments.config)?;
    serve_node(shardfold_aggregator::run_aggregator(config, arguments.config), context).await
}

async fn serve_node(node: impl Future<Output = anyhow::Result<()>>, context: &Context) -> CommandResult {
    initialize_logging(context.output.is_json);
    abort_on_panic();
    node.await.map_err(|error| {
        let code = error.downcast_ref::<Error>().map_or(ErrorCode::Unavailable, |error| error.code);
        Error::new(code, format!("{error:#}")).into()
    })
}

/// Logs to standard error, filtered by `SHARDFOLD_LOG`: JSON Lines with `--json`, and `key=value` text otherwise.
fn initialize_logging(is_json: bool) {
    let filter = EnvFilter::try_from_env("SHARDFOLD_LOG").unwrap_or_else(|_| EnvFilter::new(DEFAULT_LOG_FILTER));
    // The subscriber would report a failed write with `eprintln!`, which panics on a full disk.
    let builder =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).log_internal_errors(false);
    // The only error is that a host program has already installed a subscriber.
    let _ = if is_json {
        builder.json().flatten_event(true).try_init()
    } else {
        builder.with_ansi(std::io::stderr().is_terminal()).try_init()
    };
}

/// A panic in one task leaves shared state unknown, so the node restarts from its durable state instead, unless the
/// coordinator discards that state itself.
///
/// The hook prints no backtrace, whatever `RUST_BACKTRACE` is: resolving its symbols would exceed the memory limit.
fn abort_on_panic() {
    std::panic::set_hook(Box::new(|information| {
        // `eprintln!` writes each argument separately, and the abort of a concurrent panic would truncate the message.
        let message = format!("thread '{}' {information}\n", std::thread::current().name().unwrap_or("<unnamed>"));
        eprint!("{message}");
        if !shardfold_coordinator::is_panic_contained() {
            std::process::abort();
        }
    }));
}

//! `backup`: saves the coordinators' state to a file, and writes it to a coordinator's data directory.

use std::path::{Path, PathBuf};

use clap::Subcommand;
use serde_json::json;
use shardfold_config::{CoordinatorConfig, Profile, build_file_error, format_size};
use shardfold_coordinator::{restore_backup, write_backup_header, write_backup_record};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::settings::NodeRole;

use crate::context::Context;
use crate::output::CommandResult;

#[derive(Subcommand)]
pub enum BackupCommand {
    /// Save the sites, nodes, settings and records of all rounds, without any key or result (operator)
    Create { file: PathBuf },
    /// Write a backup to the data directory of a stopped coordinator
    Restore {
        file: PathBuf,
        /// The coordinator's configuration, which holds the CA
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Move the state that the coordinator has to raft.discarded
        #[arg(long)]
        replace: bool,
    },
}

pub async fn run_backup_command(command: BackupCommand, context: &Context) -> CommandResult {
    match command {
        BackupCommand::Create { file } => {
            let byte_count = create_backup(&file, context).await?;
            let text = format!("Wrote {} ({}).", file.display(), format_size(byte_count));
            context.output.finish_command(&json!({"path": file.to_string_lossy(), "bytes": byte_count}), text, None)
        }
        BackupCommand::Restore { file, config, replace } => {
            let config = CoordinatorConfig::load(&config)?;
            let state = restore_backup(&file, &config, replace)
                .map_err(|error| build_file_error("restore", &file, format!("{error:#}")))?;
            let coordinators = state.iterate_nodes().filter(|node| node.role == NodeRole::Coordinator);
            let names: Vec<_> = coordinators.map(|node| node.name.as_str()).collect();
            let text = format!(
                "Restored {}. Restore the same file on each of {}, start them, and run `shardfold recover`.",
                config.name,
                names.join(", ")
            );
            let value = json!({"node": config.name, "coordinators": names, "latest_committed_round": state.get_latest_kept_round()});
            context.output.finish_command(&value, text, None)
        }
    }
}

/// Returns the file's size. It replaces an earlier backup only when it is whole and synced.
async fn create_backup(path: &Path, context: &Context) -> Result<u64> {
    let profile = Profile::load(context.get_profile_path()?)?;
    let client = context.create_client()?;
    let build_error = |error: std::io::Error| build_file_error("write", path, error);
    if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return Err(build_file_error("write", path, "it is not a regular file"));
    }
    let target = path.canonicalize().or_else(|_| std::path::absolute(path)).map_err(build_error)?;
    let directory = target.with_file_name("");
    let mut file = tempfile::NamedTempFile::new_in(&directory).map_err(build_error)?;
    let (mut cursor, mut first_timeline) = (None, None);
    loop {
        let record = client.read_backup(cursor).await?;
        if record.timeline.is_some_and(|timeline| timeline != *first_timeline.get_or_insert(timeline)) {
            let message = "the coordinators were restarted or restored during the backup; repeat the command";
            return Err(Error::new(ErrorCode::Unavailable, message));
        }
        if cursor.is_none() {
            write_backup_header(&mut file, &profile.credentials.ca_certificate, &record.bytes).map_err(build_error)?;
        }
        write_backup_record(&mut file, &record.bytes).map_err(build_error)?;
        cursor = record.next;
        if cursor.is_none() {
            break;
        }
    }
    let persist_file = || {
        file.as_file().sync_all()?;
        let byte_count = file.persist(&target)?.metadata()?.len();
        std::fs::File::open(&directory)?.sync_all().map(|()| byte_count)
    };
    persist_file().map_err(build_error)
}

//! What every command receives: the global options, and a way to start further processes of this program.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;
use std::time::Duration;

use shardfold_client::Client;
use shardfold_config::Profile;
use shardfold_core::error::{Error, ErrorCode, Result};

use crate::output::Output;

static SELF_COMMAND: OnceLock<Vec<OsString>> = OnceLock::new();

pub struct Context {
    pub output: Output,
    /// `--profile` or `SHARDFOLD_PROFILE`.
    pub profile_path: Option<PathBuf>,
    pub leader_timeout: Option<Duration>,
}

impl Context {
    pub fn get_profile_path(&self) -> Result<&Path> {
        self.profile_path.as_deref().ok_or_else(|| {
            Error::new(ErrorCode::InvalidArgument, "no profile: pass --profile FILE or set SHARDFOLD_PROFILE")
        })
    }

    /// Returns a client with the profile's identity. It connects on its first call.
    pub fn create_client(&self) -> Result<Client> {
        self.load_client(self.get_profile_path()?)
    }

    /// The client follows the file at `profile_path`.
    pub fn load_client(&self, profile_path: &Path) -> Result<Client> {
        Client::load_profile(profile_path).map(|client| self.apply_timeout(client))
    }

    pub fn create_client_for(&self, profile: &Profile) -> Result<Client> {
        Client::new(profile).map(|client| self.apply_timeout(client))
    }

    fn apply_timeout(&self, client: Client) -> Client {
        match self.leader_timeout {
            Some(timeout) => client.with_timeout(timeout),
            None => client,
        }
    }
}

/// Sets the program and leading arguments that run the command line, for a host such as `python -m shardfold`.
/// The default is the current executable. Only the first call has an effect.
pub fn set_self_command(command: Vec<OsString>) {
    SELF_COMMAND.get_or_init(|| command);
}

/// Returns a command that runs the command line in a new process. The caller appends the arguments.
pub fn build_self_command() -> Result<Command> {
    if let Some([program, arguments @ ..]) = SELF_COMMAND.get().map(Vec::as_slice) {
        let mut command = Command::new(program);
        command.args(arguments);
        return Ok(command);
    }
    let program = std::env::current_exe()
        .map_err(|error| Error::new(ErrorCode::InvalidFile, format!("cannot locate the executable: {error}")))?;
    Ok(Command::new(program))
}

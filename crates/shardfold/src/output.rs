//! Standard output and error of a command: JSON Lines with `--json`, text otherwise.

use std::fmt::Display;
use std::io::Write;
use std::sync::OnceLock;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use serde_json::{Map, Value, json};
use shardfold_config::{format_duration, format_site_list};
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::ids::{SiteId, UnixMillis};

/// The end of the year 9999.
const LAST_RFC3339_MS: UnixMillis = 253_402_300_799_000;

static STDOUT_ERROR: OnceLock<std::io::Error> = OnceLock::new();

/// A command's error, with the result keys that are known in spite of it.
pub struct Failure {
    pub error: Error,
    details: Map<String, Value>,
}

pub type CommandResult = Result<(), Failure>;

impl Failure {
    /// Adds the keys of `details`, which is a JSON object, to the error's JSON line.
    pub fn with_details(error: Error, details: &impl Serialize) -> Self {
        let Ok(Value::Object(details)) = serde_json::to_value(details) else { return error.into() };
        Self { error, details }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, details: Map::new() }
    }
}

#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints the command's result: `value` with `--json`, and `text` otherwise.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) {
        if self.is_json {
            print_json(value);
        } else {
            print_stdout(sanitize_lines(&text.to_string()));
        }
    }

    /// Prints an intermediate event: `value` with `--json`, and `text` on standard error otherwise.
    pub fn print_event(self, value: &impl Serialize, text: impl Display) {
        if self.is_json {
            print_json(value);
        } else {
            let _ = print_line(std::io::stderr(), sanitize_lines(&text.to_string()));
        }
    }

    /// Prints the result like `print_result`, or with an `error` returns a failure that carries the result's keys.
    pub fn finish_command(self, value: &impl Serialize, text: impl Display, error: Option<Error>) -> CommandResult {
        if error.is_none() || !self.is_json {
            self.print_result(value, text);
        }
        error.map_or(Ok(()), |error| Err(Failure::with_details(error, value)))
    }

    pub fn print_failure(self, Failure { error, details }: &Failure) {
        if self.is_json {
            let mut line = details.clone();
            line.insert("error".into(), json!(error.code));
            line.insert("retryable".into(), json!(error.code.is_retryable()));
            line.insert("message".into(), json!(error.message));
            print_json(&line);
        } else {
            let hint = if error.code.is_retryable() { ", retryable" } else { "" };
            let text = format!("error ({}{hint}): {}", format_variant(&error.code), error.message);
            let _ = print_line(std::io::stderr(), sanitize_lines(&text));
        }
    }
}

pub fn print_json(value: &impl Serialize) {
    print_stdout(serde_json::to_string(value).expect("command results have string keys"));
}

/// Leaves a write error to `check_stdout`, so that it interrupts no transfer. A reader may close its pipe early.
fn print_stdout(line: String) {
    if let Err(error) = print_line(std::io::stdout(), line)
        && error.kind() != std::io::ErrorKind::BrokenPipe
    {
        let _ = STDOUT_ERROR.set(error);
    }
}

/// Fails if a line was lost, as on a full disk.
pub fn check_stdout() -> Result<(), Error> {
    STDOUT_ERROR.get().map_or(Ok(()), |error| {
        let message = format!("the command took effect, but cannot write its standard output: {error}");
        Err(Error::new(ErrorCode::InvalidFile, message))
    })
}

fn print_line(mut stream: impl Write, mut line: String) -> std::io::Result<()> {
    line.push('\n');
    stream.write_all(line.as_bytes()).and_then(|()| stream.flush())
}

/// Escapes control characters, so that a user's text cannot drive the terminal or start a line.
pub fn sanitize_text(text: &str) -> String {
    text.chars().map(|c| if c.is_control() { c.escape_default().to_string() } else { c.to_string() }).collect()
}

/// Puts an apostrophe before each character at which a spreadsheet would start a formula in a CSV cell. One that
/// separates cells by semicolons or tabs also starts a cell after those.
pub fn escape_formulas(text: &str) -> String {
    let escape_cell = |cell: &str| {
        let is_formula = cell.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']);
        if is_formula { format!("'{cell}") } else { cell.to_owned() }
    };
    text.split_inclusive([';', '\t', '\r', '\n']).map(escape_cell).collect()
}

fn sanitize_lines(text: &str) -> String {
    text.lines().map(sanitize_text).collect::<Vec<_>>().join("\n")
}

/// Returns the JSON spelling of a unit enum variant, such as `dropped_silent`.
pub fn format_variant(variant: &impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|value| value.as_str().map(str::to_owned)).unwrap_or_default()
}

/// Aligns `rows` in columns below `headers`.
pub fn format_table<const N: usize>(headers: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut lines = vec![headers.map(str::to_owned)];
    lines.extend(rows.into_iter().map(|row| row.map(|cell| sanitize_text(&cell))));
    let widths: [usize; N] =
        std::array::from_fn(|column| lines.iter().map(|line| line[column].chars().count()).max().unwrap_or(0));
    let format_line = |line: &[String; N]| {
        let cells: Vec<_> = line.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    lines.iter().map(format_line).collect::<Vec<_>>().join("\n")
}

pub fn format_sites(sites: &[SiteId]) -> String {
    if sites.is_empty() { "none".to_owned() } else { format_site_list(sites) }
}

pub fn format_millis(millis: u64) -> String {
    format_duration(Duration::from_millis(millis))
}

/// Formats a time in UTC, to the second.
pub fn format_time(time_ms: UnixMillis) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms.min(LAST_RFC3339_MS))).to_string()
}

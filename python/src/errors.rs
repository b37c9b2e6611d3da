//! Converts the client's errors to the classes of `shardfold.errors`, and JSON arguments to Rust values.

use pyo3::prelude::*;
use serde::de::DeserializeOwned;
use shardfold::output::format_variant;
use shardfold_core::error::{Error, ErrorCode};

pub fn convert_error(error: Error) -> PyErr {
    let Error { code, message } = error;
    Python::attach(|py| {
        let arguments = (message, format_variant(&code), code.is_retryable(), code.get_exit_code());
        let exception = py.import("shardfold.errors").and_then(|module| module.call_method1("build_error", arguments));
        exception.map_or_else(|import_error| import_error, PyErr::from_value)
    })
}

pub fn parse_arguments<T: DeserializeOwned>(text: &str) -> PyResult<T> {
    // Going through `Value` keeps line and column numbers out of the message.
    serde_json::from_str(text)
        .and_then(serde_json::from_value)
        .map_err(|error| convert_error(Error::new(ErrorCode::InvalidArgument, format!("{error}, in {text}"))))
}

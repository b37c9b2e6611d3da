//! The extension module `shardfold._native`. The Python package around it is the public interface.

#![expect(clippy::mutable_key_type, reason = "a `Storage` is hashed by its address")]

mod calls;
mod client;
mod combine;
mod errors;
mod ranks;
mod residual;
mod storage;
mod storage_file;
mod strided;
mod tensors;
mod undo_log;
mod written_checksum;

use std::ffi::OsString;

use pyo3::prelude::*;

/// Runs one command and returns its exit code. `self_command` starts the command line in a new process.
/// `host_bytes` is the interpreter's resident memory, which counts toward an aggregator's limit.
#[pyfunction]
fn run_command_line(py: Python<'_>, self_command: Vec<OsString>, arguments: Vec<OsString>, host_bytes: u64) -> u8 {
    shardfold_aggregator::reserve_host_memory(host_bytes);
    shardfold::set_self_command(self_command);
    py.detach(|| shardfold::run_command_line(arguments))
}

/// Raises the error that an offer with `metrics`, a JSON object, would get.
#[pyfunction]
fn check_metrics(metrics: &str) -> PyResult<()> {
    shardfold_core::metrics::check_metrics(&errors::parse_arguments(metrics)?).map_err(errors::convert_error)
}

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add("FLAT_TENSOR_NAME", shardfold_client::FLAT_TENSOR_NAME)?;
    module.add_function(wrap_pyfunction!(run_command_line, module)?)?;
    module.add_function(wrap_pyfunction!(ranks::generate_rank_credentials, module)?)?;
    module.add_function(wrap_pyfunction!(combine::run_pass, module)?)?;
    module.add_function(wrap_pyfunction!(combine::has_only_zeros, module)?)?;
    module.add_function(wrap_pyfunction!(residual::round_values, module)?)?;
    module.add_function(wrap_pyfunction!(check_metrics, module)?)?;
    module.add_class::<storage::Storage>()?;
    module.add_class::<client::Client>()?;
    module.add_class::<client::RoundResult>()?;
    module.add_class::<tensors::MappedFile>()?;
    module.add_class::<tensors::TensorSet>()
}

//! The extension module `shardfold._native`. The Python package around it is the public interface.

mod calls;
mod client;
mod errors;
mod strided;
mod tensors;

use std::ffi::OsString;

use pyo3::prelude::*;

/// Runs one command and returns its exit code. `self_command` starts the command line in a new process.
#[pyfunction]
fn run_command_line(py: Python<'_>, self_command: Vec<OsString>, arguments: Vec<OsString>) -> u8 {
    shardfold::set_self_command(self_command);
    py.detach(|| shardfold::run_command_line(arguments))
}

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add("FLAT_TENSOR_NAME", shardfold_client::FLAT_TENSOR_NAME)?;
    module.add_function(wrap_pyfunction!(run_command_line, module)?)?;
    module.add_class::<client::Client>()?;
    module.add_class::<client::RoundResult>()?;
    module.add_class::<tensors::TensorSet>()
}

//! One rank's arguments to a collective call.

use std::os::fd::{BorrowedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use pyo3::prelude::*;
use shardfold_client::{PartPosition, Rank};

use crate::errors::{convert_error, parse_arguments};
use crate::tensors::{Lease, TensorSet};

/// `shardfold._ranks.RankArguments`.
#[derive(FromPyObject)]
pub struct RankArguments<'py> {
    parts: Bound<'py, TensorSet>,
    /// The whole tensor's shape and the part's offsets, for each of `parts`.
    positions: Vec<(Vec<u64>, Vec<u64>)>,
    rank: usize,
    listener_descriptor: RawFd,
    addresses: Vec<String>,
    credentials: String,
}

impl RankArguments<'_> {
    pub fn get_agreement_flag(&self) -> Arc<AtomicBool> {
        self.parts.get().is_agreed.clone()
    }

    /// The parts can be read and written while the returned lease exists.
    pub fn build_rank(&self) -> PyResult<(Rank, Lease)> {
        let lease = Lease::default();
        let positions =
            self.positions.iter().cloned().map(|(tensor_shape, offsets)| PartPosition { tensor_shape, offsets });
        let parts = self.parts.get().build_tensors(&lease).into_iter().zip(positions);
        // SAFETY: `Collective.connect_ranks` keeps the socket open until the call returns.
        let listener = unsafe { BorrowedFd::borrow_raw(self.listener_descriptor) }.try_clone_to_owned()?.into();
        let (addresses, credentials) = (self.addresses.clone(), parse_arguments(&self.credentials)?);
        Ok((Rank { index: self.rank, listener, addresses, credentials, parts: parts.collect() }, lease))
    }
}

#[pyfunction]
pub fn generate_rank_credentials() -> PyResult<String> {
    Ok(serde_json::json!(shardfold_client::generate_rank_credentials().map_err(convert_error)?).to_string())
}

//! Update files, submit, fetch, verify and operator calls.
//!
//! Dropping the future of any call cancels it.

mod access;
mod archive;
mod cache_file;
mod calls;
mod client;
mod control;
mod fetch;
pub mod files;
mod model;
mod narrowing;
mod page_buffer;
mod parallel;
mod progress;
mod ranks;
mod records;
mod reference;
mod slice_hasher;
mod source;
mod step_count;
mod stripes;
mod submit;
mod verify;
mod widening;

pub use archive::StoredObject;
pub use client::Client;
pub use fetch::{FetchOptions, RoundResult};
pub use files::{FLAT_TENSOR_NAME, bind_targets, build_flat_layout, read_model};
pub use narrowing::Narrowing;
pub use progress::{Phase, Progress};
pub use ranks::{PartPosition, Rank, WritableTensor, generate_rank_credentials};
pub use records::verify_receipt;
pub use source::{DiscardSink, MemoryTensor, RangeSink, RangeSource, SourceUsage, Update};
pub use submit::{ModelChange, PreparedUpdate, Receipt, SubmitOptions, Until};
pub use verify::Verification;

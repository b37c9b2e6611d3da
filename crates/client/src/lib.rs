//! Update files, submit, fetch, verify and operator calls.
//!
//! Dropping the future of any call cancels it.
//!
//! Each layer imports only those before it:
//!
//! | Layer | Modules |
//! |---|---|
//! | Bytes and tensors | `values`, `narrowing`, `source`, `block_buffer`, `files`, `stored_object`, `slice_hasher`, `widening` |
//! | Connections | `control`, `dialer`, `ranks` |
//! | The handle and its calls | `client`, `calls`, `access`, `collective`, `model`, `reference` |
//! | Transfers | `fetch`, `archive`, `submit`, `verify`, `records` |

mod access;
mod archive;
mod block_buffer;
mod cache_file;
mod calls;
mod client;
mod collective;
mod control;
mod dialer;
mod fetch;
pub mod files;
mod model;
mod narrowed_source;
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
mod stored_object;
mod stripes;
mod submit;
mod values;
mod verify;
mod widening;

pub use client::Client;
pub use fetch::{FetchOptions, RoundResult};
pub use files::{FLAT_TENSOR_NAME, FileMode, FileReport, bind_targets, build_flat_layout, read_model};
pub use narrowing::Narrowing;
pub use progress::{Phase, Progress};
pub use ranks::{PartPosition, Rank, WritableTensor, generate_rank_credentials};
pub use records::verify_receipt;
pub use source::{DiscardSink, MemoryTensor, RangeSink, RangeSource, SourceUsage, Update};
pub use stored_object::{Sidecar, StoredObject};
pub use submit::{ModelChange, PreparedUpdate, Receipt, SubmitOptions, Until};
pub use verify::Verification;

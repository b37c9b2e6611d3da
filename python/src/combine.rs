//! The site loop's passes over tensors: copies, conversions, sums, deltas and checksums, a cached chunk at a time.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use bytemuck::{cast_slice, cast_slice_mut};
use crc32fast::Hasher;
use half::slice::{HalfBitsSliceExt, HalfFloatSliceExt};
use half::{bf16, f16};
use pyo3::prelude::*;
use shardfold_client::{RangeSink, RangeSource, Update};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::update_kind::UpdateDtype;

use crate::errors::convert_error;
use crate::residual::{Residual, RoundedPart};
use crate::storage::TensorView;
use crate::tensors::{Lease, LeasedMemory, ViewOpener};

/// How often a waiting thread takes the GIL to handle signals and report progress.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The buffers of one chunk fit in a core's L2 cache.
pub const CHUNK_ELEMENT_COUNT: usize = 1 << 16;
/// Each copy from or to a device takes the GIL.
const DEVICE_CHUNK_ELEMENT_COUNT: usize = 1 << 20;
/// More threads add buffers, and no memory bandwidth.
const MAX_THREAD_COUNT: usize = 16;

/// `shardfold._site_loop.passes.Job`.
#[derive(FromPyObject)]
pub struct JobArguments {
    targets: Vec<TensorView>,
    terms: Vec<TensorView>,
    dtype: String,
    trained: Option<TensorView>,
    is_variance: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum FloatType {
    F16,
    BF16,
    F32,
    F64,
}

impl FloatType {
    fn parse(dtype: &str) -> Result<Self> {
        match dtype {
            "F16" => Ok(Self::F16),
            "BF16" => Ok(Self::BF16),
            "F32" => Ok(Self::F32),
            "F64" => Ok(Self::F64),
            _ => Err(Error::new(ErrorCode::InvalidArgument, format!("dtype={dtype} cannot be converted"))),
        }
    }

    fn get_byte_width(self) -> usize {
        match self {
            Self::F16 | Self::BF16 => 2,
            Self::F32 => 4,
            Self::F64 => 8,
        }
    }

    fn decode_values(self, bytes: &[u8], values: &mut [f32]) {
        match self {
            Self::F16 => cast_slice::<_, u16>(bytes).reinterpret_cast::<f16>().convert_to_f32_slice(values),
            Self::BF16 => cast_slice::<_, u16>(bytes).reinterpret_cast::<bf16>().convert_to_f32_slice(values),
            Self::F32 => values.copy_from_slice(cast_slice(bytes)),
            Self::F64 => values.iter_mut().zip(cast_slice::<_, f64>(bytes)).for_each(|(to, &from)| *to = from as f32),
        }
    }

    /// Rounds to nearest even.
    fn encode_values<'a>(self, values: &'a [f32], buffer: &'a mut Vec<u64>) -> &'a [u8] {
        if self == Self::F32 {
            return cast_slice(values);
        }
        let bytes = resize_buffer(buffer, values.len() * self.get_byte_width());
        match self {
            Self::F16 => cast_slice_mut::<_, u16>(bytes).reinterpret_cast_mut::<f16>().convert_from_f32_slice(values),
            Self::BF16 => cast_slice_mut::<_, u16>(bytes).reinterpret_cast_mut::<bf16>().convert_from_f32_slice(values),
            _ => cast_slice_mut::<_, f64>(bytes).iter_mut().zip(values).for_each(|(to, &from)| *to = from.into()),
        }
        bytes
    }
}

/// Returns `byte_count` bytes that are aligned for any element.
fn resize_buffer(buffer: &mut Vec<u64>, byte_count: usize) -> &mut [u8] {
    buffer.resize(buffer.len().max(byte_count.div_ceil(8)), 0);
    &mut cast_slice_mut(buffer)[..byte_count]
}

struct Operand {
    memory: LeasedMemory,
    float_type: FloatType,
}

impl Operand {
    fn new(view: &TensorView, opener: &ViewOpener) -> Result<Self> {
        Ok(Self { memory: opener.open_view(view), float_type: FloatType::parse(&view.dtype)? })
    }

    fn read_values(&self, first_index: usize, values: &mut [f32], buffer: &mut Vec<u64>) -> Result<()> {
        let byte_width = self.float_type.get_byte_width();
        let offset = (first_index * byte_width) as u64;
        if self.float_type == FloatType::F32 {
            return self.memory.read_range(offset, cast_slice_mut(values));
        }
        let bytes = resize_buffer(buffer, values.len() * byte_width);
        self.memory.read_range(offset, bytes).map(|()| self.float_type.decode_values(bytes, values))
    }
}

/// The float32 sum of `terms` in order, plus `residual`. With `trained`, it is rounded to the dtype of that tensor, and
/// subtracted from it.
struct Sum {
    terms: Vec<Operand>,
    /// As on the cluster, a term that would make the sum negative is left out.
    is_variance: bool,
    residual: Option<Residual>,
    trained: Option<Operand>,
    output_type: FloatType,
}

#[derive(Default)]
struct Buffers {
    values: Vec<f32>,
    operand: Vec<f32>,
    bytes: Vec<u64>,
}

impl Sum {
    fn compute_chunk<'a>(&self, indexes: Range<usize>, buffers: &'a mut Buffers) -> Result<&'a [u8]> {
        let Buffers { values, operand, bytes } = buffers;
        let [values, operand] = [values, operand].map(|buffer| {
            buffer.resize(buffer.len().max(indexes.len()), 0.0);
            &mut buffer[..indexes.len()]
        });
        self.terms[0].read_values(indexes.start, values, bytes)?;
        for term in &self.terms[1..] {
            term.read_values(indexes.start, operand, bytes)?;
            match self.is_variance {
                true => update_values(values, operand, |sum, term| sum + term * f32::from(sum + term >= 0.0)),
                false => update_values(values, operand, |sum, term| sum + term),
            }
        }
        if let Some(residual) = &self.residual {
            residual.read_values(indexes.start, operand)?;
            update_values(values, operand, |sum, residual| sum + residual);
        }
        if let Some(trained) = &self.trained {
            if trained.float_type.get_byte_width() == 2 {
                let byte_count = trained.float_type.encode_values(values, bytes).len();
                trained.float_type.decode_values(resize_buffer(bytes, byte_count), values);
            }
            trained.read_values(indexes.start, operand, bytes)?;
            update_values(values, operand, |start, trained| trained - start);
        }
        Ok(self.output_type.encode_values(values, bytes))
    }
}

fn update_values(values: &mut [f32], operands: &[f32], combine: impl Fn(f32, f32) -> f32) {
    values.iter_mut().zip(operands).for_each(|(value, &operand)| *value = combine(*value, operand));
}

enum Formula {
    Copy(Box<LeasedMemory>),
    Sum(Box<Sum>),
}

struct Job {
    formula: Formula,
    targets: Vec<LeasedMemory>,
    element_count: usize,
    chunk_element_count: usize,
    item_size: usize,
}

impl Job {
    fn new(arguments: &JobArguments, residual: Option<Residual>, opener: &ViewOpener) -> Result<Self> {
        let JobArguments { targets, terms, dtype, trained, is_variance } = arguments;
        let (views, element_count) = (targets.iter().chain(terms).chain(trained), terms[0].count_elements());
        assert!(views.clone().all(|view| view.count_elements() == element_count), "the views differ in size");
        assert!(targets.iter().all(|view| view.dtype == *dtype), "a target does not have dtype={dtype}");
        let (formula, item_size) = match &terms[..] {
            [term] if term.dtype == *dtype && trained.is_none() && residual.is_none() => {
                (Formula::Copy(opener.open_view(term).into()), term.item_size)
            }
            _ => {
                let open_operand = |view| Operand::new(view, opener);
                let terms = terms.iter().map(open_operand).collect::<Result<_>>()?;
                let (trained, output_type) =
                    (trained.as_ref().map(open_operand).transpose()?, FloatType::parse(dtype)?);
                let sum = Sum { terms, is_variance: *is_variance, residual, trained, output_type };
                (Formula::Sum(sum.into()), output_type.get_byte_width())
            }
        };
        let has_device = views.into_iter().any(TensorView::is_on_device);
        let chunk_element_count = if has_device { DEVICE_CHUNK_ELEMENT_COUNT } else { CHUNK_ELEMENT_COUNT };
        let targets = targets.iter().map(|view| opener.open_view(view)).collect();
        Ok(Self { formula, targets, element_count, chunk_element_count, item_size })
    }

    /// Reads the chunk before it writes it, so a target can be an operand too.
    fn run_chunk<'a>(&self, first_index: usize, buffers: &'a mut Buffers) -> Result<&'a [u8]> {
        let indexes = first_index..self.element_count.min(first_index + self.chunk_element_count);
        let offset = (first_index * self.item_size) as u64;
        let bytes = match &self.formula {
            Formula::Copy(source) => {
                let bytes = resize_buffer(&mut buffers.bytes, indexes.len() * self.item_size);
                source.read_range(offset, bytes).map(|()| &*bytes)?
            }
            Formula::Sum(sum) => sum.compute_chunk(indexes, buffers)?,
        };
        self.targets.iter().try_for_each(|target| target.write_range(offset, bytes)).map(|()| bytes)
    }
}

/// The CRC-32 of each job's output, and of their concatenation.
pub type Checksums = (Vec<u32>, u32);

/// Blocks until all jobs are done, or their lease has ended. Without `has_checksums`, all checksums are 0.
fn run_jobs(jobs: &[Job], has_checksums: bool) -> Result<Checksums> {
    let chunks = jobs.iter().enumerate().flat_map(|(job_index, job)| {
        (0..job.element_count).step_by(job.chunk_element_count).map(move |first_index| (job_index, first_index))
    });
    let (chunks, next_index) = (chunks.collect::<Vec<_>>(), AtomicUsize::new(0));
    let run_chunks = || {
        let (mut buffers, mut hashers) = (Buffers::default(), Vec::new());
        while let index = next_index.fetch_add(1, Ordering::Relaxed)
            && let Some(&(job_index, first_index)) = chunks.get(index)
        {
            let bytes = (jobs[job_index].run_chunk(first_index, &mut buffers))
                .inspect_err(|_| next_index.store(chunks.len(), Ordering::Relaxed))?;
            if has_checksums {
                let mut hasher = Hasher::new();
                hasher.update(bytes);
                hashers.push((index, hasher));
            }
        }
        Ok(hashers)
    };
    let element_count: usize = jobs.iter().map(|job| job.element_count).sum();
    let max_thread_count = MAX_THREAD_COUNT.min(element_count / CHUNK_ELEMENT_COUNT);
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(max_thread_count);
    let outcomes: Vec<Result<_>> = std::thread::scope(|scope| {
        let threads: Vec<_> = (1..thread_count).map(|_| scope.spawn(run_chunks)).collect();
        let joined =
            threads.into_iter().map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        std::iter::once(run_chunks()).chain(joined).collect()
    });
    let mut hashers = outcomes.into_iter().collect::<Result<Vec<_>>>()?.concat();
    hashers.sort_unstable_by_key(|(index, _)| *index);
    let (mut job_hashers, mut total) = (vec![Hasher::new(); jobs.len()], Hasher::new());
    hashers.iter().for_each(|(index, hasher)| job_hashers[chunks[*index].0].combine(hasher));
    job_hashers.iter().for_each(|hasher| total.combine(hasher));
    Ok((job_hashers.into_iter().map(Hasher::finalize).collect(), total.finalize()))
}

/// The caller keeps the views' memory allocated. An exception from a signal handler ends the pass.
#[pyfunction]
pub fn run_pass(py: Python<'_>, jobs: Vec<JobArguments>, has_checksums: bool) -> PyResult<Checksums> {
    let (lease, (sender, mut receiver)) = (Lease::default(), channel());
    let jobs =
        jobs.iter().map(|job| Job::new(job, None, &lease.opener)).collect::<Result<Vec<_>>>().map_err(convert_error)?;
    let thread = std::thread::spawn(move || sender.send(run_jobs(&jobs, has_checksums)));
    loop {
        let receiver = &mut receiver;
        match py.detach(move || receiver.recv_timeout(POLL_INTERVAL)) {
            Ok(outcome) => return outcome.map_err(convert_error),
            Err(RecvTimeoutError::Timeout) => py.check_signals()?,
            Err(RecvTimeoutError::Disconnected) => {
                std::panic::resume_unwind(thread.join().expect_err("it sent nothing"))
            }
        }
    }
}

/// `rounded` has the whole tensors of all ranks, as they were before their rounding to `dtype`.
pub async fn add_residuals(
    rounded: Update,
    dtype: UpdateDtype,
    jobs: Vec<(JobArguments, Option<RoundedPart>)>,
    opener: ViewOpener,
) -> Result<u32> {
    let Update::Tensors(tensors) = rounded else { unreachable!("the site loop passes no path") };
    let tensor_by_name: HashMap<_, _> = tensors.iter().map(|tensor| (&tensor.name, tensor)).collect();
    let jobs = jobs.iter().map(|(arguments, part)| {
        let residual = part.as_ref().map(|part| Residual::new(part, tensor_by_name[&part.name], dtype, &opener));
        Job::new(arguments, residual, &opener)
    });
    let jobs = jobs.collect::<Result<Vec<_>>>()?;
    let outcome = tokio::task::spawn_blocking(move || run_jobs(&jobs, true)).await;
    outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())).map(|(_, checksum)| checksum)
}

/// Returns whether all bytes of `views` are zero. It stops at the first chunk that has another.
#[pyfunction]
pub fn has_only_zeros(py: Python<'_>, views: Vec<TensorView>) -> PyResult<bool> {
    let (lease, mut buffer) = (Lease::default(), Vec::new());
    let find_other_byte = || {
        for view in &views {
            let (memory, byte_count) = (lease.opener.open_view(view), view.count_elements() * view.item_size);
            for offset in (0..byte_count).step_by(CHUNK_ELEMENT_COUNT) {
                let bytes = resize_buffer(&mut buffer, CHUNK_ELEMENT_COUNT.min(byte_count - offset));
                memory.read_range(offset as u64, bytes)?;
                if bytes.iter().fold(0, |union, byte| union | byte) != 0 {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    };
    py.detach(find_other_byte).map_err(convert_error)
}

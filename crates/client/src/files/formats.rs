//! The headers of safetensors, `.npy` and `.f32` files and the index of a checkpoint directory, without I/O.
//!
//! An error is the cause as text. The caller adds the file name.

use std::collections::BTreeMap;
use std::path::{Component, Path};

use npyz::WriterBuilder;
use safetensors::tensor::{Dtype, TensorInfo};
use serde::de::{IntoDeserializer, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use shardfold_core::layout::TensorSpec;

use super::FLAT_TENSOR_NAME;

/// The limit of the safetensors format. It also applies to an index.
pub const MAX_HEADER_BYTES: u64 = 100_000_000;
/// NumPy writes 128 bytes for a flat vector.
pub const MAX_NPY_HEADER_BYTES: u64 = 4096;
/// The time to parse a Python literal is exponential in its nesting. A flat vector's header has 2 brackets.
const MAX_NPY_BRACKET_COUNT: usize = 4;
/// The size of the integer that starts a safetensors file.
pub const LENGTH_PREFIX_BYTES: u64 = 8;

/// Enough of a file's start to recognize its format.
pub const SIGNATURE_BYTES: u64 = 16;
/// The entry of an index's metadata that marks the output of `fetch`.
const WRITER_KEY: &str = "written_by";
const WRITER_NAME: &str = "shardfold";

/// A header or an index of this size lists about 10,000 tensors.
const LARGE_LIST_BYTES: usize = 1 << 20;

pub type ParseResult<T> = Result<T, String>;

/// One tensor of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TensorEntry {
    pub name: String,
    pub dtype: Dtype,
    pub shape: Vec<u64>,
    /// From the start of the file.
    pub offset: u64,
    pub byte_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Header {
    pub tensors: Vec<TensorEntry>,
    pub metadata: BTreeMap<String, String>,
}

/// Parses a safetensors dtype name such as `BF16`.
pub fn parse_dtype(name: &str) -> ParseResult<Dtype> {
    Dtype::deserialize(name.into_deserializer())
        .map_err(|_: serde::de::value::Error| format!("{name:?} is not a safetensors dtype"))
}

/// Returns the offset of a safetensors file's data, given at least the file's first 8 bytes.
pub fn parse_safetensors_data_offset(prefix: &[u8], file_bytes: u64) -> ParseResult<u64> {
    let Some(&length_bytes) = prefix.first_chunk() else {
        return Err(format!("the file has {file_bytes} bytes, too few for a safetensors header"));
    };
    let header_bytes = u64::from_le_bytes(length_bytes);
    if header_bytes > MAX_HEADER_BYTES.min(file_bytes.saturating_sub(LENGTH_PREFIX_BYTES)) {
        return Err(match prefix {
            [b'P', b'K', 3, 4, ..] | [0x80, 2..=5, ..] => {
                "this is a zip or pickle file, such as torch.save writes; convert it to safetensors, or pass it to the \
                 Python client. The name of a NumPy archive must end in .npz"
                    .into()
            }
            [0x93, b'N', b'U', b'M', ..] => "this is a NumPy file; its name must end in .npy".into(),
            _ if prefix.starts_with(b"version ") => "this is a Git LFS pointer; run git lfs pull".into(),
            _ if header_bytes <= MAX_HEADER_BYTES => {
                format!("the file is truncated: it has {file_bytes} bytes and a header of {header_bytes}")
            }
            _ => format!(
                "not a safetensors file: its header length {header_bytes} exceeds the limit of {MAX_HEADER_BYTES} \
                 bytes; the name of a raw float32 vector must end in .f32"
            ),
        });
    }
    Ok(LENGTH_PREFIX_BYTES + header_bytes)
}

/// Parses a list of tensors. The steps of a command run on different threads, so the copies of a long list that earlier
/// steps have freed would stay resident beside this one.
pub(super) fn parse_tensor_list<'a, T: Deserialize<'a>>(json: &'a [u8]) -> serde_json::Result<T> {
    if json.len() >= LARGE_LIST_BYTES {
        shardfold_transport::release_free_heap();
    }
    serde_json::from_slice(json)
}

/// Parses the header of a safetensors file of `file_bytes` bytes. `prefix` is the file up to its data, or more.
pub fn parse_safetensors_header(prefix: &[u8], file_bytes: u64) -> ParseResult<Header> {
    let data_offset = parse_safetensors_data_offset(prefix, file_bytes)?;
    let json = prefix.get(LENGTH_PREFIX_BYTES as usize..data_offset as usize).ok_or("the header is truncated")?;
    let mut header: Header = parse_tensor_list(json).map_err(|error| format!("invalid safetensors header: {error}"))?;
    header.tensors.sort_by_key(|tensor| (tensor.offset, tensor.byte_count));
    let mut end = 0u128;
    for tensor in &mut header.tensors {
        if u128::from(tensor.offset) != end {
            return Err(format!("tensor {:?} starts at data offset {}, expected {end}", tensor.name, tensor.offset));
        }
        end += u128::from(tensor.byte_count);
        tensor.offset = tensor.offset.saturating_add(data_offset);
    }
    check_data_length(end, file_bytes - data_offset)?;
    Ok(header)
}

/// Reads a safetensors header in one pass, with offsets from the start of the data. The library's own header type
/// buffers and hashes every entry several times, and silently keeps only the last of two tensors with one name.
impl<'de> Deserialize<'de> for Header {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Header::default())
    }
}

impl<'de> Visitor<'de> for Header {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a map from names to tensors")
    }

    fn visit_map<Map: MapAccess<'de>>(mut self, mut map: Map) -> Result<Self, Map::Error> {
        while let Some(name) = map.next_key::<String>()? {
            if name == "__metadata__" {
                self.metadata = map.next_value::<Option<_>>()?.unwrap_or_default();
                continue;
            }
            let TensorInfo { dtype, shape, data_offsets: (start, end) } = map.next_value()?;
            let shape: Vec<_> = shape.into_iter().map(|dimension| dimension as u64).collect();
            let Some(byte_count) =
                count_tensor_bytes(dtype, &shape).filter(|&count| end.checked_sub(start) == Some(count as usize))
            else {
                let cause =
                    format!("tensor {name:?} is {dtype} {shape:?}, which does not match its offsets {start}..{end}");
                return Err(serde::de::Error::custom(cause));
            };
            self.tensors.push(TensorEntry { name, dtype, shape, offset: start as u64, byte_count });
        }
        Ok(self)
    }
}

/// Returns `None` if the size overflows or is not a whole number of bytes.
pub(crate) fn count_tensor_bytes(dtype: Dtype, shape: &[u64]) -> Option<u64> {
    let bit_count = shape.iter().try_fold(dtype.bitsize() as u64, |product, &size| product.checked_mul(size))?;
    bit_count.is_multiple_of(8).then_some(bit_count / 8)
}

/// The header of a `.npy` file with any shape.
pub(super) struct NpyArray {
    pub entry: TensorEntry,
    pub is_column_major: bool,
    descriptor: String,
}

/// Parses the header of a flat `.npy` file of `file_bytes` bytes. `prefix` is its first `MAX_NPY_HEADER_BYTES` bytes.
pub fn parse_npy_header(prefix: &[u8], file_bytes: u64) -> ParseResult<Header> {
    let NpyArray { entry, descriptor, .. } = parse_npy_array(prefix, file_bytes)?;
    if !matches!(entry.dtype, Dtype::F32 | Dtype::F16) {
        return Err(describe_unsupported_dtype(&descriptor));
    }
    if entry.shape.len() != 1 {
        return Err(format!("the array has shape {:?}, not one dimension; save array.ravel()", entry.shape));
    }
    Ok(Header { tensors: vec![entry], metadata: BTreeMap::new() })
}

fn describe_unsupported_dtype(descriptor: &str) -> String {
    format!("the array's dtype is {descriptor}, not little-endian float32 or float16; save array.astype('<f4')")
}

pub(super) fn parse_npy_array(prefix: &[u8], file_bytes: u64) -> ParseResult<NpyArray> {
    let data_offset = match *prefix {
        [0x93, b'N', b'U', b'M', b'P', b'Y', 1, _, a, b, ..] => 10 + u64::from(u16::from_le_bytes([a, b])),
        [0x93, b'N', b'U', b'M', b'P', b'Y', _, _, a, b, c, d, ..] => 12 + u64::from(u32::from_le_bytes([a, b, c, d])),
        _ => return Err("not a .npy file: it does not start with the NumPy signature".into()),
    };
    if data_offset > MAX_NPY_HEADER_BYTES {
        return Err(format!("the .npy header has {data_offset} bytes; the limit is {MAX_NPY_HEADER_BYTES}"));
    }
    let bytes = prefix.get(..data_offset as usize).filter(|_| data_offset <= file_bytes);
    let bytes = bytes.ok_or("the .npy header is truncated")?;
    if bytes.iter().filter(|byte| b"([{".contains(byte)).count() > MAX_NPY_BRACKET_COUNT {
        return Err("the array has a structured dtype; save a flat float32 vector".into());
    }
    let header = npyz::NpyHeader::from_reader(bytes).map_err(|error| format!("invalid .npy header: {error}"))?;
    let descriptor = header.dtype().descr();
    let dtype = match descriptor.trim_matches('\'') {
        "<f2" => Dtype::F16,
        "<f4" => Dtype::F32,
        "<f8" => Dtype::F64,
        "|b1" => Dtype::BOOL,
        "|i1" => Dtype::I8,
        "<i2" => Dtype::I16,
        "<i4" => Dtype::I32,
        "<i8" => Dtype::I64,
        "|u1" => Dtype::U8,
        "<u2" => Dtype::U16,
        "<u4" => Dtype::U32,
        "<u8" => Dtype::U64,
        _ => return Err(describe_unsupported_dtype(&descriptor)),
    };
    let shape = header.shape().to_vec();
    let byte_count = count_tensor_bytes(dtype, &shape).ok_or_else(|| format!("the shape {shape:?} is too large"))?;
    check_data_length(byte_count.into(), file_bytes - data_offset)?;
    let entry = TensorEntry { name: FLAT_TENSOR_NAME.into(), dtype, shape, offset: data_offset, byte_count };
    Ok(NpyArray { entry, is_column_major: header.order() == npyz::Order::Fortran, descriptor })
}

/// Describes a raw little-endian float32 file of `file_bytes` bytes. `prefix` is its first `SIGNATURE_BYTES` bytes.
pub fn build_raw_header(prefix: &[u8], file_bytes: u64) -> ParseResult<Header> {
    if let Some(format) = identify_container(prefix, file_bytes) {
        return Err(format!(
            "this is {format}, and a .f32 file holds only float32 values, as array.astype('<f4').tofile writes them"
        ));
    }
    if !file_bytes.is_multiple_of(4) {
        return Err(format!("the file has {file_bytes} bytes, which is not a whole number of float32 values"));
    }
    let (name, shape) = (FLAT_TENSOR_NAME.into(), vec![file_bytes / 4]);
    let entry = TensorEntry { name, dtype: Dtype::F32, shape, offset: 0, byte_count: file_bytes };
    Ok(Header { tensors: vec![entry], metadata: BTreeMap::new() })
}

/// Each signature fixes about 32 bits or more, so that real values do not match it by chance.
pub(super) fn identify_container(prefix: &[u8], file_bytes: u64) -> Option<&'static str> {
    const SIGNATURES: [(&[u8], &str); 10] = [
        (b"\x93NUMPY", "a NumPy file, whose name must end in .npy"),
        (b"PK\x03\x04", "a zip file, such as numpy.savez (.npz) and torch.save write"),
        (b"\x80\x02\x8a\x0a\x6c\xfc", "a pickle file"),
        (b"\x89HDF\r\n", "an HDF5 file"),
        (b"GGUF", "a GGUF file"),
        (b"\x1f\x8b\x08\x00", "a gzip file"),
        (b"\x1f\x8b\x08\x08", "a gzip file"),
        (b"\x28\xb5\x2f\xfd", "a Zstandard file"),
        (b"MATLAB ", "a MATLAB file"),
        (b"version https:", "a Git LFS pointer"),
    ];
    match prefix {
        [_, _, _, _, 0, 0, 0, 0, b'{', b'"' | b' ' | b'\n', rest @ ..]
            if parse_safetensors_data_offset(prefix, file_bytes).is_ok_and(|offset| offset > SIGNATURE_BYTES)
                && !rest.contains(&0) =>
        {
            Some("a safetensors file, whose name should end in .safetensors")
        }
        [0x80, 4 | 5, 0x95, _, _, _, _, 0, 0, 0, 0, ..] | [0x80, 2 | 3, b'c', b'n', b'u', b'm', ..] => {
            Some("a pickle file")
        }
        _ => SIGNATURES.iter().find(|(signature, _)| prefix.starts_with(signature)).map(|(_, format)| *format),
    }
}

fn check_data_length(expected_bytes: u128, actual_bytes: u64) -> ParseResult<()> {
    let defect = match u128::from(actual_bytes).cmp(&expected_bytes) {
        std::cmp::Ordering::Equal => return Ok(()),
        std::cmp::Ordering::Less => "is truncated",
        std::cmp::Ordering::Greater => "has trailing bytes",
    };
    Err(format!("the file {defect}: its header describes {expected_bytes} data bytes, and it has {actual_bytes}"))
}

/// A `*.safetensors.index.json` file.
#[derive(Debug, Default, Deserialize)]
pub struct Index {
    /// The shard's file name for each tensor name.
    pub weight_map: BTreeMap<String, String>,
    #[serde(default)]
    metadata: serde_json::Value,
}

impl Index {
    pub(super) fn is_fetched(&self) -> bool {
        self.metadata[WRITER_KEY] == WRITER_NAME
    }
}

pub fn parse_index(bytes: &[u8]) -> ParseResult<Index> {
    let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    let mut index: Index = parse_tensor_list(json).map_err(|error| format!("invalid checkpoint index: {error}"))?;
    for name in index.weight_map.values_mut() {
        *name = name.trim_start_matches("./").into();
    }
    let is_inside =
        |name: &str| Path::new(name).components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir));
    match index.weight_map.values().find(|name| !is_inside(name)) {
        Some(name) => Err(format!("the index names the shard {name:?}, which is outside its directory")),
        None => Ok(index),
    }
}

pub(super) fn encode_index(weight_map: &BTreeMap<&str, String>, total_bytes: u64) -> Vec<u8> {
    let metadata = serde_json::json!({"total_size": total_bytes, WRITER_KEY: WRITER_NAME});
    let index = serde_json::json!({"metadata": metadata, "weight_map": weight_map});
    format!("{index:#}\n").into_bytes()
}

/// Returns the header of a safetensors file whose data is `tensors` in this order. The data starts 8-byte aligned.
pub(crate) fn encode_safetensors_header(
    tensors: &[&TensorSpec],
    metadata: &BTreeMap<String, String>,
) -> ParseResult<Vec<u8>> {
    #[derive(serde::Serialize)]
    struct OrderedHeader<'a> {
        #[serde(rename = "__metadata__", skip_serializing_if = "BTreeMap::is_empty")]
        metadata: &'a BTreeMap<String, String>,
        #[serde(flatten)]
        tensors: BTreeMap<&'a str, TensorInfo>,
    }
    let mut header = OrderedHeader { metadata, tensors: BTreeMap::new() };
    let mut end = 0;
    for tensor in tensors {
        let data_offsets = (end, end + tensor.byte_count as usize);
        end = data_offsets.1;
        let shape = tensor.shape.iter().map(|&dimension| dimension as usize).collect();
        header.tensors.insert(&tensor.name, TensorInfo { dtype: parse_dtype(&tensor.dtype)?, shape, data_offsets });
    }
    let mut json = serde_json::to_vec(&header).map_err(|error| error.to_string())?;
    json.resize(json.len().next_multiple_of(8), b' ');
    if json.len() as u64 > MAX_HEADER_BYTES {
        return Err(format!("the header needs {} bytes; the format's limit is {MAX_HEADER_BYTES}", json.len()));
    }
    Ok([&(json.len() as u64).to_le_bytes(), json.as_slice()].concat())
}

/// Returns the header of a flat `.npy` vector. `descriptor` is a NumPy type string such as `<f4`.
pub(super) fn encode_npy_header(descriptor: &str, element_count: u64) -> ParseResult<Vec<u8>> {
    let dtype = npyz::DType::Plain(descriptor.parse().map_err(|error| format!("{error}"))?);
    let options = npyz::WriteOptions::new_header_only().dtype(dtype).shape(&[element_count]);
    options.writer(Vec::new()).write_header_only().map_err(|error| error.to_string())
}

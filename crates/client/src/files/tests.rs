//! Reading and writing every kind of file, without a cluster.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use rand::{Rng, SeedableRng};
use safetensors::tensor::{Dtype, SafeTensors, TensorView};
use shardfold_core::digest::Digest;
use shardfold_core::error::{ErrorCode, Result};
use shardfold_core::ids::RoundId;
use shardfold_core::ids::SliceIndex;
use shardfold_core::layout::Layout;
use tokio_util::sync::CancellationToken;

use super::*;
use crate::source::{RangeSink, RangeSource};

#[derive(Clone)]
struct Tensor {
    name: String,
    dtype: Dtype,
    shape: Vec<usize>,
    bytes: Vec<u8>,
}

fn build_tensor(name: &str, dtype: Dtype, shape: &[usize], seed: u64) -> Tensor {
    let mut bytes = vec![0; shape.iter().product::<usize>() * dtype.bitsize() / 8];
    rand::rngs::StdRng::seed_from_u64(seed).fill(&mut bytes[..]);
    Tensor { name: name.into(), dtype, shape: shape.into(), bytes }
}

/// Sorted by name, with alternating dtypes, scalars and empty tensors.
fn build_mixed_tensors(count: usize) -> Vec<Tensor> {
    let dtypes = [Dtype::F32, Dtype::BF16, Dtype::I64, Dtype::F16, Dtype::BOOL];
    let shapes: [&[usize]; 4] = [&[3, 11], &[], &[0, 2], &[7]];
    (0..count).map(|i| build_tensor(&format!("t{i:06}"), dtypes[i % 5], shapes[i % 4], i as u64)).collect()
}

fn save_tensors(path: &Path, tensors: &[Tensor], metadata: &[(&str, &str)]) -> PathBuf {
    let views = tensors.iter().map(|tensor| {
        (tensor.name.as_str(), TensorView::new(tensor.dtype, tensor.shape.clone(), &tensor.bytes).unwrap())
    });
    let metadata: HashMap<_, _> = metadata.iter().map(|&(key, value)| (key.into(), value.into())).collect();
    fs::write(path, safetensors::serialize(views, (!metadata.is_empty()).then_some(metadata)).unwrap()).unwrap();
    path.into()
}

fn concatenate_bytes(tensors: &[Tensor]) -> Vec<u8> {
    tensors.iter().flat_map(|tensor| tensor.bytes.clone()).collect()
}

fn read_update(path: &Path, layout: &Layout) -> Result<Vec<u8>> {
    let mut bytes = vec![0; layout.tensors.iter().map(|tensor| tensor.byte_count as usize).sum()];
    TensorSet::open(path)?.bind(layout)?.read_range(0, &mut bytes)?;
    Ok(bytes)
}

fn write_output(path: &Path, layout: &Layout, bytes: &[u8]) -> Result<()> {
    let output = StagedOutput::open(path, layout, RoundId(7), Digest::hash_parts(&[bytes]), &FileUpdate::default())?;
    for (index, chunk) in bytes.chunks(50_001).enumerate().rev() {
        output.write_range(index as u64 * 50_001, chunk)?;
    }
    output.commit(&FileUpdate::default(), &CancellationToken::new()).map(drop)
}

fn list_names(directory: &Path) -> Vec<String> {
    let mut names: Vec<_> =
        directory.read_dir().unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn read_and_write_many_small_tensors() {
    let (directory, tensors) = (tempfile::tempdir().unwrap(), build_mixed_tensors(20_000));
    let path = save_tensors(&directory.path().join("model.safetensors"), &tensors, &[("format", "pt")]);
    let (layout, expected) = (read_model(&path, &[], None).unwrap(), concatenate_bytes(&tensors));
    assert!(read_update(&path, &layout).unwrap() == expected);

    for name in ["output.safetensors", "checkpoint"] {
        write_output(&directory.path().join(name), &layout, &expected).unwrap();
        assert!(read_model(&directory.path().join(name), &[], None).unwrap() == layout);
        assert!(read_update(&directory.path().join(name), &layout).unwrap() == expected);
    }
    let file = fs::read(directory.path().join("output.safetensors")).unwrap();
    let loaded = SafeTensors::deserialize(&file).unwrap();
    for tensor in &tensors {
        let bytes = loaded.tensor(&tensor.name).unwrap().data();
        assert_eq!(bytes, tensor.bytes);
        assert_eq!((bytes.as_ptr().addr() - file.as_ptr().addr()) % (tensor.dtype.bitsize() / 8), 0);
    }
    assert_eq!(list_names(directory.path()), ["checkpoint", "model.safetensors", "output.safetensors"]);
}

#[test]
fn read_beyond_4_gib_of_one_tensor() {
    use std::os::unix::fs::FileExt;
    let directory = tempfile::tempdir().unwrap();
    let (path, layout) = (directory.path().join("sparse.safetensors"), build_flat_layout(5 << 28));
    let header = formats::encode_safetensors_header(&[&layout.tensors[0]], &layout.metadata).unwrap();
    let file = fs::File::create(&path).unwrap();
    file.write_all_at(&header, 0).unwrap();
    file.write_all_at(b"last", header.len() as u64 + (5 << 30) - 4).unwrap();
    let mut bytes = [1; 6];
    TensorSet::open(&path).unwrap().bind(&layout).unwrap().read_range((5 << 30) - 6, &mut bytes).unwrap();
    assert_eq!(&bytes, b"\0\0last");
}

#[test]
fn exchange_flat_vectors_between_formats() {
    let directory = tempfile::tempdir().unwrap();
    let (layout, bytes) = (build_flat_layout(30_001), build_tensor("", Dtype::F32, &[30_001], 1).bytes);
    for name in ["a.npy", "b.f32", "c.safetensors"] {
        write_output(&directory.path().join(name), &layout, &bytes).unwrap();
        assert!(read_update(&directory.path().join(name), &layout).unwrap() == bytes);
    }
    let error = write_output(&directory.path().join("d.pt"), &layout, &bytes).unwrap_err();
    assert!(error.message.contains(".safetensors"), "{error}");
    let error = StagedOutput::check_path(Path::new("-"), &layout).unwrap_err();
    assert!(error.message.contains("standard output"), "{error}");
}

#[test]
fn accept_tied_tensors_in_either_form() {
    let directory = tempfile::tempdir().unwrap();
    let embedding = build_tensor("embedding", Dtype::F32, &[5, 3], 1);
    let both = [embedding.clone(), Tensor { name: "head".into(), ..embedding.clone() }];
    let once = save_tensors(&directory.path().join("once"), &both[..1], &[]);
    let declared = save_tensors(&directory.path().join("declared"), &both[1..], &[("embedding", "head")]);
    let twice = save_tensors(&directory.path().join("twice"), &both, &[]);
    let untied = [embedding.clone(), build_tensor("head", Dtype::F32, &[5, 3], 2)];
    let untied = save_tensors(&directory.path().join("untied"), &untied, &[]);
    let submit_to = |update: &Path, model: &Path| read_update(update, &read_model(model, &[], None).unwrap());

    for (update, model) in [(&twice, &once), (&declared, &once), (&once, &declared)] {
        assert_eq!(submit_to(update, model).unwrap(), embedding.bytes);
    }
    assert_eq!(submit_to(&declared, &twice).unwrap(), concatenate_bytes(&both));
    for (update, model) in [(&untied, &once), (&once, &twice)] {
        let error = submit_to(update, model).unwrap_err();
        assert!(error.code == ErrorCode::LayoutMismatch && error.message.contains("\"head\""), "{error}");
    }
}

#[test]
fn name_the_cause_of_a_layout_mismatch() {
    let directory = tempfile::tempdir().unwrap();
    let save = |name, dtype, shape: &[usize]| {
        save_tensors(&directory.path().join("file"), &[build_tensor(name, dtype, shape, 1)], &[])
    };
    let layout = read_model(&save("model.w", Dtype::F32, &[2, 3]), &[], None).unwrap();
    for (name, dtype, shape, cause) in [
        ("module.model.w", Dtype::F32, [2, 3], "extra prefix \"module.\""),
        ("model._orig_mod.w", Dtype::F32, [2, 3], "wrapper attribute \"_orig_mod\""),
        ("w", Dtype::F32, [2, 3], "lack the prefix \"model.\""),
        ("model.w", Dtype::BF16, [2, 3], "precision"),
        ("model.w", Dtype::F32, [3, 2], "[3, 2] instead of F32 [2, 3]"),
    ] {
        let error = read_update(&save(name, dtype, &shape), &layout).unwrap_err();
        assert!(error.message.contains(cause), "{error}");
    }
}

#[test]
fn report_a_file_that_shrinks_while_it_is_open() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("update.f32");
    fs::write(&path, [0; 4000]).unwrap();
    let source = TensorSet::open(&path).unwrap().into_source();
    let fingerprint = source.compute_fingerprint();
    source.check_unchanged().unwrap();
    fs::write(&path, [0; 400]).unwrap();
    assert!(!source.try_read_range(0, &mut [0; 4000]).unwrap());
    for error in [source.read_range(0, &mut [0; 4000]).unwrap_err(), source.check_unchanged().unwrap_err()] {
        assert!(error.message.contains("update.f32: the file changed"), "{error}");
    }
    assert_ne!(source.compute_fingerprint(), fingerprint);
}

#[test]
fn replace_a_checkpoint_and_keep_other_files() {
    let (directory, tensors) = (tempfile::tempdir().unwrap(), build_mixed_tensors(10));
    save_tensors(&directory.path().join("model.safetensors"), &tensors, &[]);
    fs::write(directory.path().join("config.json"), "{}").unwrap();
    let layout = read_model(directory.path(), &[], None).unwrap();
    for fill in [1, 2, 2] {
        let bytes = vec![fill; concatenate_bytes(&tensors).len()];
        write_output(directory.path(), &layout, &bytes).unwrap();
        assert_eq!(read_update(directory.path(), &layout).unwrap(), bytes);
        assert_eq!(list_names(directory.path()), ["config.json", "model.safetensors"]);
    }
}

#[test]
fn refuse_a_directory_with_an_index_and_an_unlisted_single_file() {
    let (directory, tensors) = (tempfile::tempdir().unwrap(), build_mixed_tensors(10));
    let (single_path, index_path) =
        (directory.path().join("model.safetensors"), directory.path().join("model.safetensors.index.json"));
    let (layout, trained) =
        (read_model(&save_tensors(&single_path, &tensors, &[]), &[], None).unwrap(), concatenate_bytes(&tensors));
    let fetched = vec![1; trained.len()];
    fs::remove_file(&single_path).unwrap();
    write_output(directory.path(), &layout, &fetched).unwrap();
    save_tensors(&single_path, &tensors, &[]);
    let error = read_update(directory.path(), &layout).unwrap_err();
    assert!(error.code == ErrorCode::InvalidFile && error.message.contains("two checkpoints"), "{error}");
    assert_eq!(read_update(&single_path, &layout).unwrap(), trained);
    assert_eq!(read_update(&index_path, &layout).unwrap(), fetched);

    let weight_map = tensors.iter().map(|tensor| (tensor.name.as_str(), "./model.safetensors".into())).collect();
    fs::write(index_path, formats::encode_index(&weight_map, 0)).unwrap();
    assert_eq!(read_update(directory.path(), &layout).unwrap(), trained);
}

/// Creates `names` in a new directory. `INDEX>SHARD` is an index that assigns all tensors to that shard.
fn create_directory(names: &str, tensors: &[Tensor]) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for name in names.split_whitespace() {
        let (name, shard) = name.split_once('>').unwrap_or((name, ""));
        let weight_map: HashMap<_, _> = tensors.iter().map(|tensor| (&tensor.name, shard)).collect();
        match directory.path().join(name) {
            path if name.ends_with(".safetensors") => drop(save_tensors(&path, tensors, &[])),
            path => fs::write(path, serde_json::json!({"weight_map": weight_map}).to_string()).unwrap(),
        }
    }
    directory
}

fn build_layout(tensors: &[Tensor]) -> Layout {
    read_model(create_directory("model.safetensors", tensors).path(), &[], None).unwrap()
}

#[test]
fn keep_the_file_names_of_a_directory() {
    let tensors = build_mixed_tensors(10);
    let (layout, fetched) = (build_layout(&tensors), vec![1; concatenate_bytes(&tensors).len()]);
    let expand = |names: &str| {
        let names = names.replace("TAGGED", "model-0123456789ab-00001-of-00001.ST");
        names.replace("INDEX", "ST.index.json").replace("ST", "safetensors")
    };
    for (before, after) in [
        ("", "model-00001-of-00001.ST model.INDEX"),
        ("adapter_config.json", "adapter_config.json adapter_model.ST"),
        ("adapter_model.ST model.INDEX>TAGGED TAGGED", "adapter_model.ST"),
        ("diffusion_pytorch_model.fp16.ST", "diffusion_pytorch_model.fp16.ST"),
        ("model.INDEX>TAGGED TAGGED", "model-00001-of-10007.ST model.INDEX"),
        ("model.INDEX>TAGGED model.ST", "model.ST"),
        ("model.INDEX>model.ST model.ST", "model.ST"),
        ("model.ST update.ST", "model.ST update.ST"),
        ("model.ST.index.bf16.json>a.ST a.ST", "model.bf16-00001-of-10007.ST model.ST.index.bf16.json"),
        (
            "model.INDEX>model-00001-of-00001.ST model-00001-of-00001.ST model-00007-of-00009.ST model.ST",
            "model-00001-of-10007.ST model.INDEX",
        ),
    ] {
        let directory = create_directory(&expand(before), &tensors);
        write_output(directory.path(), &layout, &fetched).unwrap();
        assert_eq!(list_names(directory.path()).join(" "), expand(after), "{before}");
        assert_eq!(read_update(directory.path(), &layout).unwrap(), fetched, "{before}");
    }
}

#[test]
fn give_new_shards_names_that_the_old_index_does_not_list() {
    let (directory, layout) = (tempfile::tempdir().unwrap(), build_flat_layout(3));
    let mut old_names = Vec::new();
    for fill in 0..4 {
        write_output(directory.path(), &layout, &[fill; 12]).unwrap();
        assert_eq!(read_update(directory.path(), &layout).unwrap(), [fill; 12]);
        let names = list_names(directory.path());
        assert!(names.len() == 2 && !old_names.contains(&names[0]), "{names:?}");
        old_names = names;
    }
}

#[test]
fn refuse_ambiguous_directories_and_change_nothing() {
    let tensors = build_mixed_tensors(10);
    let (layout, bytes) = (build_layout(&tensors), concatenate_bytes(&tensors));
    for (names, cause) in [
        ("adapter_model.safetensors model.safetensors", "several checkpoints"),
        ("model.fp16.safetensors model.safetensors", "several checkpoints"),
        ("a.safetensors b.safetensors", "several checkpoints"),
        ("model_index.json", "pipeline"),
    ] {
        let directory = create_directory(names, &tensors);
        let (read, written) = (read_update(directory.path(), &layout), write_output(directory.path(), &layout, &bytes));
        for error in [read.unwrap_err(), written.unwrap_err()] {
            assert!(error.code == ErrorCode::InvalidFile && error.message.contains(cause), "{error}");
        }
        assert_eq!(list_names(directory.path()).join(" "), names);
    }
}

#[test]
fn refuse_to_replace_an_update_or_a_base_model() {
    let (tensors, adapter) = (build_mixed_tensors(10), [build_tensor("base_model.model.lora_A", Dtype::F32, &[2], 1)]);
    for (name, result, cause) in [
        ("update.safetensors", &tensors[..], "name that file"),
        ("config.json weights.safetensors", &tensors, "name that file"),
        ("own.safetensors.index.json>part.safetensors part.safetensors", &tensors, "move that checkpoint"),
        ("model.safetensors.index.ema.json>a.safetensors a.safetensors", &tensors, "move that checkpoint"),
        ("model.safetensors", &adapter, "PEFT adapter"),
    ] {
        let directory = create_directory(name, &tensors);
        let error = StagedOutput::check_path(directory.path(), &build_layout(result)).unwrap_err();
        assert!(error.message.contains(cause), "{error}");
    }
}

#[test]
fn refuse_a_result_with_trained_weights_beside_it() {
    let (directory, tensors) = (tempfile::tempdir().unwrap(), build_mixed_tensors(10));
    let layout = build_layout(&tensors);
    write_output(directory.path(), &layout, &concatenate_bytes(&tensors)).unwrap();
    save_tensors(&directory.path().join("optimizer.safetensors"), &[build_tensor("step", Dtype::I64, &[], 1)], &[]);
    read_update(directory.path(), &layout).unwrap();
    save_tensors(&directory.path().join("trained.safetensors"), &tensors, &[]);
    assert!(read_update(directory.path(), &layout).unwrap_err().message.contains("trained.safetensors"));
}

#[test]
fn keep_the_mode_of_replaced_files() {
    use std::os::unix::fs::PermissionsExt;
    let tensors = build_mixed_tensors(10);
    for (names, output) in [
        ("a.safetensors", "a.safetensors"),
        ("model.safetensors", ""),
        ("model.safetensors.index.json>a.safetensors a.safetensors", ""),
    ] {
        let directory = create_directory(names, &tensors);
        let list_paths = || list_names(directory.path()).into_iter().map(|name| directory.path().join(name));
        for mode in [0o600, 0o440, 0o666] {
            list_paths().for_each(|path| fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap());
            write_output(&directory.path().join(output), &build_layout(&tensors), &concatenate_bytes(&tensors))
                .unwrap();
            list_paths().for_each(|path| assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, mode));
        }
    }
}

#[test]
fn resume_only_the_same_content_and_in_one_process() {
    let directory = tempfile::tempdir().unwrap();
    let (path, layout) = (directory.path().join("output.npy"), build_flat_layout(100));
    let open = |content| StagedOutput::open(&path, &layout, RoundId(7), Digest([content; 32]), &FileUpdate::default());
    let first = open(1).unwrap();
    first.write_range(8, b"kept").unwrap();
    first.record_slice(SliceIndex(3)).unwrap();
    assert!(open(1).is_err_and(|error| error.message.contains("another fetch")));
    drop(first);
    assert!(!path.exists());

    let (second, mut bytes) = (open(1).unwrap(), [0; 4]);
    second.read_range(8, &mut bytes).unwrap();
    assert_eq!((&bytes, Vec::from_iter(second.resumable_slices.clone())), (b"kept", vec![SliceIndex(3)]));
    drop(second);
    let third = open(2).unwrap();
    assert!(third.resumable_slices.is_empty());
    third.discard();
    assert!(list_names(directory.path()).is_empty());
}

#[test]
fn parse_mutated_headers_without_panic() {
    let layout = build_flat_layout(4);
    let safetensors = formats::encode_safetensors_header(&[&layout.tensors[0]], &layout.metadata).unwrap();
    let npy = formats::encode_npy_header("<f4", 4).unwrap();
    let mut random = rand::rngs::StdRng::seed_from_u64(2);
    let parsers: [fn(&[u8], u64) -> _; 2] = [formats::parse_safetensors_header, formats::parse_npy_header];
    for (header, parse) in [safetensors, npy].into_iter().zip(parsers) {
        let file_bytes = header.len() as u64 + 16;
        assert_eq!(parse(&header, file_bytes).unwrap().tensors[0].shape, [4]);
        for _ in 0..5000 {
            let mut mutated = header.clone();
            mutated[random.random_range(0..header.len())] = random.random();
            for tensor in parse(&mutated, file_bytes).unwrap_or_default().tensors {
                assert!(tensor.offset + tensor.byte_count <= file_bytes);
            }
        }
    }
    assert!(formats::parse_index(br#"{"weight_map": {"a": "../other.safetensors"}}"#).is_err());
}

#[test]
fn keep_the_old_output_after_a_cancellation_during_the_sync() {
    let directory = tempfile::tempdir().unwrap();
    let (path, cancellation) = (directory.path().join("output.f32"), CancellationToken::new());
    std::fs::write(&path, [1; 8]).unwrap();
    let output =
        StagedOutput::open(&path, &build_flat_layout(2), RoundId(7), Digest::default(), &FileUpdate::default())
            .unwrap();
    output.write_range(0, &[2; 8]).unwrap();
    cancellation.cancel();
    assert!(output.commit(&FileUpdate::default(), &cancellation).unwrap_err().code.is_retryable());
    assert_eq!(std::fs::read(&path).unwrap(), [1; 8]);
}

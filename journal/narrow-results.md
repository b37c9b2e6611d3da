# Narrow results

With MXFP8 uploads, float32 downloads are four fifths of a period's bytes. `production-rate` at a tenth of the length took 104.5 s with MXFP8 deltas, against
111.8 s in float32. `--result-dtype bf16` halves the downloads. [The manual](../docs/narrow-results.md) has the behaviour.

## What is stored

| Option | Outcome |
|---|---|
| Store only float32, and round while serving | Not built. The manifest needs the digests of the rounded bytes, `sendfile` needs them on disk, and each holder would round again after a restart |
| The result stays float32, and a further sum is served | Not built. Caches, objects, the download order and the upload's reference all find a round's `Final` sum, and a client of 0.6.0 would silently train from other values than its peers |
| The result is BF16, and `MasterWeights` is the unrounded one | Not built. That sum has 4 bytes for every lane and zeros for copied tensors, so it is no model file. Sites must not read it in a 16-bit model, and only the kind keeps them from it |
| The result is BF16, and `Unrounded` has the bytes that it would otherwise have | Chosen. `fetch --dtype f32` and archives use the ordinary download with another name, and an archive has the tensors of a float32 round |

The step loads its master weights from `Unrounded`, so a float32 model stores no third copy. A model that also has 16-bit tensors stores all three.

A round without an optimizer gets a step that only divides. Rounding in the final pass would save a write and a read of the totals, and give that pass two outputs.

Running statistics stay float32. A site measures their deltas from what it downloaded, and `base + mean` must be the mean of the sites' values. With a rounded
base the rounding error would enter each round. Aggregators have no tensor names, so the step carries the lanes of the statistics.

## Float32 at the sites

A BF16 value is the upper half of its float32, so widening moves bytes, and works on ranges that split a value. Download blocks do split values after a copied tensor of odd size.

The inverse reads float32 targets as the reference of a download. It fails on a value whose lower half is not zero, and does not round it. Otherwise a `.npy` output
whose values merely round to the result would count as current and stay, and weights that training had moved by less than half a unit would be refused as unchanged.

`fetch_arrays` and `fetch_state_dict` return float32, so that a site's program, `SiteLoop` and Flower continue when the operator turns the option on.

## Archives

The first version restored a round unrounded, so the round after it differed from the uninterrupted run's ([N482](bugs/N482-archive-restores-unrounded-result.md)). The state's file
then recorded the result's dtype, which missed rounds without an optimizer ([N570](bugs/N570-archive-without-state-restores-unrounded-result.md)). The weights' own metadata has it now.
That entry is left out of every layout, because it would otherwise become the model's metadata in a new cluster, and a publish into the old one would compare it.

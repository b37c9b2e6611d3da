//! The kernels for any processor and any scale.

use super::{
    EXPONENT_SHIFT, Group, MIN_SCALE_EXPONENT, MIN_UNSHIFTED_SCALE_EXPONENT, find_max_magnitude, get_element_type,
    load_upper_half, lower_exponents, pack_codes, raise_exponents, unpack_codes,
};
use crate::narrow::{GROUP_LENGTH, MAX_ROUNDED_MAGNITUDE};

/// The compiler vectorizes a loop over all values of several groups, but not one over a group's bytes.
type Batch<T> = [[T; GROUP_LENGTH]; BATCH_LENGTH];

const BATCH_LENGTH: usize = 32;

#[inline(never)]
pub(super) fn round_groups<const CODE_BYTES: usize>(groups: &mut [Group], output: Option<&mut [u8]>) {
    let element_type = get_element_type::<CODE_BYTES>();
    for group in &mut *groups {
        let max_magnitude = find_max_magnitude(group);
        let scale_exponent = element_type.choose_scale_exponent(max_magnitude);
        if scale_exponent < MIN_UNSHIFTED_SCALE_EXPONENT {
            raise_exponents(group);
            element_type.round_group(group, scale_exponent + EXPONENT_SHIFT);
            lower_exponents(group);
        } else if max_magnitude <= MAX_ROUNDED_MAGNITUDE as i32 {
            element_type.round_group(group, scale_exponent);
        }
    }
    if let Some(output) = output {
        encode_groups::<CODE_BYTES>(groups, output);
    }
}

#[inline(never)]
pub(super) fn encode_groups<const CODE_BYTES: usize>(groups: &[Group], output: &mut [u8]) {
    let element_type = get_element_type::<CODE_BYTES>();
    let (mut halves, mut units, mut codes): (Batch<i16>, Batch<i16>, Batch<u8>) = Default::default();
    let mut packed = [[0; CODE_BYTES]; BATCH_LENGTH];
    for (groups, output) in groups.chunks(BATCH_LENGTH).zip(output.chunks_mut(BATCH_LENGTH * (1 + CODE_BYTES))) {
        for (half, &value) in halves.as_flattened_mut().iter_mut().zip(groups.as_flattened()) {
            *half = load_upper_half(value);
        }
        for (index, group) in groups.iter().enumerate() {
            let max_magnitude = find_max_magnitude(group);
            // Zeros get a scale that the fast decoder takes.
            let scale_exponent = if max_magnitude == 0 { 0 } else { element_type.choose_scale_exponent(max_magnitude) };
            if scale_exponent < MIN_UNSHIFTED_SCALE_EXPONENT {
                let mut raised = *group;
                raise_exponents(&mut raised);
                halves[index] = raised.map(load_upper_half);
            }
            units[index].fill(element_type.compute_unit(scale_exponent));
            output[index * (1 + CODE_BYTES)] = (scale_exponent - MIN_SCALE_EXPONENT) as u8;
        }
        let inputs = halves[..groups.len()].as_flattened().iter().zip(units.as_flattened());
        for (code, (&bits, &unit)) in codes.as_flattened_mut().iter_mut().zip(inputs) {
            *code = element_type.encode_value(bits, unit);
        }
        if CODE_BYTES < GROUP_LENGTH {
            pack_codes(codes[..groups.len()].as_flattened(), packed.as_flattened_mut());
        }
        let packed = if CODE_BYTES < GROUP_LENGTH { packed.as_flattened() } else { codes.as_flattened() };
        for (output, bytes) in output.chunks_exact_mut(1 + CODE_BYTES).zip(packed.chunks_exact(CODE_BYTES)) {
            output[1..].copy_from_slice(bytes);
        }
    }
}

#[inline(never)]
pub(super) fn decode_groups<const CODE_BYTES: usize>(encoded: &[u8], groups: &mut [Group]) {
    let element_type = get_element_type::<CODE_BYTES>();
    let (mut units, mut codes): (Batch<i16>, Batch<u8>) = Default::default();
    let mut packed = [[0; CODE_BYTES]; BATCH_LENGTH];
    let load_scale_exponent = |encoded: &[u8]| i32::from(encoded[0]) + MIN_SCALE_EXPONENT;
    for (groups, encoded) in groups.chunks_mut(BATCH_LENGTH).zip(encoded.chunks(BATCH_LENGTH * (1 + CODE_BYTES))) {
        let encoded_groups = encoded.chunks_exact(1 + CODE_BYTES);
        for ((units, bytes), encoded) in units.iter_mut().zip(&mut packed).zip(encoded_groups.clone()) {
            units.fill(element_type.compute_unit(load_scale_exponent(encoded)));
            bytes.copy_from_slice(&encoded[1..]);
        }
        if CODE_BYTES < GROUP_LENGTH {
            unpack_codes(packed.as_flattened(), codes.as_flattened_mut());
        }
        let codes = if CODE_BYTES < GROUP_LENGTH { codes.as_flattened() } else { packed.as_flattened() };
        let inputs = codes.iter().zip(units.as_flattened());
        for (value, (&code, &unit)) in groups.as_flattened_mut().iter_mut().zip(inputs) {
            *value = (u32::from(element_type.decode_value(code, unit)) << 16).to_le_bytes();
        }
        for (group, encoded) in groups.iter_mut().zip(encoded_groups) {
            if load_scale_exponent(encoded) < MIN_UNSHIFTED_SCALE_EXPONENT {
                lower_exponents(group);
            }
        }
    }
}

//! One lane's summary, on bit patterns and without branches. It is generic so that tests can exhaust a small format.

/// A binary floating-point format of at most 32 bits.
pub(super) trait Format {
    const EXPONENT_BITS: u32;
    const FRACTION_BITS: u32;
    /// The overshoot is rounded up to a multiple of 2 to this power, and then fits in `OVERSHOOT_BITS`.
    const OVERSHOOT_SHIFT: u32;

    const FRACTION_MASK: u32 = (1 << Self::FRACTION_BITS) - 1;
    const SIGN_MASK: u32 = 1 << (Self::EXPONENT_BITS + Self::FRACTION_BITS);
    /// The exponent of infinity, which no sum has. It marks a lane whose terms are all zero.
    const UNCHANGED_EXPONENT: u32 = (1 << Self::EXPONENT_BITS) - 1;
    /// The fraction in the middle of a binade.
    const ANCHOR_FRACTION: u32 = 1 << (Self::FRACTION_BITS - 1);

    /// Rounds to nearest, ties to even.
    fn add_values(left: u32, right: u32) -> u32;
}

pub(super) struct Float32;

impl Format for Float32 {
    const EXPONENT_BITS: u32 = 8;
    const FRACTION_BITS: u32 = 23;
    const OVERSHOOT_SHIFT: u32 = 15;

    #[inline(always)]
    fn add_values(left: u32, right: u32) -> u32 {
        (f32::from_bits(left) + f32::from_bits(right)).to_bits()
    }
}

const OVERSHOOT_BITS: u32 = 7;
const MAX_OVERSHOOT: u32 = (1 << OVERSHOOT_BITS) - 1;
const INCREMENT_BITS: u32 = 23;
const DISTANCE_SHIFT: u32 = INCREMENT_BITS + OVERSHOOT_BITS;
/// The exponent of subnormals. It marks a lane that cannot be rebased.
pub(super) const UNUSABLE_EXPONENT: u32 = 0;
/// An odd accumulator's increments are within 1 ULP of an even one's, and a value on a binade's edge may have been
/// rounded from outside it.
const MARGIN_ULP_COUNT: u32 = 2;

/// Two accumulators that start in the middle of one positive binade, 1 ULP apart.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Trajectory {
    pub even: u32,
    pub odd: u32,
    /// The extremes of `even` as unsigned integers, so a negative value shows in `maximum`.
    pub minimum: u32,
    pub maximum: u32,
    /// The terms' bits. It has more than the sign once a term was nonzero.
    pub term_bits: u32,
}

/// From the bottom, `word` has the even accumulator's signed increment in ULPs (23 bits), how far the trajectory went
/// beyond its two ends (7 bits), and the odd accumulator's final distance from the even one (2 bits). The increment's low
/// 16 bits are uniform. In bytes of their own, the codec copies them.
#[derive(Clone, Copy, Debug)]
pub(super) struct LaneSummary {
    pub word: u32,
    pub exponent: u8,
}

#[inline(always)]
fn get_exponent<F: Format>(bits: u32) -> u32 {
    (bits & !F::SIGN_MASK) >> F::FRACTION_BITS
}

impl Trajectory {
    #[inline(always)]
    pub fn start<F: Format>(estimate: u32) -> Self {
        let exponent = get_exponent::<F>(estimate).clamp(1, F::UNCHANGED_EXPONENT - 1);
        let anchor = exponent << F::FRACTION_BITS | F::ANCHOR_FRACTION;
        Self { even: anchor, odd: anchor | 1, minimum: anchor, maximum: anchor, term_bits: 0 }
    }

    #[inline(always)]
    pub fn add_term<F: Format>(self, term: u32) -> Self {
        let (even, odd) = (F::add_values(self.even, term), F::add_values(self.odd, term));
        let term_bits = self.term_bits | term;
        Self { even, odd, minimum: self.minimum.min(even), maximum: self.maximum.max(even), term_bits }
    }

    #[inline(always)]
    pub fn summarize<F: Format>(self) -> LaneSummary {
        let Self { even, odd, minimum, maximum, term_bits } = self;
        let exponent = minimum.wrapping_sub(MARGIN_ULP_COUNT) >> F::FRACTION_BITS;
        let anchor = exponent << F::FRACTION_BITS | F::ANCHOR_FRACTION;
        let overshoot = maximum.wrapping_sub(even.max(anchor)).max(even.min(anchor).wrapping_sub(minimum));
        let overshoot = overshoot.wrapping_add((1 << F::OVERSHOOT_SHIFT) - 1) >> F::OVERSHOOT_SHIFT;
        let is_usable = (maximum.wrapping_add(MARGIN_ULP_COUNT) >> F::FRACTION_BITS == exponent)
            & (exponent < F::UNCHANGED_EXPONENT)
            & (overshoot <= MAX_OVERSHOOT);
        let increment = even.wrapping_sub(anchor) % (1 << INCREMENT_BITS);
        let word = odd.wrapping_sub(even) << DISTANCE_SHIFT | overshoot << INCREMENT_BITS | increment;
        let exponent = if is_usable { exponent } else { UNUSABLE_EXPONENT };
        LaneSummary {
            word,
            exponent: if term_bits & !F::SIGN_MASK == 0 { F::UNCHANGED_EXPONENT } else { exponent } as u8,
        }
    }
}

impl LaneSummary {
    #[inline(always)]
    fn get_increment(self) -> i32 {
        (self.word as i32) << (32 - INCREMENT_BITS) >> (32 - INCREMENT_BITS)
    }

    /// Returns whether every float32 upstream within `error` of `estimate` is rebased exactly.
    #[inline(always)]
    pub fn can_rebase_estimate(self, estimate: f32, error: f32) -> bool {
        let magnitudes = [estimate.abs() - error, estimate.abs() + error].map(f32::to_bits);
        self.can_rebase_magnitudes::<Float32>(estimate.to_bits(), magnitudes)
    }

    /// Returns whether every upstream with the sign of `upstream` and a magnitude from `low` to `high` is rebased exactly.
    #[inline(always)]
    fn can_rebase_magnitudes<F: Format>(self, upstream: u32, [low, high]: [u32; 2]) -> bool {
        let (exponent, increment) = (u32::from(self.exponent), orient_increment::<F>(upstream, self.get_increment()));
        let overshoot = self.word >> INCREMENT_BITS & MAX_OVERSHOOT;
        let margin = (overshoot << F::OVERSHOOT_SHIFT).wrapping_add(MARGIN_ULP_COUNT) as i32;
        let start = (exponent << F::FRACTION_BITS) as i32;
        let min_bits = start.wrapping_add(margin).wrapping_sub(increment.min(0));
        let max_bits = (start | F::FRACTION_MASK as i32).wrapping_sub(margin).wrapping_sub(increment.max(0));
        // A negative `low` is a negative integer. A NaN fails one of the comparisons, whatever its sign.
        let is_inside = (low as i32 >= min_bits) & (high <= max_bits as u32);
        ((exponent != UNUSABLE_EXPONENT) & is_inside) | (exponent == F::UNCHANGED_EXPONENT)
    }

    /// Returns the estimate of the sum after `term_count` terms, not all zero, and its error, which is positive.
    #[inline(always)]
    pub fn advance_estimate(self, estimate: f32, error: f32, term_count: f32) -> (f32, f32) {
        let binade = f32::from_bits(u32::from(self.exponent) << Float32::FRACTION_BITS);
        // No partial sum of the terms exceeds `binade`. The summary and the true sum each round every term once, and
        // this function rounds twice more.
        let rounding = (term_count + 2.0) * f32::EPSILON * (estimate.abs() + error + 2.0 * binade);
        let increment = self.get_increment() as f32 * f32::EPSILON * binade;
        let is_unusable = u32::from(self.exponent) == UNUSABLE_EXPONENT;
        (estimate + increment, if is_unusable { f32::INFINITY } else { error + rounding })
    }

    /// Returns the sum of `upstream`, which is not -0.0, and the terms, with whether that sum is the sequential one.
    #[inline(always)]
    pub fn rebase<F: Format>(self, upstream: u32) -> (u32, bool) {
        let odd_correction = ((self.word >> DISTANCE_SHIFT) as i32).wrapping_sub(1);
        let increment = self.get_increment().wrapping_add(if upstream & 1 == 1 { odd_correction } else { 0 });
        let is_exact = self.can_rebase_magnitudes::<F>(upstream, [upstream & !F::SIGN_MASK; 2]);
        (upstream.wrapping_add_signed(orient_increment::<F>(upstream, increment)), is_exact)
    }
}

/// The bits hold a magnitude, which falls when a negative value rises.
#[inline(always)]
fn orient_increment<F: Format>(upstream: u32, ulp_count: i32) -> i32 {
    if upstream & F::SIGN_MASK == 0 { ulp_count } else { ulp_count.wrapping_neg() }
}

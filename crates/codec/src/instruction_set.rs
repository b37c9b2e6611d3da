//! Chooses among the implementations of a kernel, which all give the same bytes.

#[derive(Clone, Copy, Debug)]
pub(crate) enum Level {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    /// With VBMI2.
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

/// A level that this processor supports.
#[derive(Clone, Copy, Debug)]
pub(crate) struct InstructionSet(Level);

impl InstructionSet {
    /// The fastest comes first.
    pub fn iterate_supported() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        let vector_levels = {
            let has_avx2 = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt");
            let has_avx512 = has_avx2 && is_x86_feature_detected!("avx512vbmi2");
            [has_avx512.then_some(Level::Avx512), has_avx2.then_some(Level::Avx2)]
        };
        #[cfg(not(target_arch = "x86_64"))]
        let vector_levels = [None];
        vector_levels.into_iter().flatten().chain([Level::Portable]).map(Self)
    }

    pub fn detect_fastest() -> Self {
        Self::iterate_supported().next().expect("every processor supports the portable level")
    }

    pub fn get_level(self) -> Level {
        self.0
    }
}

/// Keeps the compiler from folding a load into an expansion, whose memory form is slower on AMD processors.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
#[inline]
pub(crate) fn load_to_register(mut vector: std::arch::x86_64::__m512i) -> std::arch::x86_64::__m512i {
    // SAFETY: it has no instruction.
    unsafe { std::arch::asm!("/* {0} */", inout(zmm_reg) vector, options(pure, nomem, nostack, preserves_flags)) };
    vector
}

/// Calls the function in the caller's module `portable`, `avx2` or `avx512`, which enables no features beyond its level's.
macro_rules! dispatch {
    ($instructions:expr, $function:ident($($argument:expr),*)) => {
        match $instructions.get_level() {
            $crate::instruction_set::Level::Portable => portable::$function($($argument),*),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: the processor has the level's features.
            $crate::instruction_set::Level::Avx2 => unsafe { avx2::$function($($argument),*) },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: the processor has the level's features.
            $crate::instruction_set::Level::Avx512 => unsafe { avx512::$function($($argument),*) },
        }
    };
}
pub(crate) use dispatch;

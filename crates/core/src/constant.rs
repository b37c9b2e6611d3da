//! A float that can be a part of the replicated state.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

macro_rules! define_constant {
    ($name:ident, $type:ty) => {
        /// A finite float that is compared by its bits.
        #[derive(Clone, Copy, Debug, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $type);

        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool {
                self.0.to_bits() == other.0.to_bits()
            }
        }

        impl Eq for $name {}

        impl Hash for $name {
            fn hash<H: Hasher>(&self, hasher: &mut H) {
                self.0.to_bits().hash(hasher);
            }
        }
    };
}

define_constant!(Constant, f32);
define_constant!(WideConstant, f64);

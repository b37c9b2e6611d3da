//! Node configuration files, profiles and units.

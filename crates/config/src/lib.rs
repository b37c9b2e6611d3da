//! Node configuration files, profiles and units.

mod file;
mod file_lock;
mod identity_file;
mod node;
mod profile;
mod site_list;

pub use file::{
    FORMAT_VERSION, build_file_error, delete_temporary_files, load_versioned, parse_toml, quote_path,
    read_limited_text, read_text, save_versioned, sync_directory, write_private_file,
};
pub use file_lock::FileLock;
pub use identity_file::IdentityFile;
pub use node::{AggregatorConfig, CoordinatorConfig, SpoolPolicy};
pub use profile::{Credentials, Profile};
pub use shardfold_core::units::{
    ByteRate, ByteSize, format_duration, format_rate, format_size, parse_duration, parse_rate, parse_size,
};
pub use site_list::{MAX_SITE_COUNT, format_site_list, parse_site_list};

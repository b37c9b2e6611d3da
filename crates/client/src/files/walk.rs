//! Lists the directories that are searched for a later save.

use std::collections::{HashSet, VecDeque};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Always searched: the `Trainer` of transformers saves a named adapter to `OUTPUT/checkpoint-N/NAME`.
pub(super) const MIN_SEARCH_DEPTH: usize = 3;
/// Ends the search below `MIN_SEARCH_DEPTH`, so that a data set there does not delay the offer.
const MAX_DEEP_ENTRY_COUNT: usize = 20_000;

/// Yields `root` and each directory below it once, breadth first, with its depth. Follows links, and skips hidden names.
pub(super) fn walk_directories(root: &Path) -> impl Iterator<Item = (PathBuf, usize)> {
    let (mut unvisited, mut visited_inodes) = (VecDeque::from([(root.to_owned(), 0)]), HashSet::new());
    let (mut deep_entry_count, mut deep_directory_count) = (0, 0);
    std::iter::from_fn(move || {
        let mut is_unvisited =
            |path: &Path| path.metadata().is_ok_and(|status| visited_inodes.insert((status.dev(), status.ino())));
        let (path, depth) = std::iter::from_fn(|| unvisited.pop_front()).find(|(path, _)| is_unvisited(path))?;
        if depth > MIN_SEARCH_DEPTH {
            deep_entry_count += 1 + path.read_dir().into_iter().flatten().take(MAX_DEEP_ENTRY_COUNT).count();
        }
        if deep_entry_count >= MAX_DEEP_ENTRY_COUNT {
            return None;
        }
        for child in list_subdirectories(&path) {
            deep_directory_count += usize::from(depth >= MIN_SEARCH_DEPTH);
            if deep_directory_count > MAX_DEEP_ENTRY_COUNT {
                break;
            }
            unvisited.push_back((child, depth + 1));
        }
        Some((path, depth))
    })
}

fn list_subdirectories(path: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = path.read_dir().into_iter().flatten().flatten();
    let visible = entries.filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    let candidates = visible.filter(|entry| !entry.file_type().is_ok_and(|kind| kind.is_file()));
    candidates.map(|entry| entry.path()).filter(|path| path.is_dir())
}

//! `cold/`: the results of old rounds, with a directory for each round. Every function here blocks.
//!
//! A file's name repeats its header, so listing a round reads only its directory, and memory holds a bit per round.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::de::value::{Error as ValueError, StrDeserializer};
use shardfold_core::ids::{RoundId, RoundSet};
use shardfold_core::protocol::assignment::HeldSum;
use shardfold_core::sum_name::{SumKey, SumName};

use super::index::{Location, StoredSum};
use super::{is_read_failure, is_unreadable};

const ROUNDS_PER_DIRECTORY: u64 = 1000;
/// With this many damaged or unreadable files the disk is failing, and no cold file counts as a copy until the next start.
const MAX_UNREADABLE_COUNT: usize = 1024;

pub struct ColdStore {
    path: PathBuf,
    /// The rounds that have a directory.
    rounds: Mutex<RoundSet>,
    /// The rounds whose last deletion has failed.
    undeleted_rounds: Mutex<RoundSet>,
    /// The change of the used disk space since the start, plus the result of `measure_used_bytes`.
    used_bytes: AtomicI64,
    unreadable_paths: Mutex<HashSet<PathBuf>>,
}

fn format_file_name(sum: &HeldSum) -> String {
    let HeldSum { key: SumKey { name, slice }, digest, byte_count } = sum;
    format!("{slice}-{:?}-{}-{digest}-{byte_count}-{:08x}", name.kind, name.prefix, rand::random::<u32>())
}

fn parse_file_name(round: RoundId, file_name: &str) -> Option<HeldSum> {
    fn parse_field<T: DeserializeOwned>(text: &str) -> Option<T> {
        T::deserialize(StrDeserializer::<ValueError>::new(text)).ok()
    }
    let [slice, kind, prefix, digest, byte_count, _] = file_name.split('-').collect::<Vec<_>>().try_into().ok()?;
    let name = SumName { round, kind: parse_field(kind)?, prefix: parse_field(prefix)? };
    let key = SumKey { name, slice: slice.parse().ok()? };
    Some(HeldSum { key, digest: parse_field(digest)?, byte_count: byte_count.parse().ok()? })
}

/// Returns the entries of `directory` whose name `parse` accepts. A missing directory has none.
fn list_entries<T>(directory: &Path, parse: impl Fn(&str) -> Option<T>) -> io::Result<Vec<(T, PathBuf)>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => None,
        entries => Some(entries?),
    };
    let parse_entry = |entry: fs::DirEntry| Some((parse(entry.file_name().to_str()?)?, entry.path()));
    entries.into_iter().flatten().filter_map(|entry| entry.map(parse_entry).transpose()).collect()
}

impl ColdStore {
    pub(super) fn open(path: PathBuf) -> io::Result<Self> {
        let list_numbers = |directory: &Path| list_entries(directory, |name| name.parse::<u64>().ok());
        let (mut rounds, mut unreadable_paths) = (RoundSet::new(), HashSet::new());
        let directories = match list_numbers(&path) {
            Err(error) if is_unreadable(&error) => {
                tracing::warn!(?path, %error, "skipping an unreadable directory");
                unreadable_paths.insert(path.clone());
                Vec::new()
            }
            directories => directories?,
        };
        for (_, directory) in directories {
            match list_numbers(&directory) {
                Err(error) if is_read_failure(&error) => {
                    tracing::warn!(?directory, %error, "skipping an unreadable directory");
                    unreadable_paths.insert(directory);
                }
                entries => rounds.extend(entries?.into_iter().map(|(round, _)| round)),
            }
        }
        let (rounds, unreadable_paths) = (Mutex::new(rounds), Mutex::new(unreadable_paths));
        Ok(Self { path, rounds, undeleted_rounds: Mutex::default(), used_bytes: AtomicI64::new(0), unreadable_paths })
    }

    /// Reads every round's directory. Call it once, before any change.
    pub fn measure_used_bytes(self: &Arc<Self>) -> io::Result<()> {
        for round in self.get_rounds() {
            match self.list_files(RoundId(round)) {
                // The verification reports it.
                Err(error) if is_read_failure(&error) => {}
                sums => sums?.iter().for_each(|stored| self.add_used_bytes(stored, 1)),
            }
        }
        Ok(())
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed).max(0) as u64
    }

    /// Counts the disk space of `stored` with the factor `sign`.
    pub fn add_used_bytes(&self, stored: &StoredSum, sign: i64) {
        // The sum must not count twice while it moves here.
        stored.release_charge();
        self.used_bytes.fetch_add(sign * stored.count_disk_bytes() as i64, Ordering::Relaxed);
    }

    pub fn get_rounds(&self) -> RoundSet {
        self.rounds.lock().clone()
    }

    fn get_round_path(&self, round: RoundId) -> PathBuf {
        self.path.join(format!("{}/{round}", round.0 / ROUNDS_PER_DIRECTORY))
    }

    fn list_files(self: &Arc<Self>, round: RoundId) -> io::Result<Vec<StoredSum>> {
        let files = list_entries(&self.get_round_path(round), |name| parse_file_name(round, name))?;
        Ok(files
            .into_iter()
            .map(|(sum, path)| StoredSum { sum, location: Location::Cold(path, self.clone()) })
            .collect())
    }

    /// Leaves out the files that have failed their verification.
    pub fn list_sums(self: &Arc<Self>, round: RoundId) -> io::Result<Vec<StoredSum>> {
        let mut sums = self.list_files(round)?;
        let unreadable = self.unreadable_paths.lock();
        sums.retain(|stored| unreadable.len() < MAX_UNREADABLE_COUNT && !unreadable.contains(stored.get_path()));
        Ok(sums)
    }

    pub fn record_unreadable_file(&self, path: &Path) {
        self.unreadable_paths.lock().insert(path.to_owned());
    }

    pub fn record_readable_file(&self, path: &Path) {
        let mut unreadable = self.unreadable_paths.lock();
        if unreadable.len() < MAX_UNREADABLE_COUNT {
            unreadable.remove(path);
        }
    }

    /// Returns whether the round's directory counted as readable until now.
    pub fn record_unreadable_round(&self, round: RoundId) -> bool {
        let mut unreadable = self.unreadable_paths.lock();
        unreadable.len() < MAX_UNREADABLE_COUNT && unreadable.insert(self.get_round_path(round))
    }

    /// A result stays in `sums/` if its round's directory, or one above it, was unreadable.
    pub fn can_store_round(&self, round: RoundId) -> bool {
        let unreadable = self.unreadable_paths.lock();
        !self.get_round_path(round).ancestors().any(|path| unreadable.contains(path))
    }

    pub fn has_too_many_unreadable_paths(&self) -> bool {
        self.unreadable_paths.lock().len() >= MAX_UNREADABLE_COUNT
    }

    pub fn has_unreadable_path(&self) -> bool {
        !self.unreadable_paths.lock().is_empty()
    }

    /// Moves a durable sum out of `sums/`. The caller counts its space. A crash leaves it in one of the directories.
    pub fn move_sum(&self, stored: &StoredSum) -> io::Result<()> {
        let round = stored.sum.key.name.round;
        let directory = self.get_round_path(round);
        if !directory.try_exists()? {
            let new_count = directory.ancestors().take_while(|path| !path.exists()).count();
            fs::create_dir_all(&directory)?;
            self.rounds.lock().insert(round.0);
            directory.ancestors().skip(1).take(new_count).try_for_each(|parent| File::open(parent)?.sync_all())?;
        }
        fs::rename(stored.get_path(), directory.join(format_file_name(&stored.sum)))
    }

    pub fn sync_round(&self, round: RoundId) -> io::Result<()> {
        File::open(self.get_round_path(round))?.sync_all()
    }

    pub fn delete_sum(&self, stored: &StoredSum) -> io::Result<()> {
        match fs::remove_file(stored.get_path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result.map(|()| self.add_used_bytes(stored, -1))?,
        }
        self.record_readable_file(stored.get_path());
        Ok(())
    }

    /// Makes `get_rounds` return the rounds whose deletion has failed again. Returns whether there are any.
    pub fn restore_undeleted_rounds(&self) -> bool {
        let undeleted_rounds = std::mem::take(&mut *self.undeleted_rounds.lock());
        *self.rounds.lock() |= &undeleted_rounds;
        !undeleted_rounds.is_empty()
    }

    /// `get_rounds` omits `round` even after an error, so that the deletion of later rounds goes on.
    pub fn delete_round(self: &Arc<Self>, round: RoundId) -> io::Result<()> {
        self.rounds.lock().remove(round.0);
        let result = self.list_files(round).and_then(|sums| sums.iter().try_for_each(|stored| self.delete_sum(stored)));
        result.inspect_err(|_| _ = self.undeleted_rounds.lock().insert(round.0))?;
        // A directory stays if it has another round, or a user's file.
        self.get_round_path(round).ancestors().take(2).for_each(|directory| _ = fs::remove_dir(directory));
        Ok(())
    }
}

"""Inspects the aggregators' data directories, since a read would hide or repair a missing copy."""

import collections
import contextlib
import hashlib
import json
import re
import struct
from collections.abc import Container, Iterable
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.resources import find_paths, list_descriptors, list_files

# A sum's file starts with a magic number, a format version and the length of the JSON header that follows.
_PREAMBLE = struct.Struct("<8sII")
_PAYLOAD_OFFSET = 4096
# The compressed form of a slice, which exists while readers download its round.
_ENCODED_PATH = re.compile(r"work/round-(?P<round>\d+)-slice-\d+-encoded-[0-9a-f]{16}")
_METADATA_PATH = re.compile(r"disk|metadata/(head|configuration|round-\d+|actions-\d+)")
_RESULT_PATH = re.compile(
    r"(?:sums/round-|cold/\d+/)(?P<round>\d+)(?:-slice-|/)(?P<slice>\d+)"
    r"-(?P<kind>(?i:final|velocity|firstmoment|secondmoment|masterweights|unrounded))-[\w-]+"
)


def list_copies(cluster: Cluster, round_number: int) -> list[dict]:
    """Returns the `node`, `slice`, `byte_count` and SHA-256 `digest` of each stored slice of a result."""
    copies = []
    for node in cluster.list_nodes("aggregator"):
        directory = cluster.get_data_directory(node)
        # In this order, a file that moves to cold/ meanwhile is found at least once.
        patterns = [f"sums/round-{round_number}-slice-*-final-*", f"cold/*/{round_number}/*-Final-*"]
        for path in (path for pattern in patterns for path in find_paths(directory, pattern)):
            # A file that is being deleted, or whose header has a flipped bit, is no copy.
            with contextlib.suppress(FileNotFoundError, KeyError, ValueError):
                copies.append({"node": node, **_read_copy(path)})
    return copies


def list_stored_slices(cluster: Cluster, nodes: Iterable[str]) -> set[tuple[tuple[int, int, str], str]]:
    """Returns the round, the slice and the kind of each result or state file of `nodes`, with its node."""
    files = set()
    for node in nodes:
        directory = cluster.get_data_directory(node)
        # In this order, a file that moves to cold/ meanwhile is found at least once.
        for path in (
            path for pattern in ("*sums/*", "cold/*/*/*") for path in find_paths(directory, pattern)
        ):
            if match := _RESULT_PATH.search(str(path)):
                files.add(((int(match["round"]), int(match["slice"]), match["kind"].lower()), node))
    return files


def count_holders(files: set[tuple[tuple[int, int, str], str]]) -> dict[int, int]:
    """Returns for each round in `files` how many holders its rarest slice has."""
    counts: dict[int, int] = {}
    for (round_number, *_), count in collections.Counter(key for key, _ in files).items():
        counts[round_number] = min(counts.get(round_number, count), count)
    return counts


def count_copies(cluster: Cluster, nodes: Iterable[str] | None = None) -> dict[int, int]:
    return count_holders(
        list_stored_slices(cluster, cluster.list_nodes("aggregator") if nodes is None else nodes)
    )


def list_holder_pairs(cluster: Cluster, round_number: int) -> list[list[str]]:
    """Returns the holders of each slice of the round that has sealed sums on exactly two aggregators."""
    holders: dict[str, set[str]] = {}
    for node in cluster.list_nodes("aggregator"):
        for path in cluster.get_data_directory(node).glob(f"sums/round-{round_number}-slice-*"):
            holders.setdefault(path.name.split("-")[3], set()).add(node)
    return [sorted(nodes) for _, nodes in sorted(holders.items()) if len(nodes) == 2]


def parse_result_slices(paths: Iterable[Path]) -> list[list[int]]:
    """Returns the round and the slice of each result file in `paths`, sealed or not."""
    matches = (_RESULT_PATH.search(str(path).replace("/work/round-", "/sums/round-")) for path in paths)
    results = (match for match in matches if match and match["kind"].lower() == "final")
    return [[int(match["round"]), int(match["slice"])] for match in results]


def _read_copy(path: Path) -> dict:
    content = memoryview(path.read_bytes())
    *_, header_length = _PREAMBLE.unpack_from(content)
    header = json.loads(bytes(content[_PREAMBLE.size :][:header_length]))
    digest = hashlib.sha256(content[_PAYLOAD_OFFSET:][: header["byte_count"]]).hexdigest()
    return {"slice": header["key"]["slice"], "byte_count": header["byte_count"], "digest": digest}


def list_leftover_files(
    cluster: Cluster, kept_rounds: Container[int], has_readers: bool = False
) -> list[str]:
    """Returns what takes disk space between rounds, apart from one copy of each slice of `kept_rounds`.

    With `has_readers`, the compressed forms of those slices may exist too.
    """
    leftover_files = []
    for node in cluster.list_nodes("aggregator"):
        directory = cluster.get_data_directory(node)
        stored_slices = set()
        for path in list_files(directory):
            encoded = _ENCODED_PATH.fullmatch(str(path.relative_to(directory)))
            if has_readers and encoded and int(encoded["round"]) in kept_rounds:
                continue
            result = _RESULT_PATH.fullmatch(str(path.relative_to(directory)))
            if result and int(result["round"]) in kept_rounds and result.groups() not in stored_slices:
                stored_slices.add(result.groups())
            elif not _METADATA_PATH.fullmatch(str(path.relative_to(directory))):
                leftover_files.append(str(path))
        descriptors = list_descriptors(cluster.get_pid(node))
        # libfaketime keeps its deleted shared memory file open.
        leftover_files += [
            target for target in descriptors if target.endswith("(deleted)") and "/faketime_" not in target
        ]
    return leftover_files

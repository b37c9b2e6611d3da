"""The program's own checkpoints, each of which becomes durable together with an update.

A checkpoint is complete once a rank has written its marker. By then every rank has saved its files and its
part of the update, and none has offered that. journal/trainer.md has the reasons for this order.
"""

import json
import os
import re
import shutil
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import TYPE_CHECKING

from shardfold._exchange import Exchange
from shardfold._site_loop.buffers import convert_file_errors
from shardfold._site_loop.updates import sync_path
from shardfold._site_loop.worker import RANK_TIMEOUT_SECONDS, Worker
from shardfold._tensors import FilePath
from shardfold.errors import build_argument_error

if TYPE_CHECKING:
    from torch.distributed import ProcessGroup

# The marker is an empty file whose name ends with the identity of the site and its cluster.
MARKER_PREFIX = ".complete-"


def get_checkpoint_path(state_directory: Path, number: int) -> Path:
    return state_directory / f"local-state-{number}"


def list_checkpoint_numbers(state_directory: Path) -> list[int]:
    """Includes the incomplete ones."""
    names = os.listdir(state_directory) if state_directory.exists() else []
    return [int(match[1]) for name in names if (match := re.fullmatch(r"local-state-(\d+)", name))]


def find_newest_marker(state_directory: Path) -> tuple[int, str]:
    """Returns the number and the marker of the newest complete checkpoint, or the number 0."""
    with convert_file_errors(state_directory):
        for number in sorted(list_checkpoint_numbers(state_directory), reverse=True):
            for name in os.listdir(get_checkpoint_path(state_directory, number)):
                if name.startswith(MARKER_PREFIX):
                    return number, name
    return 0, ""


def find_checkpoint(state_directory: FilePath, *, group: "ProcessGroup | None" = None) -> Path | None:
    """Returns the directory of the last `save_checkpoint` that `SiteLoop.submit` completed, if any.

    Call it before the loop starts. With `group`, every rank calls it and gets the same checkpoint.
    """
    directory = Path(state_directory).absolute()
    if group is None:
        number, _ = find_newest_marker(directory)
    else:
        exchange = Exchange(group, "checkpoint", RANK_TIMEOUT_SECONDS)
        number, _ = max(exchange.gather_results("find_checkpoint", lambda: find_newest_marker(directory)))
    return get_checkpoint_path(directory, number) if number else None


class Checkpoints:
    """All ranks make the same calls. They may share `state_directory`, or have one on each machine."""

    def __init__(self, worker: Worker, state_directory: FilePath) -> None:
        self._worker, self._state_directory = worker, Path(state_directory).absolute()
        self._marker = MARKER_PREFIX + json.loads(worker.client._get_native().owner_id)
        self.number, marker = max(
            worker.run_on_all_ranks("the checkpoint list", lambda: find_newest_marker(self._state_directory))
        )
        if self.number and marker != self._marker:
            raise build_argument_error(
                f"{get_checkpoint_path(self._state_directory, self.number)} is a checkpoint of another site "
                "or cluster; delete it or pass another state_directory"
            )

    def write_next(self, save_checkpoint: Callable[[Path], object]) -> int:
        """Returns the number of the new checkpoint, which is incomplete until `complete_next`."""
        path = get_checkpoint_path(self._state_directory, self.number + 1)

        def create_directory() -> None:
            with convert_file_errors(self._state_directory):
                path.mkdir(0o700, exist_ok=True)

        def sync_files() -> None:
            with convert_file_errors(self._state_directory):
                for item in (*path.rglob("*"), path, self._state_directory):
                    sync_path(item)

        self._worker.run_on_all_ranks("the deletion of checkpoints", self._delete_others)
        self._worker.run_on_all_ranks("the creation of a checkpoint", create_directory)
        save_checkpoint(path)
        self._worker.run_on_all_ranks("save_checkpoint", lambda: None)
        self._worker.run_on_all_ranks("the sync of a checkpoint", sync_files)
        return self.number + 1

    def complete_next(self, saving: "Future[None]") -> None:
        """`saving` is the save of the update that the checkpoint belongs to."""
        path = get_checkpoint_path(self._state_directory, self.number + 1)

        def write_marker() -> None:
            with convert_file_errors(self._state_directory):
                (path / self._marker).touch()
                sync_path(path / self._marker)
                sync_path(path)

        self._worker.run_on_all_ranks("the save of an update", saving.result)
        self._worker.run_on_all_ranks("the completion of a checkpoint", write_marker)
        self.number += 1
        self._delete_others()

    def _delete_others(self) -> None:
        """Ranks that share the directory delete the same files at once, so errors are expected."""
        with convert_file_errors(self._state_directory):
            for number in set(list_checkpoint_numbers(self._state_directory)) - {self.number}:
                shutil.rmtree(get_checkpoint_path(self._state_directory, number), ignore_errors=True)

"""A cluster of processes on loopback, for development and tests."""

import shutil
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Self

from shardfold._command import run_command
from shardfold._tensors import FilePath, HostTensors, Update, open_update
from shardfold.client import Client, Operator


class LocalCluster:
    """Runs `shardfold local start` on entry and `shardfold local stop` on exit.

    `like` is the model, as a file or as tensors; only its names, dtypes and shapes are used.
    Without `directory`, the cluster lives in a temporary directory that is deleted on exit.
    With only `directory`, an existing cluster is started again.
    `options` are those of `local start`, such as `aggregators=2` or `memory_limit="256MB"`.
    """

    def __init__(
        self,
        like: Update | None = None,
        sites: Iterable[int] | str | None = None,
        *,
        directory: FilePath | None = None,
        **options: object,
    ) -> None:
        self._like = like
        site_list = sites if sites is None or isinstance(sites, str) else ",".join(map(str, sites))
        self._options = {"sites": site_list, **options}
        self._is_temporary = directory is None
        self.directory = Path(tempfile.mkdtemp(prefix="shardfold-") if directory is None else directory)
        self.directory = self.directory.absolute()

    def __enter__(self) -> Self:
        try:
            with tempfile.TemporaryDirectory(prefix="shardfold-") as model_directory:
                model = None if self._like is None else open_update(self._like)
                if isinstance(model, HostTensors):
                    model_path = Path(model_directory, "model.safetensors")
                    model.write_model_file(model_path)
                    model = model_path
                run_command("local", "start", self.directory, like=model, **self._options)
        except BaseException:
            # A directory of the caller can hold a cluster that was already running.
            if self._is_temporary:
                self._remove_temporary_cluster()
            raise
        self._like = None
        self._options = {}
        return self

    def __exit__(self, *_exception: object) -> None:
        if self._is_temporary:
            self._remove_temporary_cluster()
        else:
            run_command("local", "stop", self.directory)

    def _remove_temporary_cluster(self) -> None:
        if self.operator_profile.exists():
            run_command("local", "stop", self.directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    @property
    def operator_profile(self) -> Path:
        return self.directory / "operator.toml"

    def get_site_profile(self, site: int) -> Path:
        return self.directory / "sites" / f"{site}.toml"

    def connect_operator(self) -> Operator:
        return Operator(self.operator_profile)

    def connect_site(self, site: int) -> Client:
        return Client(self.get_site_profile(site))

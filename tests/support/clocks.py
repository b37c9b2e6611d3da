"""Sets the wall clock of single processes with libfaketime. The machine's clock stays as it is."""

from pathlib import Path

import pytest


def find_faketime() -> Path | None:
    return next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


class WallClocks:
    """Keeps a file for each process name, which the process reads whenever it asks for the time."""

    def __init__(self, directory: Path):
        self._directory = directory

    def get_environment(self, name: str) -> dict[str, str]:
        """Returns no variables for a process whose offset was never set."""
        if not (self._directory / name).exists():
            return {}
        library = find_faketime() or pytest.skip("needs the Debian package libfaketime")
        return {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(self._directory / name),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }

    def set_offset(self, name: str, offset_seconds: int) -> None:
        """Steps the clock of the process `name` to the real time plus `offset_seconds`."""
        self._directory.mkdir(parents=True, exist_ok=True)
        staged_path = self._directory / f"{name}.new"
        staged_path.write_text(f"{offset_seconds:+}\n")
        staged_path.rename(self._directory / name)

"""The binaries of earlier releases, which `scripts/build-earlier-releases` builds."""

import os
from pathlib import Path

import pytest

# The previous release is the last.
EARLIER_RELEASES = ["0.6.0", "0.7.0"]


def get_release_binary(release: str = EARLIER_RELEASES[-1]) -> Path:
    """Skips the test unless a variable such as SHARDFOLD_0_7_0_BINARY names the binary."""
    variable = f"SHARDFOLD_{release.replace('.', '_')}_BINARY"
    if variable not in os.environ:
        pytest.skip(f"{variable} is not set")
    return Path(os.environ[variable])

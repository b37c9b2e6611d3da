"""The `shardfold` command."""

import mmap
import signal
import sys
from pathlib import Path

from shardfold import _native
from shardfold._command import SELF_COMMAND


def run_main() -> int:
    """Runs the command line in this process and returns its exit code."""
    # The interpreter's handler only sets a flag, which it cannot read until the command returns.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    resident_page_count = int(Path("/proc/self/statm").read_text().split()[1])
    return _native.run_command_line(SELF_COMMAND, sys.argv[1:], resident_page_count * mmap.PAGESIZE)


if __name__ == "__main__":
    sys.exit(run_main())

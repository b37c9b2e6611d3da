"""Runs the command in a child process, for the operations that create files and processes."""

import json
import subprocess
import sys
from typing import Any

from shardfold.errors import ShardfoldError, build_error

# -P keeps modules in the working directory from shadowing installed ones.
SELF_COMMAND = [sys.executable, "-P", "-m", "shardfold"]


def format_options(options: dict[str, object]) -> list[str]:
    """Converts `memory_limit="1GB"` to `--memory-limit=1GB`. A list repeats the option; True is a flag."""
    arguments = []
    for name, values in options.items():
        option = "--" + name.replace("_", "-")
        for value in values if isinstance(values, list | tuple) else [values]:
            if value is not None and value is not False:
                arguments.append(option if value is True else f"{option}={value}")
    return arguments


def run_command(*arguments: object, **options: object) -> dict[str, Any]:
    """Runs any `shardfold` command with `--json`, and returns its result or raises its error.

    `run_command("site", "invite", 7, profile="operator.toml")` runs
    `shardfold site invite 7 --profile=operator.toml`.
    """
    command = [*SELF_COMMAND, "--json", *map(str, arguments), *format_options(options)]
    process = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
    last_line = process.stdout.rstrip("\n").rpartition("\n")[2]
    result: dict[str, Any] = json.loads(last_line or "{}")
    if process.returncode == 0:
        return result
    if "error" in result:
        raise build_error(result["message"], result["error"], result["retryable"], process.returncode)
    message = f"shardfold {arguments} ended with exit code {process.returncode}: {process.stderr}"
    raise ShardfoldError(message, "command_failed")

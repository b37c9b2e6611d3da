"""Makes the system calls on some paths fail in running nodes, through a preloaded library."""

import subprocess
from pathlib import Path

from tests.support.cluster import Cluster

_PRELOAD_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* RULE_PATH is a symbolic link to the error code, followed by the prefix of the failing paths. */
static int inject_error(const char *path) {
    char rule[4096] = {0}, *prefix;
    if (readlink(RULE_PATH, rule, sizeof rule - 1) < 0) return 0;
    int code = strtol(rule, &prefix, 10);
    return strncmp(path, prefix, strlen(prefix)) == 0 && (errno = code);
}

int open64(const char *path, int flags, int mode) {
    int (*call)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    return inject_error(path) ? -1 : call(path, flags, mode);
}

void *opendir(const char *path) {
    void *(*call)(const char *) = dlsym(RTLD_NEXT, "opendir");
    return inject_error(path) ? NULL : call(path);
}

int unlink(const char *path) {
    int (*call)(const char *) = dlsym(RTLD_NEXT, "unlink");
    return inject_error(path) ? -1 : call(path);
}
"""


class DiskErrors:
    """Restarts `node` with the library. Later processes of `cluster` have it too."""

    def __init__(self, cluster: Cluster, node: str):
        library_path = cluster.get_output_path(".so")
        self._rule_path = library_path.with_name("rule")
        command = ["cc", "-shared", "-fPIC", f'-DRULE_PATH="{self._rule_path}"', "-o", library_path]
        subprocess.run([*command, "-x", "c", "-"], input=_PRELOAD_SOURCE, text=True, check=True)
        cluster.environment["LD_PRELOAD"] = str(library_path)
        cluster.kill_nodes(node)
        cluster.start_nodes(node)
        cluster.wait_until_healthy()

    def fail_path(self, path: Path, error_code: int) -> None:
        """Makes opening, listing and deleting fail for `path` and all below it."""
        self._rule_path.symlink_to(f"{error_code}{path}")

    def clear_errors(self) -> None:
        self._rule_path.unlink()

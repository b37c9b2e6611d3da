"""Makes the system calls on some paths fail in running nodes, through a preloaded library."""

import subprocess
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.command import wait_until

_PRELOAD_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

/* A rule is a symbolic link to the error code, followed by the prefix of the failing paths. */
static int apply_rule(const char *rule_path, const char *path) {
    char rule[4096] = {0}, *prefix;
    if (readlink(rule_path, rule, sizeof rule - 1) < 0) return 0;
    int code = strtol(rule, &prefix, 10);
    return strncmp(path, prefix, strlen(prefix)) == 0 && (errno = code);
}

static void read_descriptor_path(int descriptor, char path[4096]) {
    char link_path[64];
    sprintf(link_path, "/proc/self/fd/%d", descriptor);
    readlink(link_path, path, 4095);
}

ssize_t pread64(int descriptor, void *buffer, size_t count, off64_t offset) {
    ssize_t (*call)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    char path[4096] = {0};
    read_descriptor_path(descriptor, path);
    if (apply_rule(RULE_PATH "-reads", path)) return -1;
    ssize_t byte_count = call(descriptor, buffer, count, offset);
    if (byte_count > 0 && apply_rule(RULE_PATH "-all-bytes", path)) *(char *)buffer ^= 1;
    /* The code of this rule is the offset plus 1. It applies once. */
    if (byte_count > 0 && apply_rule(RULE_PATH "-bytes", path) && errno == offset + 1)
        *(char *)buffer ^= remove(RULE_PATH "-bytes") == 0;
    return byte_count;
}

int open64(const char *path, int flags, int mode) {
    int (*call)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    return apply_rule(RULE_PATH, path) ? -1 : call(path, flags, mode);
}

void *opendir(const char *path) {
    void *(*call)(const char *) = dlsym(RTLD_NEXT, "opendir");
    return apply_rule(RULE_PATH, path) ? NULL : call(path);
}

int unlink(const char *path) {
    int (*call)(const char *) = dlsym(RTLD_NEXT, "unlink");
    return apply_rule(RULE_PATH, path) || apply_rule(RULE_PATH "-deletions", path) ? -1 : call(path);
}

/* The code of this rule is the delay in seconds. */
static int run_sync(const char *name, int descriptor) {
    int (*call)(int) = dlsym(RTLD_NEXT, name);
    char path[4096] = {0};
    read_descriptor_path(descriptor, path);
    for (time_t start = time(NULL); apply_rule(RULE_PATH "-syncs", path) && time(NULL) - start < errno;)
        usleep(50000);
    return call(descriptor);
}

int fsync(int descriptor) { return run_sync("fsync", descriptor); }
int fdatasync(int descriptor) { return run_sync("fdatasync", descriptor); }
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

    def fail_reads(self, prefix: Path, error_code: int) -> None:
        self._rule_path.with_name("rule-reads").symlink_to(f"{error_code}{prefix}")

    def corrupt_next_read(self, prefix: Path, offset: int) -> None:
        """Flips a bit in the result of one read at `offset`. The file stays intact."""
        self._rule_path.with_name("rule-bytes").symlink_to(f"{offset + 1}{prefix}")

    def corrupt_reads(self, prefix: Path) -> None:
        """Flips the same bit in the result of every read. The files stay intact."""
        self._rule_path.with_name("rule-all-bytes").symlink_to(f"1{prefix}")

    def wait_for_corrupt_read(self) -> None:
        wait_until(lambda: not self._rule_path.with_name("rule-bytes").is_symlink(), "corrupt read")

    def fail_deletions(self, prefix: Path, error_code: int) -> None:
        self._rule_path.with_name("rule-deletions").symlink_to(f"{error_code}{prefix}")

    def delay_syncs(self, prefix: Path, delay_seconds: int) -> None:
        """`clear_errors` ends the delays that have begun too."""
        self._rule_path.with_name("rule-syncs").symlink_to(f"{delay_seconds}{prefix}")

    def clear_errors(self) -> None:
        for path in self._rule_path.parent.glob("rule*"):
            path.unlink()

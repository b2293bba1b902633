"""A disk that can lose power, for the scripts here. It needs root, loop devices and the file system's mkfs.

The disk is a file system on a loop device. A cut stops every process that works on it, copies the backing file, which holds only
what the file system has sent to its device, kills the processes, and mounts the copy in place of the original.
"""

import contextlib
import ctypes
import os
import random
import signal
import subprocess
from pathlib import Path

import harness

KINDS = {
    "ext4": ("mkfs.ext4 -q -F -E lazy_itable_init=0,lazy_journal_init=0", "data=writeback,noauto_da_alloc,commit=600"),
    "ext4-default": ("mkfs.ext4 -q -F -E lazy_itable_init=0,lazy_journal_init=0", "defaults"),
    "ext4-no-journal": ("mkfs.ext4 -q -F -O ^has_journal -E lazy_itable_init=0", "noauto_da_alloc"),
    # With either feature, e2fsck trusts a count of unused inodes that no fsync saves, and may overwrite the files past it.
    "ext4-bare": ("mkfs.ext4 -q -F -O ^has_journal,^uninit_bg,^metadata_csum", "noauto_da_alloc"),
    "xfs": ("mkfs.xfs -q -f", "defaults"),
    "btrfs": ("mkfs.btrfs -q -f", "commit=300"),
}
_libc = ctypes.CDLL(None)
_libc.sync_file_range.argtypes = [ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint]


def run(*words):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, words))}: {done.stderr.strip()}")
    return done.stdout.strip()


def _read(path):
    try:
        return Path(path).read_bytes()
    except OSError:
        return b""


def _signal(pid, number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


class Disk:
    def __init__(self, kind="ext4", name="disk", megabytes=6000):
        self.path, self.image = harness.SCRATCH / name, harness.SCRATCH / f"{name}.img"
        self.kind, (make, self.options) = kind, KINDS[kind]
        self.path.mkdir()
        run("truncate", "-s", f"{megabytes}M", self.image)
        run(*make.split(), self.image)
        self.mount()
        harness._cleanups.append(self.unmount)

    def mount(self):
        run("mount", "-o", f"loop,{self.options}", self.image, self.path)
        self.device = Path(run("findmnt", "-n", "-o", "SOURCE", self.path)).name
        run("fstrim", self.path)  # Keeps the backing file small.

    def unmount(self):
        for pid in self.freeze():
            _signal(pid, signal.SIGKILL)
        if not harness.until(lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0, 60):
            raise RuntimeError(f"cannot unmount {self.path}")

    def processes(self):
        """Those whose command line names this script's own mount point."""
        mark = f"{self.path}/".encode()
        return {int(pid) for pid in os.listdir("/proc") if pid.isdigit() and mark in _read(f"/proc/{pid}/cmdline")}

    def freeze(self):
        stopped = set()
        while more := self.processes() - stopped:
            for pid in more:
                _signal(pid, signal.SIGSTOP)
            stopped |= more

        def running(pid):
            try:
                states = [
                    _read(f"/proc/{pid}/task/{task}/stat").rpartition(b") ")[2][:1]
                    for task in os.listdir(f"/proc/{pid}/task")
                ]
            except OSError:
                return False
            return any(state not in b"TZX" for state in states)

        harness.until(lambda: not any(map(running, stopped)), 5)
        return stopped

    def write_some_back(self):
        """The kernel may write any dirty page, and commit its journal, whenever it likes."""
        for folder, _, names in os.walk(self.path):
            for name in names:
                file = os.open(os.path.join(folder, name), os.O_RDONLY)
                pages, luck = os.fstat(file).st_size // 4096 + 1, random.random()
                if luck < 0.6:
                    _libc.sync_file_range(file, 0, 0, 7)
                elif luck < 0.85:
                    for _ in range(3):
                        _libc.sync_file_range(file, 4096 * random.randrange(pages), 4096 * random.randint(1, pages), 7)
                os.close(file)
        with open(self.path / "commit", "ab", 0) as file:
            file.write(b"x")
            os.fsync(file.fileno())

    def cut(self, torn=False, meanwhile=lambda: None):
        stopped = self.freeze()
        if torn:
            self.write_some_back()
        copy, writes = self.image.with_suffix(".cut"), None
        while writes != (
            writes := _read(f"/sys/block/{self.device}/stat").split()[4]
        ):  # Again, if it changed under the copy.
            run("cp", "--sparse=always", self.image, copy)
        for pid in stopped:
            _signal(pid, signal.SIGKILL)
        meanwhile()
        self.unmount()
        copy.replace(self.image)
        if "^has_journal" in KINDS[self.kind][0]:
            subprocess.run(["e2fsck", "-fy", self.image], capture_output=True)
        self.mount()

    def prove(self):
        """Shows that a cut keeps what was synced, and loses what was not."""
        with open(self.path / "synced", "wb", 0) as file:
            file.write(b"x" * 5000)
            os.fsync(file.fileno())
        (self.path / "unsynced").write_bytes(b"x" * 5000)
        self.cut()
        assert _read(self.path / "synced") == b"x" * 5000 and not _read(self.path / "unsynced"), (
            "this disk doesn't lose power properly"
        )

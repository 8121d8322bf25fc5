"""A node's own file system, in an image file, which can lose power or fill up."""

import ctypes
import fcntl
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

# The kernel stops the file system at once, and writes neither its journal nor its dirty pages.
FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
# Nothing becomes durable by luck: not by the journal's timer, nor by being renamed.
OPTIONS = "loop,discard,noauto_da_alloc,commit=600"


# sync_file_range writes these pages and waits for them, but saves nothing else about their file.
WRITE_AND_WAIT = 7
LIBC = ctypes.CDLL(None)


class Disk:
    def __init__(self, image, folder, gib):
        """Moves the folder's files, if it has any, onto a new disk that is mounted in its place."""
        self.image, self.folder = image, folder
        folder.mkdir(parents=True, exist_ok=True)
        with open(image, "wb") as file:
            file.truncate(gib << 30)
        lazy = "lazy_itable_init=1,lazy_journal_init=1"
        run(
            "mkfs.ext4",
            "-q",
            "-m0",
            "-b4096",
            "-N100000",
            "-Jsize=32",
            "-E",
            lazy,
            "-d",
            folder,
            image,
        )
        shutil.rmtree(folder)
        folder.mkdir()
        self.mount()
        (folder / "lost+found").rmdir()

    def mount(self):
        run("mount", "-o", OPTIONS + ",noinit_itable", self.image, self.folder)

    def _open(self):
        """The root of this disk, and never of the file system that lies under its folder."""
        root = os.open(self.folder, os.O_RDONLY | os.O_DIRECTORY)
        device = os.fstat(root).st_dev
        backing = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
        if not backing.exists() or backing.read_text().strip() != str(self.image):
            os.close(root)
            raise RuntimeError(f"{self.folder} is not on {self.image}")
        return root

    def write_some(self, random):
        """Has some unsynced pages reach the disk, in no order, as the kernel may at any time."""
        piece, recently = random.choice([4096, 16384]), time.time() - 10
        for path in self.folder.rglob("*"):
            if path.is_file() and not path.is_symlink() and path.stat().st_mtime > recently:
                with open(path, "rb") as file:
                    size = path.stat().st_size
                    for at in range(max(0, size - (16 << 20)) // piece * piece, size, piece):
                        if random.random() < 0.6:
                            where = ctypes.c_int64(at), ctypes.c_int64(piece)
                            LIBC.sync_file_range(file.fileno(), *where, WRITE_AND_WAIT)
        # The sync of any new file commits the journal, and so the names and sizes of all.
        if random.random() < 0.7:
            with open(self.folder / "commit", "wb") as file:
                os.fsync(file.fileno())
            (self.folder / "commit").unlink()

    def cut_power(self):
        root = self._open()
        try:
            fcntl.ioctl(root, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        finally:
            os.close(root)

    def power_on(self):
        for _ in range(150):
            if subprocess.run(["umount", self.folder], capture_output=True).returncode == 0:
                return self.mount()
            time.sleep(0.2)
        raise RuntimeError(f"{self.folder} stays busy")

    def fill(self, leave):
        """Takes all the room but so many bytes. Calling it again takes what was freed since."""
        os.close(self._open())
        with open(self.folder / "filler", "ab") as filler:
            for step in (1 << 28, 1 << 24, 1 << 20, 1 << 16, 1 << 12):
                try:
                    while shutil.disk_usage(self.folder).free >= leave + step:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
                except OSError:
                    continue

    def make_room(self):
        (self.folder / "filler").unlink(missing_ok=True)

    def sync(self):
        run("sync", "-f", self.folder)


def run(*words):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{words}: {done.stderr}")

"""The file in which a conversation is kept."""

import fcntl
import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Self

from .codec import VERSION, Invalid, decode_padded, encode, require
from .phone import Thread


class ThreadFile:
    """One command's use of the file. The folder is held open, since its path may come to lead to
    another, and nothing is saved over a conversation that has taken the file's name."""

    def __init__(self, path: Path) -> None:
        self._path, self._folder = path, os.open(path.parent, os.O_RDONLY)
        self._key: bytes | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        os.close(self._folder)

    def load(self) -> Thread:
        try:
            with self._open(self._path.name, "rb") as file:
                data = file.read()
            require(data[:1] == VERSION, "it doesn't start with version 1")
            # A file of an earlier release ends before its last twelve fields.
            thread: Thread = decode_padded(data[1:] + bytes(112), Thread)
        except Invalid as error:
            raise Invalid(f"{self._path} is not a conversation's file: {error}") from None
        if self._key not in (None, thread.key):
            raise FileExistsError(f"{self._path} now holds another conversation, and is left alone")
        self._key = thread.key
        return thread

    @contextmanager
    def changing(self, new: Thread | None = None) -> Iterator[Thread]:
        """Gives the thread as it is now, and saves it. Other commands in that folder wait."""
        fcntl.flock(self._folder, fcntl.LOCK_EX)
        try:
            exists = os.access(self._path.name, os.F_OK, dir_fd=self._folder)
            thread = new if new and not exists else self.load()
            yield thread
            self._save(thread)
        finally:
            fcntl.flock(self._folder, fcntl.LOCK_UN)

    def _save(self, thread: Thread) -> None:
        """Replaces the file whole, with one that only its owner can read."""
        draft, folder = f".{secrets.token_hex(8)}", self._folder
        with self._open(draft, "xb") as file:
            file.write(VERSION + encode(thread))
            file.flush()
            os.fsync(file)
        os.replace(draft, self._path.name, src_dir_fd=folder, dst_dir_fd=folder)
        os.fsync(folder)
        self._key = thread.key

    def _open(self, name: str, mode: str) -> IO[bytes]:
        def within(name: str, flags: int) -> int:
            return os.open(name, flags, 0o600, dir_fd=self._folder)

        return open(name, mode, opener=within)

"""Damages files without knowing their formats."""

import os


def list_data_files(directory):
    """Omits a node's identity file, whose damage makes it refuse to start."""
    paths = (path for path in directory.rglob("*") if path.is_file() and path.name != "identity")
    return sorted(path for path in paths if path.stat().st_size > 0)


def flip_bit(path, fraction=0.5):
    """Flips one bit of the byte at `fraction` of the file's size."""
    offset = int(path.stat().st_size * fraction)
    with path.open("r+b") as file:
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 0x10]), offset)


def truncate_file(path, fraction=0.5):
    os.truncate(path, int(path.stat().st_size * fraction))

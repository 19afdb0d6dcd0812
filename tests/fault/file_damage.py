"""Damages the files of a node or an archive."""

import os
import re

WAL_RECORD_MAGIC = b"\xf5record\xfa"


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


def list_wal_files(data_directory):
    return sorted((data_directory / "wal").glob("*.wal"))


def list_log_ends(data_directory):
    """Returns each WAL file that has records, oldest first, with an offset inside its newest record.

    Names and sizes do not show those, because a file may be recycled or filled with zeros in advance.
    """
    header_pattern = re.compile(WAL_RECORD_MAGIC + b".{24}(?P<clock>.{8})", re.DOTALL)
    ends = []
    for path in list_wal_files(data_directory):
        if headers := list(header_pattern.finditer(path.read_bytes())):
            ends.append(max((int.from_bytes(header["clock"], "little"), path, header.end()) for header in headers))
    return [(path, offset) for _, path, offset in sorted(ends)]


def truncate_at_offset(path, offset):
    os.truncate(path, offset)


def truncate_at_record(path, offset):
    """Removes the WAL record that contains `offset`, and all later ones."""
    os.truncate(path, max(path.read_bytes().rfind(WAL_RECORD_MAGIC, 0, offset), 0))


def zero_from_offset(path, offset):
    size_bytes = path.stat().st_size
    os.truncate(path, offset)
    os.truncate(path, size_bytes)


def delete_file(path, _offset):
    path.unlink()


LOG_END_DAMAGES = [truncate_at_offset, truncate_at_record, zero_from_offset, delete_file]

"""Reads the manifest and the switch records of a data directory in format 6 (docs/formats.md)."""

import struct
from collections import namedtuple

BLOCK_BYTES, GROUP_HEADER_BYTES, SWITCH_FLAG = 4096, 40, 1 << 31
Switch = namedtuple("Switch", "partition path offset extents")
Manifest = namedtuple("Manifest", "sealed_segments open_segments images")


class Decoder:
    def __init__(self, content):
        self.content, self.offset = content, 0

    def read_integer(self):
        value = shift = 0
        while True:
            byte = self.content[self.offset]
            self.offset += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    def read_tuples(self, field_count):
        return [
            tuple(self.read_integer() for _ in range(field_count))
            for _ in range(self.read_integer())
        ]


def get_pool_path(directory, file_number):
    return directory / f"wal-{file_number:06}.log"


def read_manifest(directory):
    """A segment starts with (file number, marker, length). images maps a partition index to its extents."""
    decoder = Decoder((directory / "manifest").read_bytes()[24:])
    decoder.read_integer()
    sealed_segments, open_segments = decoder.read_tuples(5), decoder.read_tuples(3)
    decoder.read_integer(), decoder.read_integer(), decoder.read_tuples(1), decoder.read_tuples(5)
    images = {}
    for index in range(decoder.read_integer()):
        if decoder.read_integer():
            decoder.read_integer(), decoder.read_integer(), decoder.read_integer()
            images[index] = decoder.read_tuples(3)
    return Manifest(sealed_segments, open_segments, images)


def read_switches(directory, manifest):
    """Returns the switch records in the open segments, oldest first."""
    switches = []
    for file_number, marker, _ in manifest.open_segments:
        path = get_pool_path(directory, file_number)
        content, group_offset = path.read_bytes(), 0
        while content[group_offset : group_offset + 8] == struct.pack("<Q", marker):
            lengths = struct.unpack_from("<3I", content, group_offset + 28)
            offset = group_offset + GROUP_HEADER_BYTES
            directory_end = payload_offset = offset + lengths[0]
            while offset < directory_end:
                payload_bytes, _, record_count = struct.unpack_from("<3I", content, offset)
                offset, body_offset = offset + 12, payload_offset
                for _ in range(record_count & ~SWITCH_FLAG):
                    partition, length = struct.unpack_from("<HH", content, offset)
                    offset += 12 if length == 0xFFFF else 8
                    if record_count & SWITCH_FLAG:
                        decoder = Decoder(content[body_offset : body_offset + length])
                        decoder.read_integer(), decoder.read_integer()
                        switches.append(
                            Switch(partition, path, body_offset, decoder.read_tuples(3))
                        )
                        body_offset += length
                payload_offset += payload_bytes
            group_offset += GROUP_HEADER_BYTES + sum(lengths)
    return switches


def count_shared_bytes(first_extents, second_extents):
    return sum(
        max(0, min(offset + length, other_offset + other_length) - max(offset, other_offset))
        for file_number, offset, length in first_extents
        for other_number, other_offset, other_length in second_extents
        if file_number == other_number
    )

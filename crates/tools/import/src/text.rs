//! Conversion of a file's bytes to UTF-8.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};

use crate::READ_BUFFER_BYTES;

/// A byte that UTF-8 never contains.
const INVALID_BYTE: u8 = 0xff;

/// The first bytes of the binary formats that hold tables, and what to do with such a file. No text starts with them.
const BINARY_SIGNATURES: [(&[u8], &str); 9] = [
    (
        b"PK\x03\x04",
        "a workbook (.xlsx, .ods) or a ZIP archive; save the sheet as CSV, or extract the file",
    ),
    (
        b"\xd0\xcf\x11\xe0\xa1\xb1",
        "a workbook (.xls, or an encrypted .xlsx); save the sheet as CSV",
    ),
    (b"\x1f\x8b", "compressed with gzip; decompress it first"),
    (b"\x28\xb5\x2f\xfd", "compressed with zstd; decompress it first"),
    (b"\xfd7zXZ\0", "compressed with xz; decompress it first"),
    (b"BZh91AY&SY", "compressed with bzip2; decompress it first"),
    (b"7z\xbc\xaf\x27\x1c", "a 7z archive; extract the file"),
    (b"PAR1\x15", "a Parquet file; convert it to CSV or JSON Lines"),
    (b"SQLite format 3\0", "an SQLite database; export the table as CSV"),
];

/// Converts `input` to UTF-8 from `encoding` or from what its byte order mark names.
///
/// A malformed sequence becomes invalid UTF-8, which the parser reports with its position. The
/// usual replacement character would be stored as if it were content. Reading a workbook or a
/// compressed file fails with [`io::ErrorKind::InvalidData`].
pub fn decode_text(input: impl Read, encoding: Option<&'static Encoding>) -> impl Read {
    TextDecoder {
        input: BufReader::with_capacity(READ_BUFFER_BYTES, input),
        decoder: Some(encoding.unwrap_or(UTF_8).new_decoder()),
        output: Cursor::default(),
        is_at_start: true,
    }
}

struct TextDecoder<R> {
    input: BufReader<R>,
    /// `None` after the end of the input.
    decoder: Option<Decoder>,
    output: Cursor<Vec<u8>>,
    is_at_start: bool,
}

impl<R: Read> Read for TextDecoder<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.output.fill_buf()?.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let input = self.input.fill_buf()?;
            if self.is_at_start
                && let Some((_, description)) =
                    BINARY_SIGNATURES.iter().find(|(signature, _)| input.starts_with(signature))
            {
                let message = format!("the input is not text, but {description}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            self.is_at_start = false;
            self.output.set_position(0);
            let output = self.output.get_mut();
            output.resize(4 << 10, 0);
            let (result, input_length, output_length) =
                decoder.decode_to_utf8_without_replacement(input, output, input.is_empty());
            output.truncate(output_length);
            match result {
                DecoderResult::Malformed(..) => output.push(INVALID_BYTE),
                DecoderResult::InputEmpty if input.is_empty() => self.decoder = None,
                DecoderResult::InputEmpty | DecoderResult::OutputFull => {}
            }
            self.input.consume(input_length);
        }
        self.output.read(buffer)
    }
}

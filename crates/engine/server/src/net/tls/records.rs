//! The TLS 1.3 record protocol after the handshake (RFC 8446, sections 4.6.3 and 5).

use std::io;

use ring::aead::{self, Aad, LessSafeKey, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{Iv, Nonce, make_tls13_aad};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets, ContentType, Error, ExtractedSecrets,
    InvalidMessage, PeerMisbehaved,
};
use stampede_store::prefetch::prefetch_value;

use super::convert_error;

pub(super) const HEADER_BYTES: usize = 5;
const MAX_CONTENT_BYTES: usize = 1 << 14;
const MAX_CIPHERTEXT_BYTES: usize = MAX_CONTENT_BYTES + 256;
/// The space that [`RecordLayer::open_records`] needs before its input, for the start of a record.
pub(crate) const HEADROOM_BYTES: usize = HEADER_BYTES + MAX_CIPHERTEXT_BYTES;
/// A key is replaced after this many records, which is half of the confidentiality limit of AES-GCM.
const MAX_RECORDS_PER_KEY: u64 = if cfg!(test) { 100 } else { 1 << 23 };
/// More consecutive records without application data end the connection.
const MAX_EMPTY_RECORD_COUNT: u8 = 32;
/// A `KeyUpdate` message, without its last byte, which says whether the receiver must update too.
const KEY_UPDATE_HEADER: [u8; 4] = [24, 0, 0, 1];
/// The level `warning` and the description `close_notify`.
const CLOSE_NOTIFY: [u8; 2] = [1, 0];

/// Derives the next traffic keys.
pub(super) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// The key of one direction.
struct TrafficKey {
    /// The number of the next record.
    sequence: u64,
    iv: Iv,
    key: LessSafeKey,
}

impl TrafficKey {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
        let (algorithm, key, iv) = match secrets {
            Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(Error::General("the cipher suite is not supported".into())),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).map_err(|_| Error::EncryptError)?;
        Ok(Self { sequence, iv, key: LessSafeKey::new(key) })
    }

    /// Returns the nonce of the next record. No two calls return the same one.
    fn take_nonce(&mut self) -> aead::Nonce {
        let nonce = Nonce::new(&self.iv, self.sequence);
        self.sequence += 1;
        aead::Nonce::assume_unique_for_key(nonce.0)
    }
}

/// Encrypts and decrypts the records of one connection.
pub(crate) struct RecordLayer {
    sender: TrafficKey,
    receiver: TrafficKey,
    /// The received bytes of an incomplete record.
    partial_record: Vec<u8>,
    empty_record_count: u8,
    /// Whether the other end has asked this one to replace its key.
    is_update_requested: bool,
    /// Whether `close_notify` or an invalid record has ended the input.
    is_input_closed: bool,
    schedule: Box<KeySchedule>,
}

impl RecordLayer {
    pub(super) fn new(secrets: ExtractedSecrets, schedule: KeySchedule) -> Result<Self, Error> {
        Ok(Self {
            sender: TrafficKey::new(secrets.tx)?,
            receiver: TrafficKey::new(secrets.rx)?,
            partial_record: Vec::new(),
            empty_record_count: 0,
            is_update_requested: false,
            is_input_closed: false,
            schedule: Box::new(schedule),
        })
    }

    /// Returns whether this end began the handshake.
    pub fn is_client(&self) -> bool {
        matches!(*self.schedule, KeySchedule::Client(_))
    }

    pub(super) fn is_input_closed(&self) -> bool {
        self.is_input_closed
    }

    /// Starts to load the key of [`Self::open_records`].
    #[inline]
    pub fn prefetch_receiver(&self) {
        prefetch_value(&self.receiver);
        prefetch_value(&self.partial_record);
    }

    /// Appends the records that carry `plaintext` to `output`.
    pub fn seal_records(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        for content in plaintext.chunks(MAX_CONTENT_BYTES) {
            if self.is_update_requested || self.sender.sequence >= MAX_RECORDS_PER_KEY {
                self.update_sender_key(output).map_err(convert_error)?;
            }
            self.seal_record(ContentType::ApplicationData, content, output);
        }
        Ok(())
    }

    /// Appends the record that ends the output to `output`.
    pub(super) fn seal_close_notify(&mut self, output: &mut Vec<u8>) {
        self.seal_record(ContentType::Alert, &CLOSE_NOTIFY, output);
    }

    /// Decrypts the input, which follows the first [`HEADROOM_BYTES`] of `buffer`, in place. Returns the
    /// application data of all records that are now complete.
    pub fn open_records<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let partial_record = std::mem::take(&mut self.partial_record);
        let input = &mut buffer[HEADROOM_BYTES - partial_record.len()..];
        input[..partial_record.len()].copy_from_slice(&partial_record);
        let (mut plaintext_end, mut record_start) = (0, 0);
        while !self.is_input_closed {
            let result =
                self.open_record(&mut input[plaintext_end..], record_start - plaintext_end);
            self.is_input_closed |= result.is_err();
            let Some((plaintext_bytes, record_bytes)) = result.map_err(convert_error)? else {
                self.partial_record.extend_from_slice(&input[record_start..]);
                break;
            };
            plaintext_end += plaintext_bytes;
            record_start += record_bytes;
        }
        Ok(&input[..plaintext_end])
    }

    fn seal_record(&mut self, content_type: ContentType, content: &[u8], output: &mut Vec<u8>) {
        let header = make_tls13_aad(content.len() + 1 + aead::MAX_TAG_LEN);
        output.extend_from_slice(&header);
        let start = output.len();
        output.extend_from_slice(content);
        output.push(content_type.into());
        let nonce = self.sender.take_nonce();
        let tag = (self.sender.key)
            .seal_in_place_separate_tag(nonce, Aad::from(header), &mut output[start..])
            .expect("a record is below the size limit of every cipher");
        output.extend_from_slice(tag.as_ref());
    }

    /// Decrypts the record at `buffer[start..]` to the start of `buffer`. Returns the sizes of its
    /// application data and of the record, or `None` if it is incomplete.
    fn open_record(
        &mut self,
        buffer: &mut [u8],
        start: usize,
    ) -> Result<Option<(usize, usize)>, Error> {
        let Some(&header) = buffer[start..].first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let [outer_type, _, _, length @ ..] = header;
        let ciphertext_bytes = usize::from(u16::from_be_bytes(length));
        if ContentType::from(outer_type) != ContentType::ApplicationData {
            return Err(InvalidMessage::InvalidContentType.into());
        } else if ciphertext_bytes > MAX_CIPHERTEXT_BYTES {
            return Err(Error::PeerSentOversizedRecord);
        }
        let record_bytes = HEADER_BYTES + ciphertext_bytes;
        let Some(buffer) = buffer.get_mut(..start + record_bytes) else { return Ok(None) };
        let nonce = self.receiver.take_nonce();
        let padded = (self.receiver.key)
            .open_within(nonce, Aad::from(header), buffer, start + HEADER_BYTES..)
            .map_err(|_| Error::DecryptError)?;
        if padded.len() > MAX_CONTENT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let type_index = (padded.iter().rposition(|&byte| byte != 0))
            .ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        let (content_type, content) =
            (ContentType::from(padded[type_index]), &padded[..type_index]);
        if content_type == ContentType::ApplicationData && !content.is_empty() {
            self.empty_record_count = 0;
            return Ok(Some((content.len(), record_bytes)));
        }
        self.handle_control_record(content_type, content)?;
        Ok(Some((0, record_bytes)))
    }

    /// Handles a record without application data. No server of a cluster sends session tickets.
    #[cold]
    fn handle_control_record(
        &mut self,
        content_type: ContentType,
        content: &[u8],
    ) -> Result<(), Error> {
        self.empty_record_count += 1;
        if self.empty_record_count > MAX_EMPTY_RECORD_COUNT {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        match (content_type, content) {
            (ContentType::ApplicationData, _) => {}
            (ContentType::Alert, &[_, description]) => match AlertDescription::from(description) {
                AlertDescription::CloseNotify => self.is_input_closed = true,
                AlertDescription::UserCanceled => {}
                description => return Err(Error::AlertReceived(description)),
            },
            (ContentType::Handshake, [header @ .., request @ (0 | 1)])
                if header == KEY_UPDATE_HEADER =>
            {
                self.is_update_requested |= *request == 1;
                self.receiver = TrafficKey::new(match &mut *self.schedule {
                    KeySchedule::Client(connection) => connection.update_rx_secret()?,
                    KeySchedule::Server(connection) => connection.update_rx_secret()?,
                })?;
            }
            (got_type, _) => {
                let expect_types = vec![ContentType::ApplicationData];
                return Err(Error::InappropriateMessage { expect_types, got_type });
            }
        }
        Ok(())
    }

    #[cold]
    fn update_sender_key(&mut self, output: &mut Vec<u8>) -> Result<(), Error> {
        self.seal_record(ContentType::Handshake, &[&KEY_UPDATE_HEADER[..], &[0]].concat(), output);
        self.is_update_requested = false;
        self.sender = TrafficKey::new(match &mut *self.schedule {
            KeySchedule::Client(connection) => connection.update_tx_secret()?,
            KeySchedule::Server(connection) => connection.update_tx_secret()?,
        })?;
        Ok(())
    }
}

#[cfg(test)]
impl RecordLayer {
    /// Returns one record whose decrypted bytes, with the content type and any padding, are `padded`.
    pub(super) fn seal_raw_record(&mut self, padded: &[u8]) -> Vec<u8> {
        let (mut record, (&last_byte, content)) = (Vec::new(), padded.split_last().unwrap());
        self.seal_record(last_byte.into(), content, &mut record);
        record
    }
}

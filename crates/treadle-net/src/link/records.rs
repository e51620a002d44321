//! The record layer of TLS 1.3 (RFC 8446, section 5) for TLS_AES_128_GCM_SHA256, which takes over from rustls after the handshake.
//!
//! rustls copies each byte once to send it and three times to receive it. Here the cipher reads a payload where it lies, and
//! writes it where it is to stay. A remote driver's end of a link is still rustls. `journal/tls-records.md` has the measurements.

use std::fmt;
use std::io::IoSlice;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;

use crate::error::{Error, Result};

pub(crate) const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MOST_PLAINTEXT_BYTES: usize = 1 << 14;
/// The header, the content's type and the tag.
const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
pub(super) const LONGEST_RECORD_BYTES: usize = MOST_PLAINTEXT_BYTES + OVERHEAD_BYTES;
/// Shorter slices are gathered into one record, which costs less than a record for each.
const OWN_RECORD_FROM_BYTES: usize = 4 << 10;
/// This is half of what section 5.5 allows.
const RECORDS_A_KEY: u64 = 1 << 23;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_WITH_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];

pub(crate) type Secret = [u8; 32];

/// The keys of one direction.
pub(super) struct Keys {
    secret: Secret,
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// The number of the next record.
    sequence: u64,
    /// For the sending direction: the other side has asked for new keys.
    pub is_update_due: bool,
}

/// What a record held.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Opened {
    /// This many bytes of the stream.
    Data(usize),
    KeyUpdate {
        asks_for_ours: bool,
    },
}

/// Returns the length of the record that begins with this header.
pub(crate) fn record_bytes(header: &[u8; HEADER_BYTES]) -> usize {
    HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]))
}

/// Takes the first record off `bytes`, if all of it is there.
pub(super) fn split_record<'b>(bytes: &mut &'b mut [u8]) -> Result<Option<&'b mut [u8]>> {
    let Some(header) = bytes.first_chunk() else { return Ok(None) };
    let len = record_bytes(header);
    if header[..3] != [APPLICATION_DATA, 3, 3] || !(OVERHEAD_BYTES..=LONGEST_RECORD_BYTES).contains(&len) {
        return Err(Error::BadFrame("a TLS record has an impossible header"));
    }
    Ok(if len <= bytes.len() { bytes.split_off_mut(..len) } else { None })
}

/// Returns the room that [`Keys::open_into`] needs for this record.
pub(super) fn opened_bytes(record: &[u8]) -> usize {
    record.len() - HEADER_BYTES - TAG_BYTES
}

impl Keys {
    pub fn new(secret: Secret, sequence: u64) -> Self {
        let key = UnboundKey::new(&AES_128_GCM, &expand::<16>(&secret, "key")).expect("it has the right length");
        Self { secret, key: LessSafeKey::new(key), iv: expand(&secret, "iv"), sequence, is_update_due: false }
    }

    fn update(&mut self) {
        *self = Self::new(expand(&self.secret, "traffic upd"), 0);
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(byte, count)| *byte ^= count);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    /// Encrypts the first bytes of `slices` into `out`, in whole records. Returns how many bytes it took, and how many it wrote.
    pub fn seal(&mut self, slices: &[IoSlice<'_>], out: &mut [u8]) -> (usize, usize) {
        let mut slices = slices.iter().map(|slice| &**slice).filter(|slice| !slice.is_empty());
        let (mut rest, mut taken, mut written) = (slices.next().unwrap_or_default(), 0, 0);
        while !rest.is_empty() && out.len() - written >= LONGEST_RECORD_BYTES {
            if self.is_update_due || self.sequence >= RECORDS_A_KEY {
                written += self.seal_record(HANDSHAKE, &KEY_UPDATE, &mut out[written..]);
                self.update();
                continue;
            }
            let mut take = |rest: &mut _, most: usize| {
                let (front, back) = <[u8]>::split_at(*rest, most.min(<[u8]>::len(*rest)));
                *rest = if back.is_empty() { slices.next().unwrap_or_default() } else { back };
                taken += front.len();
                front
            };
            let is_short = |slice: &[u8]| (1..OWN_RECORD_FROM_BYTES).contains(&slice.len());
            let first = take(&mut rest, MOST_PLAINTEXT_BYTES);
            written += if is_short(first) && is_short(rest) {
                let mut gathered = Vec::with_capacity(MOST_PLAINTEXT_BYTES);
                gathered.extend_from_slice(first);
                while is_short(rest) && gathered.len() < MOST_PLAINTEXT_BYTES {
                    gathered.extend_from_slice(take(&mut rest, MOST_PLAINTEXT_BYTES - gathered.len()));
                }
                self.seal_record(APPLICATION_DATA, &gathered, &mut out[written..])
            } else {
                self.seal_record(APPLICATION_DATA, first, &mut out[written..])
            };
        }
        (taken, written)
    }

    fn seal_record(&mut self, kind: u8, plaintext: &[u8], out: &mut [u8]) -> usize {
        let len = plaintext.len() + OVERHEAD_BYTES;
        let [high, low] = ((len - HEADER_BYTES) as u16).to_be_bytes();
        let (header, nonce) = ([APPLICATION_DATA, 3, 3, high, low], self.next_nonce());
        out[..HEADER_BYTES].copy_from_slice(&header);
        let (body, end) = out[HEADER_BYTES..len].split_at_mut(plaintext.len());
        let sealed = self.key.seal_out_of_place_scatter(nonce, Aad::from(header), plaintext, body, &[kind], end);
        sealed.expect("the lengths agree");
        len
    }

    /// Decrypts a record to the start of `out`. Only the bytes that [`Opened::Data`] counts may be used.
    pub fn open_into(&mut self, record: &[u8], out: &mut [u8]) -> Result<Opened> {
        let (header, sealed) = record.split_at(HEADER_BYTES);
        let (body, tag) = sealed.split_at(opened_bytes(record));
        let (out, nonce) = (&mut out[..body.len()], self.next_nonce());
        let opened = self.key.open_separate_gather(nonce, Aad::from(header), body, tag, out);
        opened.map_err(|_| rustls::Error::DecryptError)?;
        self.interpret(out)
    }

    /// Decrypts a record where it lies, so that its data follows its header.
    pub fn open_in_place(&mut self, record: &mut [u8]) -> Result<Opened> {
        let ((header, sealed), nonce) = (record.split_at_mut(HEADER_BYTES), self.next_nonce());
        let opened = self.key.open_in_place(nonce, Aad::from(header), sealed);
        self.interpret(opened.map_err(|_| rustls::Error::DecryptError)?)
    }

    fn interpret(&mut self, padded: &[u8]) -> Result<Opened> {
        let len = padded.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        match (padded[len], &padded[..len]) {
            (APPLICATION_DATA, _) => Ok(Opened::Data(len)),
            (HANDSHAKE, message) if message == KEY_UPDATE || message == KEY_UPDATE_WITH_REQUEST => {
                self.update();
                Ok(Opened::KeyUpdate { asks_for_ours: message == KEY_UPDATE_WITH_REQUEST })
            }
            (ALERT, _) => Err(Error::Closed),
            _ => Err(Error::BadFrame("a TLS record is of a kind that no link uses")),
        }
    }
}

/// HKDF-Expand-Label (section 7.1) with no context, for at most one block of output.
fn expand<const BYTES: usize>(secret: &Secret, label: &str) -> [u8; BYTES] {
    let info = [&[0, BYTES as u8, 6 + label.len() as u8], &b"tls13 "[..], label.as_bytes(), &[0, 1]].concat();
    let block = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), &info);
    *block.as_ref().first_chunk().expect("a block has 32 bytes")
}

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Keys").field("sequence", &self.sequence).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use rustls::{ClientConnection, Connection, ServerConnection};

    use super::*;
    use crate::tls::{self, Secrets};

    /// Returns rustls's end of a session, and the keys with which our end sends and receives.
    fn session() -> (Connection, Keys, Keys) {
        let secrets = Secrets::new();
        let mut theirs =
            Connection::from(ClientConnection::new(tls::client_config().into(), tls::server_name()).unwrap());
        let mut ours = Connection::from(ServerConnection::new(secrets.of_server(&tls::server_config())).unwrap());
        while ours.is_handshaking() {
            give(&mut ours, &output_of(&mut theirs));
            give(&mut theirs, &output_of(&mut ours));
        }
        let (sending, receiving) = secrets.take_over(ours).unwrap();
        (theirs, Keys::new(sending.0, sending.1), Keys::new(receiving.0, receiving.1))
    }

    fn output_of(session: &mut Connection) -> Vec<u8> {
        let mut bytes = Vec::new();
        while session.wants_write() {
            session.write_tls(&mut bytes).unwrap();
        }
        bytes
    }

    fn give(session: &mut Connection, mut bytes: &[u8]) -> Vec<u8> {
        let mut plaintext = Vec::new();
        while !bytes.is_empty() {
            session.read_tls(&mut bytes).unwrap();
            session.process_new_packets().unwrap();
            let _would_block = session.reader().read_to_end(&mut plaintext);
        }
        plaintext
    }

    fn sealed(keys: &mut Keys, slices: &[&[u8]]) -> Vec<u8> {
        let mut out = vec![0; 1 << 20];
        let (taken, written) = keys.seal(&Vec::from_iter(slices.iter().map(|it| IoSlice::new(it))), &mut out);
        assert_eq!(taken, slices.concat().len());
        out[..written].to_vec()
    }

    #[test]
    fn rustls_reads_slices_of_any_lengths_across_a_change_of_keys() {
        let (mut theirs, mut sending, _) = session();
        let all = Vec::from_iter((0..100_000).map(|nth| (nth % 251) as u8));
        let lengths = [5, 0, 3000, 3000, 4095, 4095, 4095, 4096, 100_000, 1, 16_384, 16_385, 9];
        let slices = lengths.map(|len| &all[..len]);
        for is_update_due in [false, true, false] {
            sending.is_update_due = is_update_due;
            assert!(give(&mut theirs, &sealed(&mut sending, &slices)) == slices.concat());
        }
    }

    #[test]
    fn the_records_and_key_updates_of_rustls_are_read() {
        let (mut theirs, _, mut receiving) = session();
        theirs.writer().write_all(b"warp\0").unwrap();
        theirs.refresh_traffic_keys().unwrap();
        theirs.writer().write_all(b"weft").unwrap();
        theirs.send_close_notify();
        let (mut bytes, mut out) = (output_of(&mut theirs), [0; 6]);
        let mut rest = &mut bytes[..];
        let mut next = || split_record(&mut rest).unwrap().unwrap();
        assert_eq!((receiving.open_into(next(), &mut out).unwrap(), &out[..5]), (Opened::Data(5), &b"warp\0"[..]));
        assert_eq!(receiving.open_in_place(next()).unwrap(), Opened::KeyUpdate { asks_for_ours: true });
        let weft = next();
        assert_eq!((receiving.open_in_place(weft).unwrap(), &weft[5..9]), (Opened::Data(4), &b"weft"[..]));
        assert!(matches!(receiving.open_in_place(next()), Err(Error::Closed)));
    }

    #[test]
    fn a_worn_key_is_replaced() {
        let [mut sending, mut receiving] = [(); 2].map(|()| Keys::new([1; 32], RECORDS_A_KEY - 1));
        let mut bytes = sealed(&mut sending, &[&[7; 20_000]]);
        let mut rest = &mut bytes[..];
        let opened = std::iter::from_fn(|| Some(receiving.open_in_place(split_record(&mut rest).unwrap()?).unwrap()));
        assert!(opened.eq([Opened::Data(16_384), Opened::KeyUpdate { asks_for_ours: false }, Opened::Data(3616)]));
    }

    #[test]
    fn a_record_that_is_changed_or_repeated_is_refused() {
        let keys = || Keys::new([1; 32], 0);
        let record = sealed(&mut keys(), &[b"warp"]);
        let accepts = |keys: &mut Keys, mut bytes: Vec<u8>, in_place: bool| {
            let Ok(Some(record)) = split_record(&mut &mut bytes[..]) else { return false };
            if in_place { keys.open_in_place(record) } else { keys.open_into(record, &mut [0; 99]) }.is_ok()
        };
        for in_place in [false, true] {
            for bit in 0..record.len() * 8 {
                let mut changed = record.clone();
                changed[bit / 8] ^= 1 << (bit % 8);
                assert!(!accepts(&mut keys(), changed, in_place));
            }
            let mut keys = keys();
            assert!(accepts(&mut keys, record.clone(), in_place) && !accepts(&mut keys, record.clone(), in_place));
        }
    }
}

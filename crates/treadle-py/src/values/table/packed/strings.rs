//! A codec for columns of strings, which takes whichever of three forms pays. The choice depends only on the strings.
//!
//! A column is one byte that names its form, and then:
//!
//! | Form | For | What follows |
//! |---|---|---|
//! | Coded | Few different strings | Their number, each with its length, and then 1, 2, 4 or 8 bits for each row |
//! | LZ4 | Text of which a sample shrinks by a quarter | The lengths, the size of an LZ4 block, and that block |
//! | Plain | Any other | The lengths, and the text |

use super::numbers;

const PLAIN: u8 = 0;
const LZ4: u8 = 1;
const CODED: u8 = 2;
/// Fewer rows than this do not repay the search for repeats.
const CODE_FROM_ROWS: usize = 128;
const SAMPLE_BYTES: usize = 4 << 10;
/// A string up to this long is read and written as one number.
pub const SHORT: usize = 16;

/// The length of one string, as a little-endian number.
pub type Length = [u8; 4];

fn size(length: &Length) -> usize {
    u32::from_le_bytes(*length) as usize
}

/// Appends one or more strings, which lie end to end in `text`.
pub fn pack(lengths: &[Length], text: &[u8], out: &mut Vec<u8>) {
    if lengths.len() >= CODE_FROM_ROWS
        && let Some((entries, codes)) = code(lengths, text)
    {
        out.push(CODED);
        numbers::put_varint(out, entries.len() as u64);
        for entry in &entries {
            numbers::put_varint(out, entry.len() as u64);
            out.extend_from_slice(entry);
        }
        let bits = bits_for(entries.len());
        return out
            .extend(codes.chunks(8 / bits).map(|some| some.iter().rev().fold(0, |all, &it| all << (bits % 8) | it)));
    }
    let block = compressed(text);
    out.push(if block.is_some() { LZ4 } else { PLAIN });
    numbers::pack(lengths.as_flattened(), 4, out);
    if let Some(block) = &block {
        numbers::put_varint(out, block.len() as u64);
    }
    out.extend_from_slice(block.as_deref().unwrap_or(text));
}

fn bits_for(entries: usize) -> usize {
    (entries.next_power_of_two().ilog2() as usize).next_power_of_two()
}

fn compressed(text: &[u8]) -> Option<Vec<u8>> {
    let if_smaller = |text: &[u8]| Some(lz4_flex::block::compress(text)).filter(|it| 4 * it.len() <= 3 * text.len());
    let middle = text.len().checked_sub(2 * SAMPLE_BYTES)? / 2;
    if_smaller(&text[middle..][..SAMPLE_BYTES]).and_then(|_| if_smaller(text))
}

/// The first [`SHORT`] bytes of the string at the start of `text`, with zeros after its end.
#[inline(always)]
fn head_of(text: &[u8], length: usize) -> u128 {
    let bytes = text.first_chunk().copied().unwrap_or_else(|| std::array::from_fn(|at| *text.get(at).unwrap_or(&0)));
    u128::from_le_bytes(bytes) & u128::MAX.unbounded_shr(8 * (SHORT - length.min(SHORT)) as u32)
}

/// Returns the different strings, and which each row has. It gives up as soon as they are too many.
fn code<'a>(lengths: &[Length], mut text: &'a [u8]) -> Option<(Vec<&'a [u8]>, Vec<u8>)> {
    const SLOTS: usize = 1024;
    const EMPTY: u16 = u16::MAX;
    let most = (lengths.len() / 4).min(256);
    let (mut slots, mut heads, mut entries) = ([EMPTY; SLOTS], Vec::<u128>::new(), Vec::<&[u8]>::new());
    let mut codes = vec![0; lengths.len()];
    for (code, length) in codes.iter_mut().zip(lengths.iter().map(size)) {
        let (head, string) = (head_of(text, length), text.split_off(..length)?);
        let rest = if length > SHORT { twox_hash::XxHash3_64::oneshot(&string[SHORT..]) } else { length as u64 };
        let hash = (head as u64 ^ ((head >> 64) as u64 ^ rest).wrapping_mul(0xff51_afd7_ed55_8ccd))
            .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut slot = (hash >> (64 - SLOTS.ilog2())) as usize;
        *code = loop {
            if slots[slot] == EMPTY {
                if entries.len() == most {
                    return None;
                }
                slots[slot] = entries.len() as u16;
                heads.push(head);
                entries.push(string);
            }
            let entry = usize::from(slots[slot]);
            if heads[entry] == head && entries[entry].len() == length && (length <= SHORT || entries[entry] == string) {
                break entry as u8;
            }
            slot = (slot + 1) % SLOTS;
        };
    }
    Some((entries, codes))
}

/// A column's text, as it is stored.
pub enum Text<'a> {
    Plain(&'a [u8]),
    Lz4(&'a [u8]),
    Coded { entries: Vec<&'a [u8]>, codes: Vec<u8> },
}

/// Reads what [`pack`] wrote, and fills in the lengths.
pub fn unpack<'a>(rest: &mut &'a [u8], lengths: &mut [Length]) -> Option<Text<'a>> {
    let counted = |rest: &mut &'a [u8]| numbers::take_varint(rest).and_then(|count| rest.split_off(..count as usize));
    let form = *rest.split_off_first()?;
    if form != CODED {
        numbers::unpack(rest, 4, lengths.as_flattened_mut())?;
        let plain = |rest: &mut &'a [u8]| rest.split_off(..lengths.iter().map(size).sum());
        return if form == LZ4 { counted(rest).map(Text::Lz4) } else { plain(rest).map(Text::Plain) };
    }
    let entries: Vec<_> = (0..numbers::take_varint(rest)?.min(256)).map(|_| counted(rest)).collect::<Option<_>>()?;
    let (bits, mut codes) = (bits_for(entries.len()), vec![0; lengths.len()]);
    let packed = rest.split_off(..(lengths.len() * bits).div_ceil(8))?;
    for (row, (code, length)) in codes.iter_mut().zip(lengths).enumerate() {
        *code = packed[row * bits / 8] >> (row * bits % 8) & (u8::MAX >> (8 - bits));
        *length = (entries.get(usize::from(*code))?.len() as u32).to_le_bytes();
    }
    Some(Text::Coded { entries, codes })
}

impl Text<'_> {
    /// Writes the text's `total` bytes at the start of `out`, and may write up to [`SHORT`] zeros after them.
    pub fn copy_to(&self, total: usize, out: &mut [u8]) -> Option<()> {
        match self {
            Self::Plain(text) => out[..total].copy_from_slice(text),
            Self::Lz4(block) => {
                lz4_flex::block::decompress_into(block, &mut out[..total]).ok().filter(|&it| it == total)?;
            }
            Self::Coded { entries, codes } => {
                let (heads, mut at) = (Vec::from_iter(entries.iter().map(|it| head_of(it, it.len()))), 0);
                for code in codes.iter().map(|&it| usize::from(it)) {
                    let entry = entries[code];
                    if entry.len() <= SHORT {
                        out[at..at + SHORT].copy_from_slice(&heads[code].to_le_bytes());
                    } else {
                        out[at..at + entry.len()].copy_from_slice(entry);
                    }
                    at += entry.len();
                }
            }
        }
        Some(())
    }
}
